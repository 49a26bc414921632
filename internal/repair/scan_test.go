package repair

import (
	"testing"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

func TestEachMemberScansEveryBucket(t *testing.T) {
	for member := range placement.AllMembers.All() {
		var isScanned [replica.BucketCount]bool
		for index := range replica.BucketCount {
			bucket := getScanBucket(member, placement.Epoch{Nonce: uint64(member) * 12345}, index)
			if isScanned[bucket] {
				t.Fatalf("member %d scans bucket %d twice, and so omits another", member, bucket)
			}
			isScanned[bucket] = true
		}
	}
}
