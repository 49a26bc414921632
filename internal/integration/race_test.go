//go:build race

package integration

// slowdownFactor lengthens the timeouts and lowers the parallelism under the race detector.
const slowdownFactor = 5
