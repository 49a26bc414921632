# A lost stripe of a misplaced secret stalls the rebuild

**Found by** a developer (a model), with the enumeration for [bug-lost-site-in-cycle-stalls-rebalance.md](lost-site-in-cycle-stalls-rebalance.md).

## A lost group of a cycle

**Symptom.** Only the group that holds a stripe of a cycle is lost, and another group of its site is the target of the other stripe. `rebalance --lost-group` refreshed the secret 1,880 times in 2 minutes, and rebuilt nothing.

**Cause.** A removed holder counted as a former site, which a refresh clears. But a refresh keeps the location of the stripe that it omits.

**Fix.** A removed holder blocks its site like any other, so the secret shows as a cycle. Before the rebuild, the map gives the lost stripe of such a cycle a group in a fifth site. It is the lost stripe that moves, because in the other secrets of the key range the second one may have no items yet.

## A refresh before the rebuild

**Symptom.** With only that fix, the run stalled on "group 0 has 0 of the 7 items of stripe 0".

**Cause.** The lost stripe had moved to its new group, where it has no items until the rebuild. Another stripe then needed a refresh, which needs those items, and the rebuild waited for that stripe. This takes no cycle, only a secret with a lost and another misplaced stripe.

**Fix.** Until the rebuild of a run has ended, a secret holds up no batch if it needs a refresh, has no removed holder, and has had a stripe in the site of a removed group. The last pass still waits for it.

## Cost and limits

One or two more moves of a key range with such a cycle. No site check is relaxed. By reading only:

- Without a fifth site within the region limit, the other secrets are rebuilt and the command [then fails](cycle-without-fifth-site-fails-rebalance.md). A put of the secret or another site ends that.
- If a second secret of the key range has lost the same stripe and is outside the cycle, its stripe may move twice before the rebuild, which can stall the run as before.

## Tests

`integration.TestRebalanceRebuildsALostGroupOfACycle` stalled without either fix. `register.TestLostStripeReachesItsTargetUnderEveryAssignment` enumerates the primary groups.

The detour through a fifth site, and the limits above, were later replaced by [a refresh that computes each item at its new holder](../refresh-relocation.md).
