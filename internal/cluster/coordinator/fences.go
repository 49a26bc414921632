package coordinator

import (
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// birthReports is a [register.BirthReports] for concurrent use.
type birthReports struct {
	mutex   sync.Mutex
	reports register.BirthReports
}

// recordAbandonedBirth notes a promise whose sender holds an abandoned item. The promise may arrive after the end of its ballot.
func (c *Coordinator) recordAbandonedBirth(node placement.NodeID, call register.Call, reply codec.Message) {
	prepare, isPrepare := call.(*register.PrepareRequest)
	vote, isVote := reply.(*register.Vote)
	if isPrepare && isVote {
		c.ReportAbandonedBirth(node, prepare.Path, vote.Progress.AbandonedBirth)
	}
}

// ReportAbandonedBirth notes that node claims an abandoned item of path with birth, if a fence at the wall
// clock would miss that.
func (c *Coordinator) ReportAbandonedBirth(node placement.NodeID, path string, birth register.Timestamp) {
	if birth == 0 || birth <= c.GetWallTime() {
		return
	}
	key := c.clusterMap.HashPath(path)
	c.births.mutex.Lock()
	defer c.births.mutex.Unlock()
	c.births.reports.AddReport(node, key, birth, time.Duration(c.getUptime()))
}

// raiseFenceLimit applies [register.BirthReports.RaiseFenceLimit] to command, a command for path.
func (c *Coordinator) raiseFenceLimit(path string, command *register.Command) {
	if command.Kind != register.CommandFence {
		return
	}
	layout := c.clusterMap.Get().GetLayout(c.clusterMap.HashPath(path))
	c.births.mutex.Lock()
	defer c.births.mutex.Unlock()
	c.births.reports.RaiseFenceLimit(&layout, command)
}
