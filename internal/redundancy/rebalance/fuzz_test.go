package rebalance

import (
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec/codectest"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

func FuzzMessages(f *testing.F) {
	codectest.FuzzMessages(f, nil, &ScanRequest{Span: keyscan.SelectRanges([]placement.RangeIndex{1, 1023}), IsExhaustive: true},
		&ScanReply{MapVersion: 3, Entries: []Entry{{Path: "a/b", ItemSize: 384}}, Transits: []Transit{{}}, Next: 9})
}
