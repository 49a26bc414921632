package accessquery

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
)

// readAccessLogs returns the records of the path within matchMargin of the period, from each access log among files.
func readAccessLogs(ctx context.Context, options *Options, files []string, report *Report) []accesslog.Record {
	var directories []string
	for _, file := range files {
		if accesslog.IsFileName(filepath.Base(file)) {
			directories = append(directories, filepath.Dir(file))
		}
	}
	slices.Sort(directories)
	var selected []accesslog.File
	for _, directory := range slices.Compact(directories) {
		selected = append(selected, selectFiles(directory, options, report)...)
	}
	recordsByFile, readErrors := make([][]accesslog.Record, len(selected)), make([]error, len(selected))
	var searches errgroup.Group
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range selected {
		searches.Go(func() error {
			if ctx.Err() == nil {
				recordsByFile[index], readErrors[index] = file.FindRecords(options.Path)
			}
			return nil
		})
	}
	_ = searches.Wait() // No task returns an error.
	for index, err := range readErrors {
		if err != nil {
			report.addGap("access log %v is unreadable or damaged: %v", selected[index], err)
		}
	}
	return slices.DeleteFunc(slices.Concat(recordsByFile...), func(record accesslog.Record) bool {
		return record.Time.Before(options.Since.Add(-matchMargin)) || record.Time.After(options.Until.Add(matchMargin))
	})
}

// selectFiles returns the files of directory that can hold a record of the period, and reports the missing ones.
func selectFiles(directory string, options *Options, report *Report) (selected []accesslog.File) {
	files, err := accesslog.ListFiles(directory)
	if err != nil {
		report.addGap("access log %s is unreadable: %v", directory, err)
	}
	var missingRanges []string
	for index, file := range slices.Backward(files) {
		// A file whose first record is unreadable has the zero time. Its search reports the error.
		first, _ := file.ReadFirstRecord()
		if first.Time.After(options.Until.Add(matchMargin)) {
			missingRanges = nil
		} else {
			selected = append(selected, file)
		}
		startsBefore := func(limit time.Time) bool { return !first.Time.IsZero() && first.Time.Before(limit) }
		// Bulk commands write their files concurrently, so an earlier one can hold later records.
		if first.Command == "" && startsBefore(options.Since.Add(-matchMargin)) {
			break
		}
		firstMissing := int64(1)
		if index > 0 {
			firstMissing = files[index-1].Number + 1
		}
		if firstMissing < file.Number && !startsBefore(options.Since) {
			missingRanges = append(missingRanges, fmt.Sprintf("%d to %d", firstMissing, file.Number-1))
		}
	}
	for _, numbers := range slices.Backward(missingRanges) {
		report.addGap("access log %s lacks the files %s", directory, numbers)
	}
	return selected
}

func (r *Report) addRequests(records []accesslog.Record) {
	// A request may have a record of its start, and the directories may hold several copies of a file.
	recordsByRequest := map[string]accesslog.Record{}
	for _, record := range records {
		_, isListed := recordsByRequest[record.Request]
		if record.Operation == "read" && !record.Time.Before(r.Since) && !record.Time.After(r.Until) &&
			(!isListed || record.Outcome != "started") {
			recordsByRequest[record.Request] = record
		}
	}
	indexes := map[Requester]int{}
	for _, record := range recordsByRequest {
		address, _, _ := net.SplitHostPort(record.RemoteAddress) // A bulk command has none.
		requester := Requester{
			TokenName: record.TokenName, Accessor: record.Accessor, Address: address, Command: record.Command,
			User: record.User, Certificate: record.Certificate, Outcome: record.Outcome,
		}
		if _, isListed := indexes[requester]; !isListed {
			indexes[requester], r.Requests = len(r.Requests), append(r.Requests, Requests{Requester: requester})
		}
		sum := &r.Requests[indexes[requester]]
		sum.addTime(record.Time)
		sum.Count++
	}
	slices.SortFunc(r.Requests, func(a, b Requests) int {
		return cmp.Or(a.First.Compare(b.First), cmp.Compare(fmt.Sprint(a.Requester), fmt.Sprint(b.Requester)))
	})
}
