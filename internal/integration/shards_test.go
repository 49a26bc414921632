package integration

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	// shardProcessorCount is the GOMAXPROCS of each shard, at which it starts no further shards.
	shardProcessorCount = 8
	maxShardCount       = 3
)

// planShards returns the number of processes among which to divide the tests, and their arguments.
// File descriptors limit one process to maxInProcessClusterCount clusters, however many CPUs are idle.
// Any flag that selects tests or output gives one process.
func planShards() (shardCount int, arguments []string) {
	shardCount = min(runtime.GOMAXPROCS(0)/shardProcessorCount/slowdownFactor, maxShardCount)
	flag.Visit(func(set *flag.Flag) {
		switch set.Name {
		case "test.timeout", "test.count", "test.paniconexit0":
			arguments = append(arguments, fmt.Sprintf("-%s=%v", set.Name, set.Value))
		case "test.testlogfile":
		default:
			shardCount = 1
		}
	})
	return shardCount, arguments
}

// createShardPatterns returns one value of -test.run for each shard.
func createShardPatterns(testNames []string, shardCount int) (patterns []string) {
	shards := make([][]string, shardCount)
	for index, name := range testNames {
		shards[index%shardCount] = append(shards[index%shardCount], name)
	}
	for _, names := range shards {
		patterns = append(patterns, "^("+strings.Join(names, "|")+")$")
	}
	return patterns
}

// runShards runs every test in one of shardCount copies of this process.
func runShards(shardCount int, arguments []string) error {
	testNames, err := exec.Command(os.Args[0], "-test.list=.").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	var shards errgroup.Group
	for _, pattern := range createShardPatterns(strings.Fields(string(testNames)), shardCount) {
		command := exec.Command(os.Args[0], append([]string{"-test.run=" + pattern}, arguments...)...)
		command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", shardProcessorCount))
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		shards.Go(command.Run)
	}
	return shards.Wait()
}

func TestEachTestIsInOneShard(t *testing.T) {
	require.Equal(t, []string{"^(TestA|TestC)$", "^(TestAB)$"}, createShardPatterns([]string{"TestA", "TestAB", "TestC"}, 2))
}
