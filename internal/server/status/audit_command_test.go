package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
)

func TestAuditCommandRunsOnTheHostOfTheCollector(t *testing.T) {
	for host, expected := range map[string]string{
		"127.0.0.1": `^sharevault audit$`,
		"10.0.0.9":  `^ssh root@10.0.0.9 'sharevault audit --map \S+ --authority \S+ --dir /var/lib/sharevault/collector-`,
	} {
		now := time.Now()
		report := &Report{
			Accusations: []Accusation{{Node: "1/2", Reporters: []string{"1/3"}}},
			Servers:     Servers{LogCollectors: []logship.Status{{Address: host + ":18400", AuditedUntil: now, AffectedUntil: now, Failure: "gap"}}},
		}
		require.Regexp(t, expected, report.listAuditProblems(now)[0].Command)
		require.Regexp(t, expected, report.createAccusationProblem().Command)
	}
}
