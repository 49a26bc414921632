package audit

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	var text strings.Builder
	printLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	for _, write := range r.Writes {
		printLine("write %s: worst rank %d at a node, %d in a group, %d in a site", write.WriteID, write.Worst.Node.Rank, write.Worst.Group.Rank, write.Worst.Site.Rank)
		for _, event := range write.Events {
			instant := "(saved state)"
			if !event.Time.IsZero() {
				instant = formatTime(event.Time)
			}
			printLine("  %-24s  %s", instant, event.Description)
		}
		printLine("")
	}
	printLine("read      %d records in %d segments of %d chains, in %.2f s", r.Read.RecordCount, r.Read.SegmentCount, r.ChainCount, r.Seconds)
	printLine("material  %d writes, %d items, %d contributions, %d repairs; %d sends without a receipt count as received",
		r.History.WriteCount, r.History.ItemCount, r.History.ContributionCount, r.History.RepairCount, r.History.UnreceivedCount)
	printLine("groups    %d epochs, %d merges, %d replicated checkpoints", r.History.EpochCount, r.History.MergeCount, r.History.ReplicatedCheckpointCount)
	if r.Read.DamagedCopyCount+r.Read.OmittedRecordCount > 0 {
		printLine("damage    %d corrupt files replaced by another copy, %d records without material omitted", r.Read.DamagedCopyCount, r.Read.OmittedRecordCount)
	}
	hiddenGapCount := max(len(r.Gaps)-maxExampleCount, 0)
	if hiddenGapCount > 0 {
		printLine("lost log  %d earlier ones; --json lists them", hiddenGapCount)
	}
	for _, gap := range r.Gaps[hiddenGapCount:] {
		label, from := "lost log", "its start"
		if gap.IsOverdue {
			label = "overdue"
		}
		if !gap.From.IsZero() {
			from = formatTime(gap.From)
		}
		printLine("%-8s  %s, from %s until %s", label, gap.Subject, from, formatTime(gap.Until))
	}
	if len(r.AwaitedLogs) > 0 {
		printLine("awaited   %s", strings.Join(r.AwaitedLogs, ", "))
	}
	if r.StateBytes > 0 {
		printLine("state     %d writes in %d bytes; %d erased writes dropped",
			r.History.WriteCount-r.History.DroppedWriteCount, r.StateBytes, r.History.DroppedWriteCount)
	}
	if r.Partition != (writerange.Partition{}) {
		printLine("partition %v is counted above; the verdict includes the reports of the other collectors", r.Partition)
	}
	for _, uncovered := range r.UncoveredPartitions {
		printLine("uncovered partition %v has no collector that reports", uncovered)
	}
	if len(r.EvidenceFiles) > 0 {
		printLine("evidence  %d segment files are kept; --json lists them", len(r.EvidenceFiles))
	}
	printLine("")
	for level, name := range scopeNames {
		worst, secret := r.Worst.getExposure(scope(level)), "outside the span"
		if worst.HasSecret {
			secret = "IN THE SPAN"
		}
		printLine("worst %-5s  rank %d of %d, secret %s (%s, write %s)", name, worst.Rank, r.Threshold, secret, cmp.Or(worst.Holder, "none"), cmp.Or(worst.WriteID, "none"))
	}
	printLine("")
	for _, claim := range r.Claims {
		printLine("%-13s  %-19s  %s", claim.Status, claim.Name, claim.Description)
		for _, finding := range claim.Findings {
			printLine("    %s", finding)
		}
		if hiddenCount := claim.FindingCount - len(claim.Findings); hiddenCount > 0 {
			printLine("    and %d more", hiddenCount)
		}
	}
	if len(r.PrunableFiles) > 0 {
		printLine("\nthe saved state replaces %d segment files", len(r.PrunableFiles))
	}
	switch {
	case r.IsProved && r.hasLaterProof():
		printLine("\nthe findings concern the time until %s", formatTime(r.AffectedUntil))
		printLine("PROVED from %s until %s", formatTime(r.Since), formatTime(r.Until))
	case r.IsProved:
		printLine("\nPROVED until %s", formatTime(r.Until))
	case r.hasLaterProof():
		printLine("\nall claims hold from %s until %s, but not before", formatTime(r.AffectedUntil),
			formatTime(r.Until))
		printLine("NOT PROVED")
	case r.checkClaims() == nil:
		printLine("\nall claims hold until %s, where the proof ends", formatTime(r.Until))
		printLine("NOT PROVED")
	default:
		printLine("\nNOT PROVED")
	}
	return text.String()
}
