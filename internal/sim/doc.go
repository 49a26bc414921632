// Package sim is a deterministic simulation of a cluster. It consists of tests
// only, so none of it, and none of its seeded bugs, can be part of a binary.
//
// One seed selects a cluster of 4 or 5 sites, a workload and a fault schedule, and
// runs the production register, replica, catch-up, repair, refresh and membership
// state machines on one thread under virtual time. The simulation supplies the network,
// disks and clocks, and its own versions of the code that needs goroutines: the
// node's loops, the repair scheduler, the delegate's queue and the client's retry loop.
//
//	go test ./internal/sim                                          # the fixed batch
//	go test ./internal/sim -run TestSeeds -seeds 0:100000 -timeout 0
//	go test ./internal/sim -run TestSeeds -seeds 1000000:1010000    # with map changes
//	go test ./internal/sim -run TestSeeds -seeds 2000000:2010000    # with a lost group
//	go test ./internal/sim -run TestSeeds -seeds 42 -events         # replay and print one seed
//	go test ./internal/sim -run TestMutations -mutations . -v        # every source mutation
package sim
