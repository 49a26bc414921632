package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckVersions(t *testing.T) {
	put := func(version uint64) Operation {
		return Operation{Kind: Put, Outcome: Succeeded, Version: version, Value: 10 * version}
	}
	change := func(kind Kind, outcome Outcome) Operation {
		return Operation{Kind: kind, Outcome: outcome, TargetVersion: 1, Retention: time.Hour}
	}
	read := func(value uint64) Operation {
		return Operation{Kind: Get, Outcome: Succeeded, TargetVersion: 1, Version: 1, Value: value}
	}
	absent := Operation{Kind: Get, Outcome: Absent, TargetVersion: 1}
	deleted := Operation{Kind: Get, Outcome: Deleted, TargetVersion: 1, Version: 1}
	unknownPut := Operation{Kind: Put, Outcome: Indeterminate, Value: 99}
	latest := Operation{Kind: Get, Outcome: Succeeded, Version: 2, Value: 20}
	// Each history follows the puts of versions 1 and 2, and has one operation a second.
	for _, testCase := range []struct {
		name          string
		operations    []Operation
		expectedError string
	}{
		{"retained value", []Operation{read(10)}, ""},
		{"value of another version", []Operation{read(20)}, "contradicts"},
		{"unwritten value", []Operation{read(5)}, "no put"},
		{"early eviction", []Operation{put(3), absent}, "within the limit"},
		{"eviction", []Operation{put(3), put(4), absent}, ""},
		{"eviction by indeterminate puts", []Operation{unknownPut, unknownPut, absent}, ""},
		{"eviction that a later get refutes", []Operation{unknownPut, unknownPut, absent, latest}, "within the limit"},
		{"return after an eviction", []Operation{put(3), put(4), absent, read(10)}, "removed"},
		{"expiry", []Operation{latest, latest, latest, latest, latest, latest, latest, latest, latest, absent}, ""},
		{"deletion without a delete", []Operation{deleted}, "no delete"},
		{"delete of the latest version", []Operation{{Kind: Delete, Outcome: Succeeded}, deleted}, "no delete"},
		{"value after a delete", []Operation{change(Delete, Succeeded), read(10)}, "follows"},
		{"indeterminate delete", []Operation{change(Delete, Indeterminate), read(10), deleted}, ""},
		{"return without an undelete", []Operation{change(Delete, Indeterminate), deleted, read(10)}, "follows"},
		{"undelete", []Operation{change(Delete, Succeeded), deleted, change(Undelete, Succeeded), read(10)}, ""},
		{"lost undelete", []Operation{change(Delete, Succeeded), change(Undelete, Succeeded), deleted}, "no delete"},
		{"value after a destroy", []Operation{change(Destroy, Succeeded), change(Undelete, Succeeded), read(10)}, "follows"},
		{"value after a destroy of all", []Operation{{Kind: Destroy, Outcome: Succeeded}, read(10)}, "follows"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			operations := append([]Operation{put(1), put(2)}, testCase.operations...)
			for index := range operations {
				operations[index].CalledAt = time.Duration(index) * time.Second
				operations[index].ReturnedAt = operations[index].CalledAt + time.Millisecond
			}
			require.Equal(t, Linearizable, CheckHistory(operations, time.Minute))
			if err := CheckVersions(operations, Limits{MaxVersions: 3, Retention: 10 * time.Second}); testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}
