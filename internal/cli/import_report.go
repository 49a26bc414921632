package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/migrate"
)

// importReport names paths as their results arrive, and then prints the counts. With
// isJSON, the output is one object whose member "paths" is streamed, so that memory
// does not grow with the source.
type importReport struct {
	output           io.Writer
	isJSON, isDryRun bool
	// omitsDeletions only counts the paths that both the source and the cluster lack.
	omitsDeletions bool
	pathCount      int
}

// notableActions are named outside a dry run too. Conflicts go to standard error.
var notableActions = []migrate.Action{
	migrate.ActionRestore, migrate.ActionDeletedInSource, migrate.ActionDeletedOnlyInSource, migrate.ActionDestroyedLater,
	migrate.ActionDelete, migrate.ActionDeleteVersions,
}

func (r *importReport) printResult(result migrate.Result) error {
	if r.omitsDeletions && result.Action == migrate.ActionDeletedInSource {
		return nil
	}
	isPlanned := r.isDryRun && result.Action != migrate.ActionUnchanged
	if !isPlanned && !slices.Contains(notableActions, result.Action) && len(result.DroppedMetadata)+len(result.DeletedVersions) == 0 {
		return nil
	}
	if r.pathCount++; !r.isJSON {
		line := fmt.Sprintf("%s %q", result.Action, result.Path)
		if len(result.DroppedMetadata) > 0 {
			line += " without " + strings.Join(result.DroppedMetadata, " and ")
		}
		if len(result.DeletedVersions) > 0 {
			line += fmt.Sprintf(", deleting the earlier versions %v", result.DeletedVersions)
		}
		_, err := fmt.Fprintln(r.output, line)
		return err
	}
	separator := ","
	if r.pathCount == 1 {
		separator = `{"paths":[`
	}
	encoded, err := json.Marshal(result)
	if err == nil {
		_, err = fmt.Fprintf(r.output, "%s%s", separator, encoded)
	}
	return err
}

func (r *importReport) printSummary(counts migrate.ImportCounts, elapsedTime time.Duration) error {
	if r.isJSON {
		return r.printJSONSummary(counts, elapsedTime)
	}
	summary := fmt.Sprintf("%d created", counts.Created)
	if r.isDryRun {
		summary = fmt.Sprintf("%d records are valid, and nothing was written; an import would count %s",
			counts.GetValidCount(), summary)
	}
	for _, part := range []struct {
		count int
		name  string
	}{
		{counts.Overwritten, "overwritten"}, {counts.Restored, "restored after deletion"},
		{counts.Configured, "with new settings"}, {counts.Mirrored, "deleted"}, {counts.Unchanged, "unchanged"},
		{counts.Resumed, "finished earlier"}, {counts.Deleted, "deleted in the source"},
		{counts.Destroyed, "destroyed since the backup"}, {counts.VersionsDeleted, "with deleted versions"},
		{counts.Superseded, "superseded"}, {counts.Incomplete, "without all versions"}, {counts.Unavailable, "unavailable"},
		{counts.Conflicting, "conflicting"}, {counts.Unreadable, "unreadable in the cluster"},
		{counts.Damaged, "unreadable in the source"}, {counts.Denied, "denied"}, {counts.Invalid, "invalid"},
	} {
		if part.count > 0 {
			summary += fmt.Sprintf(", %d %s", part.count, part.name)
		}
	}
	if !r.isDryRun {
		summary += fmt.Sprintf(" in %v", elapsedTime.Round(time.Millisecond))
	}
	_, err := fmt.Fprintln(r.output, summary)
	return err
}

func (r *importReport) printJSONSummary(counts migrate.ImportCounts, elapsedTime time.Duration) error {
	encoded, err := json.Marshal(struct {
		migrate.ImportCounts
		Valid    int     `json:"valid"`
		IsDryRun bool    `json:"dry_run"`
		Seconds  float64 `json:"seconds"`
	}{counts, counts.GetValidCount(), r.isDryRun, elapsedTime.Seconds()})
	if err != nil {
		return err
	}
	separator := "],"
	if r.pathCount == 0 {
		separator = `{"paths":[],`
	}
	_, err = fmt.Fprintf(r.output, "%s%s\n", separator, encoded[len("{"):])
	return err
}
