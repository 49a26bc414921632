package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

func newMapSetSurvivalGoalCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "set-survival-goal site|region",
		Short: "Choose whether writes continue through the outage of a region",
		Long: "Publish a cluster map with another survival goal. A gateway with all rights applies it once every\n" +
			"group has 8 members up. Then set survival_goal in the inventory.",
		Example:   "  sharevault map set-survival-goal region",
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{string(placement.GoalSite), string(placement.GoalRegion)},
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "" {
				return fmt.Errorf("survival goal is empty, expected %q or %q", placement.GoalSite, placement.GoalRegion)
			}
			return publishSurvivalGoal(command, &flags, placement.SurvivalGoal(arguments[0]))
		},
	}
	flags.addFlags(command)
	return command
}

// publishSurvivalGoal publishes no map if the cluster has goal.
func publishSurvivalGoal(command *cobra.Command, flags *clientFlags, goal placement.SurvivalGoal) error {
	if err := goal.Validate(); err != nil {
		return fmt.Errorf("survival goal %w", err)
	}
	return runMapSession(command, flags, func(session *rebalance.Session) error {
		var text string
		if next := session.GetMap().CreateSuccessor(); next.GetSurvivalGoal() != goal {
			if err := next.SetSurvivalGoal(goal); err != nil {
				return err
			}
			if err := session.Publish(command.Context(), next); err != nil {
				return err
			}
			text = fmt.Sprintf("published cluster map version %d\n", session.GetMap().Version)
		}
		_, err := fmt.Fprint(command.OutOrStdout(), text, session.GetMap().DescribeSurvivalGoal())
		return err
	})
}
