# A lease from one witness gave spares a second slot

**Found by** a model tester. A site repaired while it reached one witness group, and returned from a snapshot while it reached only the other two. `audit` found second slots in 30 of 61 writes.

**Cause.** One witness group sufficed to open a lease, and two of three to verify it. These need not intersect.

**Fix.** A starting member trusts its disk only after all three have answered. Six donors still replace the witnesses. Requiring two witnesses for a lease would also intersect, but would end repair onto spares while two sites are down, when it matters most.

**Limit.** If the only witness also loses its disks before any third site has synchronized with it or with the group, no record of the lease remains. That takes the data of both sites that were running. It is open: `TestRollbackIsUndetectedAfterTheLossOfTheOnlyWitness` is expected to fail. It shows 10 members that trust their empty bindings, not the second slot itself.

**Cost.** If fewer than 6 members of a group keep running while a witness site is unreachable, as in a power loss, the group repairs onto no spare until that site returns or is removed. Until then it also confirms no repaired spare to `refresh` or `rebuild`.

**Test.** `TestRollbackIsDetectedByTheOnlyWitnessOfALease`.

The bug script now stops in its set-up, because three restarted sites wait for the fourth. A copy that first runs `node force-recovery --without-group 1` shows the bug before the fix, and passes after it.
