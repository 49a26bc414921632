package cli

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
)

func newNodeForceRecoveryCommand() *cobra.Command {
	var flags clientFlags
	var accepted catchup.EvidenceGap
	var groups []uint
	var timeout time.Duration
	var isJSON bool
	command := &cobra.Command{
		Use:   "force-recovery",
		Short: "Let restarted groups serve without groups or disks that are permanently lost",
		Long: "Finish the group recoveries that `sharevault status` reports as blocked, and wait until those groups serve.\n\n" +
			"That can return secrets to older versions, permanently. Without --accept-data-loss, the command only\n" +
			"states the risk, which depends on the absent groups and on any failover. The order does not apply to\n" +
			"a later restart.",
		Example: "  sharevault node force-recovery --without-group 3 --accept-data-loss",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, group := range groups {
				if group > math.MaxUint16 {
					return fmt.Errorf("--without-group is %d, expected a group of the cluster map", group)
				}
				accepted.AbsentGroups = append(accepted.AbsentGroups, placement.GroupID(group))
			}
			if accepted.IsZero() {
				return errors.New("expected --without-group or --accept-data-loss, as named by `sharevault status`")
			}
			collector, err := openCollector(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			defer collector.Close()
			forced, err := maintenance.ForceRecovery(command.Context(), collector, accepted, timeout)
			text := "no group recovery is blocked\n"
			if len(forced) > 0 {
				text = fmt.Sprintf("forced the recovery of groups %v\n", forced)
			} else if err != nil {
				return err
			}
			report := struct {
				ForcedGroups []placement.GroupID `json:"forced_groups"`
			}{forced}
			return errors.Join(printReport(command.OutOrStdout(), isJSON, report, text), err)
		},
	}
	flags.addFlags(command)
	command.Flags().UintSliceVar(&groups, "without-group", nil, "stop waiting for the unreachable nodes of these groups")
	command.Flags().BoolVar(&accepted.LacksDisks, "accept-data-loss", false,
		"recover from the reachable disks, although they may lack acknowledged writes")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "maximum time to wait")
	addJSONFlag(command, &isJSON)
	return command
}
