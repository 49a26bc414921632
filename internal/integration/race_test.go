//go:build race

package integration

// slowdownFactor lengthens the timeouts, and lowers the parallelism and the largest set-up, under the race detector.
const slowdownFactor = 5
