# `keys sign` publishes a revoked operator's map

**Class:** security (model-labelled). **Promises:** A6, O14. The known issue of `TestUndeliveredMapOfARevokedOperatorBlocksRebalance` names only `map set-address`.

**Trigger:** an operator's map change reaches only the service. That operator is revoked, and another runs `keys sign`, a step of both rotations and the upgrade.

**Expected:** a refusal, or the nodes keep their addresses.

**Actual:** "signed the token table and 1 revocations", exit code 0, no warning. The revoked operator's address takes effect, and its node is unreachable.

**Cause:** `signChangedMap` (`internal/cli/map.go:146-150`) signs a successor of the service's map without checking its signer for revocation. 65e2c59 does so only after an earlier change (`LATER_MAP=1`); a8cdc32 extends it to the first.

**Smallest fix** (not tried): refuse if the service's version exceeds the nodes' and its signer is revoked. A revoked signer's delivered map must stay signable. Otherwise, add `keys sign` to the known issue, and a review of `map show` to keys.md before step 3.

**Elsewhere,** by reading: `node replace --inventory`.

**Repeats:** 2 of 2 at ed827e2. At 65e2c59, 0 of 1, and 1 of 1 with `LATER_MAP=1`. `CONTROL=1` passes.
