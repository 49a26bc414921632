package main

import (
	"fmt"
	"math"
	"slices"
)

// sitePairCount is the number of pairs among the 4 sites of a write. Each pair has exactly 8 shares.
const sitePairCount = 6

// countRecoveringPairs counts the pairs of sites that recovered the value of o.
func countRecoveringPairs(r *record, isFinal bool, o operation) (count int) {
	for _, result := range r.Recoveries {
		if result.IsFinal == isFinal && len(result.Sites) == 2 && result.Secrets[o.Path].ValueID == o.ValueID {
			count++
		}
	}
	return count
}

func checkDurability(r *record, v *verdict) {
	crashIndex := slices.IndexFunc(r.Recoveries, func(result recovery) bool { return !result.IsFinal })
	durableCount, rejectedCount := 0, 0
	for _, o := range r.Operations {
		_, hasThreeSites := findWindow(r, o, faultTwoSitesDown, faultDeadHomes)
		if hasThreeSites && o.hasValueToWrite() {
			rejectedCount++
			if o.isAcknowledgedPut() {
				v.addViolation("3 sites acknowledged %v", o)
			}
		}
		isOnlyPut := slices.ContainsFunc([]string{staticDirectory, freshDirectory, burstDirectory}, o.isInDirectory)
		if isOnlyPut && o.isAcknowledgedPut() && crashIndex >= 0 && o.End < r.Recoveries[crashIndex].Time {
			durableCount++
			if count := countRecoveringPairs(r, false, o); count < sitePairCount {
				v.addViolation("after the crash, %d of %d pairs of sites recover %v", count, sitePairCount, o)
			}
		}
	}
	v.addEvidence(durableCount, "puts recovered from 6 pairs of sites after SIGKILL of all nodes")
	v.addEvidence(rejectedCount, "puts sent to 3 sites")
}

func checkAnyEightShares(r *record, v *verdict) {
	secretCount := 0
	for path, read := range indexFinalReads(r) {
		for _, result := range r.Recoveries {
			if secret, isRecovered := result.Secrets[path]; isRecovered && result.IsFinal && secret.ValueID != read.ValueID {
				v.addViolation("sites %v recover value %d after %v", result.Sites, secret.ValueID, read)
			}
		}
		if !read.hasReturnedValue() {
			continue
		}
		secretCount++
		pairCount, holderCount := countRecoveringPairs(r, true, read), len(r.ShareCounts[path])
		if pairCount < sitePairCount || holderCount < shareCount {
			v.addViolation("%s has %d share holders, and %d pairs of sites recover it", path, holderCount, pairCount)
		}
	}
	v.addEvidence(secretCount, "secrets on 16 nodes, recovered from 6 pairs of sites")
	checkProbes(topicAnyEight)(r, v)
}

func checkSecrecy(r *record, v *verdict) {
	requireClaims(r, v, "secrecy", "one_slot_per_node", "one_stripe_per_site", "unique_masks", "matching", "log_integrity")
	node, group, site := r.Audit.Worst["node"].Rank, r.Audit.Worst["group"].Rank, r.Audit.Worst["site"].Rank
	if node != 1 || group != 4 || site != 4 {
		v.addViolation("the worst ranks are %d, %d and %d, not 1, 4 and 4", node, group, site)
	}
	requireAuditedPuts(r, v, r.Audit, math.MaxInt64)
	for path, counts := range r.ShareCounts {
		for name, count := range counts {
			if count > 1 {
				v.addViolation("%s has %d shares of %s", name, count, path)
			}
		}
	}
	siteRecoveryCount := 0
	for _, result := range r.Recoveries {
		if len(result.Sites) == 1 {
			siteRecoveryCount++
			if len(result.Secrets) > 0 {
				v.addViolation("site %d alone recovers %d secrets", result.Sites[0], len(result.Secrets))
			}
		}
	}
	v.addEvidence(r.Audit.History.Writes, fmt.Sprintf("audited writes, worst ranks %d, %d and %d of 8", node, group, site))
	v.addEvidence(siteRecoveryCount, "recoveries from one site")
	checkProbes(topicAudit)(r, v)
}

// checkRefresh compares the static secrets on the disks before and after their refresh. The check of
// linearizability covers their values and versions.
func checkRefresh(r *record, v *verdict) {
	earlierWriteIDs, isRefreshed := map[string]string{}, map[string]bool{}
	for _, result := range r.Recoveries {
		for path, secret := range result.Secrets {
			if result.IsFinal {
				isRefreshed[path] = earlierWriteIDs[path] != "" && earlierWriteIDs[path] != secret.WriteID
			} else {
				earlierWriteIDs[path] = secret.WriteID
			}
		}
	}
	puts, refreshedCount := indexPutsByValue(r), 0
	for path, read := range indexFinalReads(r) {
		put := puts[read.ValueID]
		if !put.isInDirectory(staticDirectory) || !put.isAcknowledgedPut() {
			continue
		}
		refreshedCount++
		if !isRefreshed[path] || read.CreatedTime != put.CreatedTime {
			v.addViolation("%s has new write ID=%t and creation time %s, was %s", path, isRefreshed[path], read.CreatedTime, put.CreatedTime)
		}
	}
	v.addEvidence(refreshedCount, "refreshed secrets")
}
