package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

func newMapSetSiteCommand() *cobra.Command {
	var flags clientFlags
	var corrected placement.Site
	var exceedsRegionLimit bool
	command := &cobra.Command{
		Use:   "set-site SITE",
		Short: "Correct the name or the region of one site",
		Long: "Publish a cluster map in which SITE has another name or region. Then run `sharevault rebalance`,\n" +
			"which moves each secret within the region limit, correct the inventory, and run `sharevault init`.",
		Example: "  sharevault map set-site west-3 --region west",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var advice string
			version, err := publishMap(command, &flags, false, func(next *placement.Map) error {
				index := next.FindSite(arguments[0])
				if index < 0 {
					return fmt.Errorf("the cluster map has no site %+q; see `sharevault map show`", arguments[0])
				}
				site := next.Sites[index]
				site.Name, site.Region = cmp.Or(corrected.Name, site.Name), cmp.Or(corrected.Region, site.Region)
				hadEnoughRegions := next.CheckRegions() == nil
				err := next.SetSite(index, site)
				if err == nil && hadEnoughRegions && !exceedsRegionLimit {
					err = rebalance.CheckRegionLimit(next)
				}
				advice = next.DescribeRegionProblems()
				return err
			})
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "published cluster map version %d\n%s", version, advice)
			}
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&corrected.Name, "name", "", "new name of the site")
	command.Flags().StringVar(&corrected.Region, "region", "", "region in which the site is")
	addRegionLimitFlag(command, &exceedsRegionLimit)
	command.MarkFlagsOneRequired("name", "region")
	return command
}

func addRegionLimitFlag(command *cobra.Command, exceedsRegionLimit *bool) {
	command.Flags().BoolVar(exceedsRegionLimit, "exceed-region-limit", false,
		"continue although one region then holds 3 or 4 stripes, so that its loss destroys secrets")
}
