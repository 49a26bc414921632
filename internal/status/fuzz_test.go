package status

import (
	"testing"

	"sharevault/internal/codec/codectest"
)

func FuzzNode(f *testing.F) {
	codectest.FuzzMessages(f, nil, &Node{Incarnation: 1, IsCaughtUp: true, RecordCount: 300})
}
