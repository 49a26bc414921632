package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckPathHistory(t *testing.T) {
	newOperation := func(kind Kind, outcome Outcome, calledAt, returnedAt time.Duration, fields PathOperation) PathOperation {
		fields.Kind, fields.Outcome, fields.CalledAt, fields.ReturnedAt = kind, outcome, calledAt, returnedAt
		return fields
	}
	var none PathOperation
	first := PathOperation{Operation: Operation{Value: 1, TargetVersion: 1}}
	third := PathOperation{Operation: Operation{Value: 1, Version: 3}}
	protected := PathOperation{RequiresCAS: true}
	// The first operation of each case overlaps the others. With legalOutcome instead, the history is linearizable.
	for name, testCase := range map[string]struct {
		operations   []PathOperation
		legalOutcome Outcome
	}{
		"rollback revives a destroyed secret": {[]PathOperation{
			newOperation(CopyVersion, Succeeded, 10, 30, first), newOperation(Destroy, Succeeded, 11, 12, none),
			newOperation(Get, Deleted, 13, 14, PathOperation{Operation: Operation{Version: 2}}),
		}, Conflict},
		"restore revives a purged secret": {[]PathOperation{
			newOperation(Restore, Succeeded, 10, 30, first), newOperation(Purge, Succeeded, 11, 12, none),
			newOperation(CheckAndSet, Succeeded, 13, 14, third),
		}, Conflict},
		"patch of the settings outlives a purge": {[]PathOperation{
			newOperation(PatchSettings, Succeeded, 13, 30, none), newOperation(Purge, Succeeded, 11, 12, none),
		}, Absent},
		"patch ignores cas_required": {[]PathOperation{
			newOperation(Patch, Succeeded, 10, 30, none), newOperation(Configure, Succeeded, 11, 12, protected),
			newOperation(Get, Succeeded, 13, 14, PathOperation{Operation: Operation{Value: 2, Version: 2}}),
		}, Conflict},
		"change passes an outdated revision": {[]PathOperation{
			newOperation(Undelete, Succeeded, 13, 30, PathOperation{RevisionNumber: new(uint64(2))}),
			newOperation(Delete, Succeeded, 11, 12, first),
		}, Conflict},
		"conflict has no cause": {[]PathOperation{
			newOperation(Delete, Conflict, 10, 30, PathOperation{RevisionNumber: new(uint64(2))}),
		}, Succeeded},
	} {
		operations := slices.Clone(testCase.operations)
		operations = append(operations,
			newOperation(Put, Succeeded, 1, 2, PathOperation{Operation: Operation{Value: 1}}),
			newOperation(Put, Succeeded, 3, 4, PathOperation{Operation: Operation{Value: 2}}))
		require.Equal(t, NotLinearizable, CheckPathHistory(operations, time.Minute), name)
		for _, outcome := range []Outcome{testCase.legalOutcome, Indeterminate, Refused} {
			operations[0].Outcome = outcome
			require.Equal(t, Linearizable, CheckPathHistory(operations, time.Minute), "%s: %s", name, outcome)
		}
	}
}
