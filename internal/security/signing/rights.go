package signing

import (
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// ChangePermissions are the permissions of which a proposer needs one.
const ChangePermissions = access.Write | access.Delete

// Rights implements [register.Rights] for the holder of a certificate.
type Rights struct{ *identity.Peer }

// GetProposalPermissions returns the changes that the holder's proposals for path may make. A
// node has none. Operators, and clients with read, write and delete, run the ballots of others on all paths.
func (r Rights) GetProposalPermissions(path string) access.Permission {
	if r.Role == identity.RoleOperator || r.Role == identity.RoleClient && r.Rights.AllowsEverywhere(access.WorkerPermissions) {
		return ChangePermissions
	}
	return r.GetPermissions(path) & ChangePermissions
}

// MayRead implements [register.Rights].
func (r Rights) MayRead(path string) bool { return r.GetPermissions(path)&access.Read != 0 }

// MayPropose implements [register.Rights].
func (r Rights) MayPropose(path string) bool { return r.GetProposalPermissions(path) != 0 }

// MayDecide reports whether the holder may be the delegate of any command for path.
func (r Rights) MayDecide(path string) bool {
	return r.GetProposalPermissions(path) == ChangePermissions
}

// MayRefresh reports whether the holder may deal for path. A dealer can destroy a secret but
// not read it, like a writer. A node may not deal, because it would know all 28 deltas.
// Only a client that runs the ballots of the token table also renews its spares.
func (r Rights) MayRefresh(path string) bool {
	return r.Role == identity.RoleOperator || r.Role == identity.RoleClient &&
		(r.GetPermissions(path)&access.Write != 0 || r.Rights.AllowsEverywhere(access.WorkerPermissions))
}

// MaySubmit implements [register.Rights]. Any right to path permits the command that changes
// nothing, by which a reader resolves abandoned ballots.
func (r Rights) MaySubmit(path string, command *register.Command) bool {
	permissions := r.GetPermissions(path)
	switch command.Kind {
	case register.CommandPut, register.CommandUndelete:
		return permissions&access.Write != 0
	case register.CommandConfigure:
		return permissions&access.Write != 0 && (permissions&access.Delete != 0 || !command.Change.MayLowerLimit)
	case register.CommandDelete:
		return permissions&access.Delete != 0
	case register.CommandRefresh:
		return r.MayRefresh(path)
	default:
		return r.MayDecide(path) || permissions != 0 && command.IsEmptyFence()
	}
}
