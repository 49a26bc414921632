package migrate

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

const metricsFormat = `# HELP sharevault_backup_start_timestamp_seconds The start of the latest complete backup.
# TYPE sharevault_backup_start_timestamp_seconds gauge
sharevault_backup_start_timestamp_seconds{backup=%[1]q} %[2]d
# HELP sharevault_backup_max_age_seconds The age at which the latest backup counts as missed.
# TYPE sharevault_backup_max_age_seconds gauge
sharevault_backup_max_age_seconds{backup=%[1]q} %[3]d
`

var startTimePattern = regexp.MustCompile(`(?m)^sharevault_backup_start_timestamp_seconds\{.*\} (\d+)$`)

// WriteMetricsFile reports a successful backup in the text format of Prometheus. The label backup is
// name, which must differ among the files of one host.
func WriteMetricsFile(file, name string, startedTime time.Time, maxAge time.Duration) error {
	text := fmt.Appendf(nil, metricsFormat, name, startedTime.Unix(), int64(maxAge.Seconds()))
	if err := atomicfile.WriteOrReplace(file, text); err != nil {
		return err
	}
	return os.Chmod(file, 0o644) //nolint:gosec // The exporter runs as another user, and the file has only two times.
}

// HasReportedBackup reports whether file has the backup that started at startedTime, or a later one.
func HasReportedBackup(file string, startedTime time.Time) bool {
	text, _ := atomicfile.Read(file)
	match := startTimePattern.FindSubmatch(text)
	if match == nil {
		return false
	}
	seconds, err := strconv.ParseInt(string(match[1]), 10, 64)
	return err == nil && seconds >= startedTime.Unix()
}
