package status

import (
	"strings"

	"sharevault/internal/codec"
)

// maxTextSize bounds each string of a reply, in bytes.
const maxTextSize = 128

// replyVersion is the latest layout of a status reply. The body of a request is the latest
// version that its sender decodes, or is empty for version 1. A node that knows only version 1
// ignores the body.
const replyVersion = 2

// version2Reply appends the fields of version 2 to version 1.
type version2Reply struct{ node *Node }

func (r version2Reply) Code(c *codec.Codec) {
	r.node.Code(c)
	c.String(&r.node.StorageProblem)
	r.node.RecoveryGap.Code(c)
	codec.Uint(c, &r.node.WorkerCount)
	codec.Uint(c, &r.node.MapVersion)
	codec.Uint(c, &r.node.MapFingerprint)
	codec.List(c, &r.node.FalseEvidence, (*FalseEvidence).Code)
	codec.Uint(c, &r.node.LostStripeCount)
	codec.Uint(c, &r.node.MaxLostGroupCount)
	for _, field := range r.node.listVersion2Fields() {
		codec.Uint(c, field)
	}
}

// EncodeReply returns the answer of node to a status request with requestBody.
func EncodeReply(node *Node, requestBody []byte) []byte {
	if len(requestBody) > 0 && requestBody[0] >= replyVersion {
		return codec.Encode(version2Reply{node})
	}
	return codec.Encode(node)
}

// decodeReply accepts each version. It returns nil if body is malformed.
func decodeReply(body []byte) *Node {
	node := new(Node)
	if codec.Decode(body, version2Reply{node}) != nil {
		if node = new(Node); codec.Decode(body, node) != nil {
			return nil
		}
	}
	node.Version, node.StorageProblem = sanitizeText(node.Version), sanitizeText(node.StorageProblem)
	return node
}

// sanitizeText truncates text and replaces all but printable ASCII. With control characters, a lying
// node could forge or hide the lines that follow on a terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' {
			return '?'
		}
		return character
	}, text[:min(len(text), maxTextSize)])
}
