package cli

import (
	"fmt"
	"io"
	"time"
)

// progressInterval is the least time between two progress lines.
const progressInterval = 2 * time.Second

// progressLog prints a line every progressInterval, which suits terminals and log files.
type progressLog struct {
	output               io.Writer
	startedAt, printedAt time.Time
}

func newProgressLog(output io.Writer) *progressLog {
	return &progressLog{output: output, startedAt: time.Now(), printedAt: time.Now()}
}

func (p *progressLog) isDue() bool { return time.Since(p.printedAt) >= progressInterval }

// printLine prints nothing within progressInterval of the previous line.
func (p *progressLog) printLine(format string, arguments ...any) {
	if p.isDue() {
		p.printedAt = time.Now()
		fmt.Fprintf(p.output, format+"\n", arguments...)
	}
}

// printSecretCount prints count and its rate. The count was initialCount at the
// start, and totalCount is 0 if unknown.
func (p *progressLog) printSecretCount(count, initialCount, totalCount int) {
	rate := float64(count-initialCount) / time.Since(p.startedAt).Seconds()
	if totalCount == 0 || rate <= 0 {
		p.printLine("%d secrets, %.0f/s", count, rate)
		return
	}
	remainingTime := time.Duration(float64(totalCount-count)/rate) * time.Second
	p.printLine("%d of %d secrets, %.0f/s, %v remaining", count, totalCount, rate, remainingTime)
}
