package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

const (
	checkpointFormat = 1
	// saveInterval is the least time between two writes of a checkpoint during a run.
	saveInterval = time.Second
)

// Checkpoint records the finished pages of a job in a file. It holds cursors, which may be paths, and no secret.
type Checkpoint struct {
	// file is empty for a checkpoint in memory.
	file string

	mutex   sync.Mutex
	state   checkpointState
	savedAt time.Time
}

type checkpointState struct {
	Format    int             `json:"format"`
	Job       string          `json:"job"`
	StartedAt time.Time       `json:"started_at"`
	Parts     []partState     `json:"parts"`
	Counts    map[Outcome]int `json:"counts"`
}

type partState struct {
	Cursor     []byte  `json:"cursor,omitempty"`
	Fraction   float64 `json:"fraction,omitempty"`
	IsFinished bool    `json:"finished,omitempty"`
	// finalCounts belongs to a page with an empty Next, which a resumed run repeats unless the part has finished.
	finalCounts map[Outcome]int
}

func newCheckpoint(file, jobName string) *Checkpoint {
	return &Checkpoint{file: file, state: checkpointState{
		Format: checkpointFormat, Job: jobName, StartedAt: time.Now().UTC(), Counts: map[Outcome]int{},
	}}
}

// OpenCheckpoint loads file, or creates it. With an empty file it keeps nothing. jobName must identify the command,
// the cluster and each parameter that selects items: the file of another job is refused.
func OpenCheckpoint(file, jobName string) (*Checkpoint, error) {
	c := newCheckpoint(file, jobName)
	if file == "" {
		return c, nil
	}
	data, err := atomicfile.Read(file)
	if errors.Is(err, os.ErrNotExist) {
		return c, c.saveState()
	} else if err != nil {
		return nil, fmt.Errorf("read checkpoint: %w", err)
	}
	var stored checkpointState
	switch err := json.Unmarshal(data, &stored); {
	case err != nil || stored.Job == "" || stored.Counts == nil || stored.StartedAt.IsZero():
		return nil, fmt.Errorf("%s is not a checkpoint; name a file that does not exist", file)
	case stored.Format != checkpointFormat:
		return nil, fmt.Errorf("checkpoint %s has format %d, expected %d", file, stored.Format, checkpointFormat)
	case stored.Job != jobName:
		return nil, fmt.Errorf("checkpoint %s belongs to the job %q, expected %q; delete it to start anew",
			file, stored.Job, jobName)
	}
	c.state = stored
	return c, nil
}

// GetStartTime returns the time at which the first run of the job opened the checkpoint.
func (c *Checkpoint) GetStartTime() time.Time { return c.state.StartedAt }

func (c *Checkpoint) loadParts(partCount int) ([]partState, map[Outcome]int, error) {
	if c.state.Parts == nil {
		c.state.Parts = make([]partState, partCount)
	}
	if len(c.state.Parts) != partCount {
		return nil, nil, fmt.Errorf("checkpoint %s has %d parts, expected %d", c.file, len(c.state.Parts), partCount)
	}
	return slices.Clone(c.state.Parts), maps.Clone(c.state.Counts), nil
}

func (c *Checkpoint) advancePart(part int, cursor string, fraction float64, counts map[Outcome]int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cursor == "" {
		c.state.Parts[part].finalCounts = counts
		return nil
	}
	return c.setPart(part, partState{Cursor: []byte(cursor), Fraction: fraction}, counts)
}

func (c *Checkpoint) finishPart(part int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.setPart(part, partState{Fraction: 1, IsFinished: true}, c.state.Parts[part].finalCounts)
}

func (c *Checkpoint) setPart(part int, state partState, counts map[Outcome]int) error {
	c.state.Parts[part] = state
	for outcome, count := range counts {
		c.state.Counts[outcome] += count
	}
	if time.Since(c.savedAt) < saveInterval {
		return nil
	}
	return c.saveState()
}

func (c *Checkpoint) saveState() error {
	if c.file == "" {
		return nil
	}
	data, err := json.Marshal(&c.state)
	if err == nil {
		err = atomicfile.Write(c.file, append(data, '\n'))
	}
	if c.savedAt = time.Now(); err != nil {
		return fmt.Errorf("write checkpoint: %w", err)
	}
	return nil
}

func (c *Checkpoint) finishRun(isComplete bool) error {
	if !isComplete || c.file == "" {
		return c.saveState()
	}
	return os.Remove(c.file)
}
