package main

func checkProbes(topic probeTopic) func(*record, *verdict) {
	return func(r *record, v *verdict) {
		probeCount := 0
		for _, p := range r.Probes {
			if p.Topic != topic {
				continue
			}
			probeCount++
			if p.Actual != p.Expected {
				v.addViolation("%s: expected %s, got %s", p.Name, p.Expected, p.Actual)
			}
		}
		v.addEvidence(probeCount, "probes of "+string(topic))
	}
}

func checkInterface(r *record, v *verdict) {
	for _, o := range r.Operations {
		if o.Outcome == outcomeUndocumented || o.Status == statusRateLimited && !o.isInDirectory(limitedDirectory) {
			v.addViolation("%v", o)
		}
	}
	v.addEvidence(len(r.Operations), "results")
	checkProbes(topicInput)(r, v)
}
