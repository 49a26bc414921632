package maintenance

import (
	"context"
	"fmt"

	"sharevault/internal/audit"
	"sharevault/internal/identity"
	"sharevault/internal/logship"
)

// listLogDirectories returns the directories whose segments the statement requires of every later audit.
// With collectors the default is none: their states hold the ends, and a local tail may never reach them.
func (r Replacement) listLogDirectories() []string {
	if len(r.LogDirectories) > 0 || len(r.Operator.CollectorAddresses) > 0 {
		return r.LogDirectories
	}
	return []string{r.Files.Directory}
}

// declareLogLoss signs that whatever is neither shipped nor in the log directories is lost. The statement
// precedes the keys of the new machine, so it excuses nothing in that one's log.
func (r Replacement) declareLogLoss(ctx context.Context) error {
	operator, err := r.Operator.TLS.LoadCredentials()
	if err == nil {
		_, err = audit.Declare(audit.Declaration{
			Subject: identity.Peer{Role: identity.RoleNode, Node: r.Node}, IsLoss: true,
			LogDirectories: r.listLogDirectories(), Operator: operator, OutputDirectory: r.Operator.GetMessageLogDirectory(),
		})
	}
	if err != nil {
		return fmt.Errorf("declare the loss of the message log of node %v: %w", r.Node, err)
	}
	// A collector that is down learns of the loss from the certificate of the next incarnation.
	_ = logship.ShipStatements(ctx, r.Operator)
	return nil
}
