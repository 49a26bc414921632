# The register

## Problem

Each path needs a linearizable register whose value is 28 items on 28 nodes, of which no
node may see more than one. Reads must take one round trip to two sites and survive two dead
sites. One path takes 300 writes a second from 12 sites under Zipf 0.99.

## Choice

Single-key Flexible Paxos over metadata, as in the starting design. The items are immutable
and named by a random write ID, so versions cannot mix whatever the register does.

| Quorum | Members | Why |
|-|-|-|
| Prepare, and acknowledgement | 7 of one epoch in each of 3 groups, with 9 share positions | Intersects every read |
| Chosen | 4 of one epoch in each of 2 groups | Two surviving sites can finish a write |
| Read | 4 in each of 2 groups, or 8 share positions | The 8 nodes that return the shares anyway |

## Where the implementation differs from the starting design

These were decided by reasoning, before any measurement.

- **A fence instead of "a highest version at which a write may commit".** The first round
  carries the prepare, so the writer knows no version when it stores its items. Each command
  has a birth timestamp instead. The state keeps recent decisions and a fence: a command
  applies only if it is born after the fence and is not among the decisions. Trimming a
  decision raises the fence, so any trimming policy is safe, and a resolver that raises the
  fence proves that an orphan can never commit. One mechanism gives apply-once and erasure.
- **Decisions are kept for 3 s, not 20 s.** Estimated for the reference workload (100,000
  keys): 20 s of decisions, sent to 68 nodes per ballot, is about 200 MB/s; 3 s is about a
  fifth of that. The cost: a write that stalls for over 3 s on a key with 4 later writes ends
  as indeterminate.
- **A failed check-and-set is a decision too.** Otherwise a duplicate that is still in flight
  could apply after the conflict was reported, if the client guessed a future version.
- **Withdrawal lowers the floor.** A withdrawn ballot never reaches phase 2, so its promise
  protects nothing. Keeping a separate floor would make replicas differ for ever after a
  refused write, and catch-up would have to transfer those differences.
- **Low-priority prepares.** A writer's own prepare is rejected while another is unresolved or
  a delegate is at work. Without this, 300 prepares a second preempt the delegate for ever.
- **The read rule uses any subset of the replies.** A value may be returned if the replies at
  or below its ballot contain a quorum. One node with a stale promise then blocks nothing.
- **Share positions count only inside a group with 7 votes.** Catch-up restores a vote only if
  enough members of the same group cast it.
- **An inherited accept is no vote.** A node that catches up merges a promise b2 from one donor
  and an accept b1 < b2 from another. If 4 such nodes in each of 2 groups counted as votes, a
  reader would take b1 as chosen although b2 had prepared without seeing it.
- **Generations instead of echoed epochs** fence a whole group that recovers from the others.
  After a site is wiped, nobody knows its highest epoch, so epochs cannot be ordered.

## Rejected

| Option | Reason |
|-|-|
| Raft or Multi-Paxos per key range | A read goes to the leader or needs a lease, and safety must not depend on clocks. The leader adds a hop to the 8 shares. |
| Chosen only at a write quorum | Simpler recovery, but an acknowledged write whose commit notice is lost is unreadable with two sites down. |
| ABD or CAS registers | No check-and-set, and no consecutive versions. |
| Protocol Buffers for messages | Fixed-size identifiers become slices that need checks and copies at each use. One `Code` method per type serves both directions with precise types. |
