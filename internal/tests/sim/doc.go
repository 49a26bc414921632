// Package sim is a deterministic simulation of a cluster. It consists of tests
// only, so none of it, and none of its seeded bugs, can be part of a binary.
//
// One seed selects a cluster of 4 or 5 sites, a workload and a fault schedule, and
// runs the production coordinator, workers, request handlers, maintenance loops and
// repair scheduler, with the protocols beneath them, on one thread under virtual time.
// The simulation supplies the network, the disks, and a timing.Runtime for each process.
//
//	go test ./internal/tests/sim                                          # the fixed batch
//	go test ./internal/tests/sim -run TestSeeds -seeds 0:100000 -timeout 0
//	go test ./internal/tests/sim -run TestSeeds -seeds 300000:310000      # with lost commit notices
//	go test ./internal/tests/sim -run TestSeeds -seeds 1000000:1010000    # with map changes
//	go test ./internal/tests/sim -run TestSeeds -seeds 2000000:2010000    # with a lost group
//	go test ./internal/tests/sim -run TestSeeds -seeds 42 -events         # replay and print one seed
//	go test ./internal/tests/sim -run TestMutations -mutations . -v        # every source mutation
package sim
