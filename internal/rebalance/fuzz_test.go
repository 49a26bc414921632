package rebalance

import (
	"testing"

	"sharevault/internal/codec/codectest"
	"sharevault/internal/placement"
)

func FuzzMessages(f *testing.F) {
	codectest.FuzzMessages(f, nil, &ScanRequest{Ranges: []placement.RangeIndex{1, 1023}, FirstBucket: 70, IsExhaustive: true},
		&ScanReply{MapVersion: 3, Entries: []Entry{{Path: "a/b", ItemSize: 384}}, NextBucket: 9})
}
