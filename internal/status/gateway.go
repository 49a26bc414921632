package status

import "time"

// RequestWindow is the period that [RequestCounts] cover.
const RequestWindow = 30 * time.Second

// RequestCounts are a gateway's recent requests of one operation.
type RequestCounts struct {
	// AnsweredCount includes the answers "not found" and "conflict".
	AnsweredCount uint64 `json:"answered"`
	// FailedCount counts the valid requests that the service could not answer.
	FailedCount uint64 `json:"failed"`
	// DeniedCount counts the requests that a token, or its rate limit, did not permit.
	DeniedCount uint64 `json:"denied"`
}

// Gateway is the state of one gateway. It reports all fields but the first three itself.
type Gateway struct {
	URL string `json:"url,omitempty"`
	// Error is why the gateway's state is unknown. Problem and the counts are then zero.
	Error         string `json:"error,omitempty"`
	IsUnreachable bool   `json:"is_unreachable,omitempty"`
	// Problem is why the gateway is not ready, or empty.
	Problem string        `json:"problem,omitempty"`
	Reads   RequestCounts `json:"reads"`
	// Writes includes deletions.
	Writes RequestCounts `json:"writes"`
}
