// Package msglog writes and reads the message log: the evidence of what each
// process sent and received. It holds no payload and no path.
// specification.go specifies the format.
//
// Each life of a process writes one chain. A chain is a sequence of segment
// files, a segment is a signed [Header] and a sequence of hash-chained blocks,
// and a block is a sequence of records in the order in which they were appended.
//
// A node logs, in the subdirectory [NodeDirectoryName] of its data directory:
//   - a [Message] for each frame of a repair or rebuild, and counts of all other frames;
//   - a [Material] for each item or contribution that it sends or receives;
//   - an [EpochEvent] for each promise, confirmation and installation;
//   - a [RepairCommit] for each sum that local repair is about to store;
//   - its own [Checkpoint] records, and those that group peers replicate to it.
//
// A client or gateway logs the counts of the frames and a Material for each item
// that it sends, and its own checkpoints.
//
// A Material addressed to a node is durable at the sender before it is sent, so
// it may describe a payload that never left. It is durable at the receiver before
// the receiver acknowledges it or stores a sum. A sync covers all earlier records
// of the chain. Other records are synced within seconds, and a crash may lose them.
package msglog

const (
	// NodeDirectoryName is the subdirectory of a node's data directory with its log.
	NodeDirectoryName = "message-log"
	// CollectedDirectoryName is the subdirectory of a collector's data directory with the logs that it received.
	CollectedDirectoryName = "logs"
	// AuditStateDirectoryName is the subdirectory of a collector's data directory with the state of its audit.
	AuditStateDirectoryName = "audit-state"
)
