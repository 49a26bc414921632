# Repair

## Problem

Restore every slot of every stripe inside its group, without a node ever receiving two slots
of one write, while epochs change and secrets are rewritten.

## Who drives it

- **Each target scans for itself** (the starting design). Three spares must agree on who takes
  which slot, so each would query all members: 27 lookups per key, and nobody has the count of
  missing items that `status` needs.
- **One owner per key (chosen).** The owner takes an inventory of the 10 members and runs a
  pure planner. The same step rebuilds on a home, rebuilds on a spare, releases a spare and
  returns a handoff. Any member may run it for any key, so a read can trigger it
  (`repair-on-demand.md`). `repair-speed.md` has the cost at full size.

## Remembering which slot a spare had

A spare whose disk is wiped forgets, yet it is the same machine.

- *The spare remembers.* Fails on a wipe or rollback.
- *The 3 helpers remember.* With 7 members answering a later inventory, the 3 absent ones can
  be exactly the helpers.
- *A spare is ineligible for writes older than its start.* A rolling upgrade would leave no
  eligible spare at all.
- *Bindings on 7 members (chosen).* Two conflicting bindings cannot both reach 7 of 10. The
  cost is one small record on each member and one fsync round per batch.

Known consequence: spares are used up. Each loss of a member binds one spare for 70% of the
keys, and only the replacement of that spare or a rewrite of the key frees it.

A restart that outlasts `repair_delay` binds spares too, for the keys that the scan reaches until
the node is back. Raise the delay above the restart time before planned restarts of full nodes.
