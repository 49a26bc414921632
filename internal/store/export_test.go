package store

// WithMinSegmentSize lets a test fill many segments with little data, and replay them in several rounds.
func WithMinSegmentSize(options Options, size int64) Options {
	options.minSegmentSize, options.maxPendingChangeCount = size, 50
	return options
}
