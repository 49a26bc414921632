package main

func checkConvergence(r *record, v *verdict) {
	if r.AbortReason != "" {
		v.addViolation("the scenario was aborted: %s", r.AbortReason)
	}
	recoveryCount := 0
	for index, sample := range r.Statuses {
		if index > 0 && sample.IsHealthy && !r.Statuses[index-1].IsHealthy {
			recoveryCount++
		}
		if index == len(r.Statuses)-1 && !sample.IsHealthy {
			v.addViolation("the last status is not healthy")
		}
	}
	v.addEvidence(recoveryCount, "observed returns to health")
}

// listLabelledGroups returns the group of site in each sample with label.
func listLabelledGroups(r *record, site int, label statusLabel) (groups []groupStatus) {
	for _, sample := range r.Statuses {
		if sample.Label == label {
			groups = append(groups, sample.Groups[site])
		}
	}
	return groups
}

func checkLocalRepair(r *record, v *verdict) {
	for index, sample := range r.Statuses {
		if sample.CrossSiteBytes != 0 || sample.DigestMismatches != 0 {
			v.addViolation("status %d has %d repair bytes between sites and %d digest mismatches",
				index, sample.CrossSiteBytes, sample.DigestMismatches)
		}
	}
	rebuiltCount := 0
	for _, group := range listLabelledGroups(r, repairSite, labelRackRepaired) {
		rebuiltCount += group.RebuiltFrom3Count
		if group.RebuiltFrom3Count != group.RebuiltCount {
			v.addViolation("only %d of %d items of one rack had 3 helpers", group.RebuiltFrom3Count, group.RebuiltCount)
		}
	}
	v.addEvidence(rebuiltCount, "items of the lost rack from 3 helpers")
	v.addEvidence(len(r.Statuses), "status samples")
	requireClaims(r, v, "repair_locality")
}

func checkRepairEpochs(r *record, v *verdict) {
	groups := listLabelledGroups(r, repairSite, labelMinority)
	for _, group := range groups {
		if group.IsServing || group.RebuiltCount != groups[0].RebuiltCount {
			v.addViolation("a group of %d members has serving=%t and rebuilt %d items",
				len(group.Members), group.IsServing, group.RebuiltCount-groups[0].RebuiltCount)
		}
	}
	v.addEvidence(max(len(groups)-1, 0), "period with 6 members")
	v.addEvidence(r.Audit.History.Repairs, "audited repairs")
	requireClaims(r, v, "repair_epoch")
}

// checkDegradedReads requires answers while a secret has only 8 share positions, of which some are
// dead and not repaired.
func checkDegradedReads(r *record, v *verdict) {
	checkAvailability(faultDeadHomes)(r, v)
	groups := listLabelledGroups(r, degradedSite, labelDeadHomes)
	for _, group := range groups {
		if group.RebuiltCount != groups[0].RebuiltCount {
			v.addViolation("the group rebuilt %d items for reads", group.RebuiltCount-groups[0].RebuiltCount)
		}
	}
	v.addEvidence(max(len(groups)-1, 0), "period without a rebuilt item")
}

func checkSpareRenewal(r *record, v *verdict) {
	groups := listLabelledGroups(r, renewalSite, labelRenewed)
	for index, group := range groups {
		if group.UnplacedCount > 0 || group.SpareMargin < 1 {
			v.addViolation("after death %d, %d items have no spare and the spare margin is %d",
				index+1, group.UnplacedCount, group.SpareMargin)
		}
	}
	v.addEvidence(len(groups), "deaths in one group, each repaired onto spares with one to spare")
	checkAvailability(faultDeaths)(r, v)
}

func checkAccusations(r *record, v *verdict) {
	for index, sample := range r.Statuses {
		if len(sample.Accusations) > 0 {
			v.addViolation("status %d accuses %v", index, sample.Accusations)
		}
	}
	v.addEvidence(len(r.Statuses), "status samples")
}

func checkMerges(r *record, v *verdict) {
	keyByEpoch, epochByKey := map[string]string{}, map[string]string{}
	for _, sample := range r.Statuses {
		for _, group := range sample.Groups {
			if group.KeyFingerprint == "" {
				continue
			}
			if key, isSeen := keyByEpoch[group.Epoch]; isSeen && key != group.KeyFingerprint {
				v.addViolation("epoch %s has the keys %s and %s", group.Epoch, key, group.KeyFingerprint)
			}
			if epoch, isSeen := epochByKey[group.KeyFingerprint]; isSeen && epoch != group.Epoch {
				v.addViolation("the epochs %s and %s have the same key", epoch, group.Epoch)
			}
			keyByEpoch[group.Epoch], epochByKey[group.KeyFingerprint] = group.KeyFingerprint, group.Epoch
		}
	}
	midRepairCount := 0
	for _, group := range listLabelledGroups(r, repairSite, labelMerged) {
		if group.AwaitingCount > 0 {
			midRepairCount++
		}
	}
	v.addEvidence(midRepairCount, "merges in mid-repair")
	v.addEvidence(len(keyByEpoch), "epochs with a key of their own")
	v.addEvidence(r.Audit.History.Merges, "audited merges")
	requireClaims(r, v, "key_confirmation")
}
