package sim

import (
	"encoding/binary"
	"errors"
	"time"

	"sharevault/internal/history"
	"sharevault/internal/register"
)

var errNotSettled = errors.New("an indeterminate write took effect after a later check-and-set")

// abandonedCommand is a command whose write returned as indeterminate.
type abandonedCommand struct {
	tag        uint64
	returnedAt time.Duration
	// resultVersion is the version after the command, or 0 until a state that is chosen later shows it.
	resultVersion uint64
}

func (p *pathRecord) addAbandonedCommand(command *register.Command, now time.Duration) {
	p.abandonedCommands = append(p.abandonedCommands, abandonedCommand{tag: binary.BigEndian.Uint64(command.WriteID[:]), returnedAt: now})
}

func (p *pathRecord) recordLateCommands(chosen *register.State) {
	for index := range p.abandonedCommands {
		for _, decision := range chosen.Decisions {
			if command := &p.abandonedCommands[index]; decision.Tag == command.tag && !decision.IsConflict {
				command.resultVersion = decision.Version
			}
		}
	}
}

// checkSettlement requires that no command follows a successful check-and-set that was called after it had returned.
func (c *checker) checkSettlement(path *pathRecord) {
	for _, operation := range path.operations {
		if operation.Kind != history.CheckAndSet || operation.Outcome != history.Succeeded {
			continue
		}
		for _, command := range path.abandonedCommands {
			if command.returnedAt < operation.CalledAt && command.resultVersion >= operation.Version {
				c.reportViolation(errNotSettled, "command %x of %s resulted in version %d after %v", command.tag, path.name, command.resultVersion, operation)
			}
		}
	}
}
