package replytime

import "time"

// GetMedianDelay returns the median delay of the replies of all nodes beyond their round trips.
func (t *Tracker) GetMedianDelay() time.Duration { return t.median.GetEstimate() }
