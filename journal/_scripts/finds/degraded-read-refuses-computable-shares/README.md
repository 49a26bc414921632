# A degraded read refuses although 8 shares are computable

**Class:** PROMISE (refusal). **Promises:** C7 (case 2), C13.

**Trigger:** two of a key's sites are down, and 3 members of a third await repair. `repair_delay = "40s"` stands for a full node's repair time.

**Expected:** the active 7-member epoch computes the missing shares of every decodable stripe.

**Actual:** 13 to 16 of 800 secrets are refused at every attempt. Repair from the same homes later makes them readable. The script excludes undecodable stripes.

**Cause:** combiners are assigned greedily in slot order (`internal/register/shareplan.go:41`), and the highest piece wins (`degraded.go:73`). With slots {1,2,5} lost, slot 1 uses helpers {0,3,4,6} and takes combiner 6, although 4 would do. Slot 2 has only helpers {0,3,6}, and no combiner left. Losing {1,3,4} is equivalent. Each poll repeats the choice.

**Repeated:** 2 of 2. Control (2 dead members): exit 0.

**Elsewhere (read only):** failed and superseded degraded reads of other slots keep their combiner reserved (`degraded.go:54`).
