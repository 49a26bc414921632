# One slot for each spare, against a liar and against rollbacks

## Problem

A helper sent its term to a spare if its own record bound that spare to the slot. That holds
only while every member is honest and some disk remembers. The tests were run on `1dced01`, with
the test's claim sent as that release's bind message:

| Test | On `1dced01` |
|-|-|
| `TestSiteRollbackGivesNoNodeASecondSlot`: `snapshot`, `wipe_and_rebuild` | An honest spare stores two slots |
| `TestLyingNodeReceivesOneSlot`: `raised_incarnation`, `disjoint_helpers`, `forged_grants` | The liar obtains two slots |
| `owner_of_an_honest_spare` | The liar has an honest spare store two |
| `false_slot_for_a_dealer` | The liar gets the delta of a second slot |
| `false_donor_in_rollbacks` | The liar obtains two slots. Catch-up carried no bindings: only the owner copied them, and the owner is the first spare |
| `refused_store`, `false_bindings_of_other_spares` | Pass. They guard what already held |
| `erased_bindings_of_an_old_write` | Passes as written. The old path needed a member's section digest, and was found by reading |
| `TestLyingNodeCannotEraseByRepairMessages`: `release`, `end_of_handoff` | Items without a copy are erased |
| `TestHandoffReturnsToSparesOfDeadHomes` | Times out |

## Proof that 6 other members stored the binding

| Option | Verdict |
|-|-|
| A signature or MAC for each item | 27 tags for each item. Not built |
| Each helper asks the members itself | One more round trip for a waiting read, and 27 messages. Not built |
| **One HMAC for each batch, attester and helper, carried by the spare (chosen)** | The claim replaces the bind round, so no round trip is added. A helper's tag covers only the claims that name it, so no claim list is sent twice |

The spare cannot verify the tags. A direct rebuild takes the first 6 grants, so a fast liar can
spoil it; the step that follows waits for all members.

Wrong first guesses:

- *Refusing a higher incarnation suffices.* A member with an item did not check the key, and the
  key selects which member's incarnation applies. Any merge that drops a slot or lowers an
  incarnation now reads the record. Binding a replaced spare again therefore costs each member a read.
- *An equal section digest proves that a write is current.* The requester supplies the digest. Members
  that had erased the bindings of an overwritten write would have granted anew, while helpers that
  were behind still served it. The shortcut is gone: two more record reads for each item.
- *5 donors suffice.* They do if the spare is the liar. With an honest spare and a lying grantor it takes 6.

## Detecting a rollback

A snapshot restore and a power loss at the time of the snapshot look the same, unless something
left the site between the snapshot and the binding. So a site that reaches no other cannot bind.

| Option | Verdict |
|-|-|
| Record the latest epoch that made a binding | Misses a snapshot taken during that epoch |
| Record each batch | A round trip between sites in every on-demand repair |
| **A lease for each member, recorded outside when opened and on its disk when closed (chosen)** | One exchange for each burst of repair. It also tells a single member whether it needs donors, so an ordinary restart transfers no binding. A power loss during a lease counts as a rollback |

A lease is not opened ahead when a member leaves the epoch: a power loss takes the members one by
one, and would then always find it open. Donors send all their bindings, because a liar can choose
bindings that make the 32-bit XOR summaries collide. Exhaustion writes ordinary bindings with all
slots. A time before which spares are used would trust the writers' clocks, and renewal and the
spare margin would need to know of it.

One witness group suffices for a lease if no second answers, because reads with two sites down
depend on repair. That lease is missed only if its witness is down at the rolled-back site's
return, and the two other witnesses have synchronized with no node that knows it.

## What a liar keeps

Anyone's bindings are merged, in a bind, an inventory or from a donor. Adopting only what two
members report would stop that, but a lying owner can withhold the same repair and a lying member
can stall the epoch. The damage ends with a refresh, which renewal runs, and homes need no binding.

A dealer or a rebuild counts the members that know a binding. At first a copied binding needed no
lease, so a liar could have had one counted and then forgotten in a rollback. A copy now needs one.

## Erasure

The state that ends a handoff is authentic, but its proposer can be wrong. The proposer asks both
groups (`CheckReturn`), and each former holder asks again before it erases. A holder does not push
its item after the end: the state no longer names its group, so 5 liars of that site could each plant a slot.

The simulation's orphan check failed on seed 89, where the new holder had lost the stripe and the
former one kept the last items. That is the intended result, and the check now permits it.

For a dead home, ending the handoff without its slot and leaving it to local repair was rejected:
with 2 or 3 dead homes, one liar could make the stripe undecodable. The register names a spare instead.

## Checks

- `model/bindings.pml` catches 8 seeded bugs. With 2 restarts of any members it verified in 28.8M states.
- The simulation's lying spare runs the real claim and catches a quorum of 3 at seed 200000020.
  It did not catch a member that trusts a rolled-back disk in 1,500 seeds, whose faults last 6 s and
  whose owners are honest. Both rollback tests and `false_donor_in_rollbacks` catch that mutation.

## Cost

`bench-repair --scenarios kill`, unthrottled, alternating, on a machine with a load average of 70 to
800 from other work. The times are useless, and the CPU times are noisy.

| Secrets | CPU for each survivor before, s | After, s | Repair traffic, MB |
|-|-|-|-|
| 300,000, before concurrent claims shared one exchange with the witnesses | 6.5, 6.5, 6.8 | 7.0, 7.8, 7.7 | 1,253 and 1,235 |
| 600,000 | 15.1, 14.8, 13.2 | 18.0, 15.0 | 2,514 and 2,490 |
| 300,000, with `--processors 1` and no probes | 4.1, 3.9, 4.1 | 4.5, 4.7, 4.8 | |

Repair onto spares thus costs about 15% more CPU. In a profile of a whole run, serving claims is 11%:
7.7% in `BindSpare`, which includes the record reads of the members without an item. Granting
without those members on the first attempt would save their reads, and is not built.
In the first series the p99 of reads of lost shares rose from 38–96 ms to 194–233 ms. The likely
cause is the first lease, for which 9 members dial 30 witnesses each. The copy of all bindings to a
replaced full node has not been measured.
