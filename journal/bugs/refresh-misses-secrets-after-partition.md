# `refresh` omitted secrets after a partition

**Found by** a model tester. One second after a site's partition ended, `refresh --before` refreshed 350 to 393 of 400 secrets and exited with 0.

**Cause.** One node reported each key's age, from its committed record. A node that was cut off is ready, but lacks the records until it synchronizes. One answering member made a group's scan complete.

**Fix.** 7 members of every primary group report each key, from their committed and accepted values, with the reasons of all four stripes. A group with fewer ready members is a failed scan. The same mistake had three more forms:

- A stale write counted as `superseded` although its successor was due too. The dealer now refreshes any successor from before the cutoff.
- A proposal that was never chosen also counted as a successor. Now one must be committed.
- A replacement that was catching up did not report its new disk. Now it does.

**The other scans,** by reading: `rebalance` ends with a scan by 7 members of 3 groups that includes accepted values; `rebuild` asks 7 members of every group and awaits undecided writes; `keys writer` uses the listing's read quorum and a cursor of paths; renewal has neither a cursor nor a verdict.

**A put that stalled between its stores and its accept** kept shares from before `--before`, because no scan sees it. A pass now first waits, as a worker and for up to 45 s, until no node has an undecided item with a birth before the cutoff. After a timeout it refreshes what it finds and checks again; it then scans once more, or counts a failed scan. Cost: one request to each node, and that wait. A node that is still checking its items after a start counts as undecided. The test fixture's states gained a fence, without which their items never became obsolete. Tests: `TestPassIsIncompleteWhileADuePutIsUndecided` and `TestPassAwaitsTheDecisionOfADuePut`.

At first the wait needed two members of a group, because one may lie. That missed a put with at most one item in each group (`TestPassIsIncompleteWhileOneNodeHasAnItemOfADuePut`). Now one lying node can delay a pass by 45 s and make it report a failed scan; the secrets are still refreshed.

**One later failure of the script** is not fully explained. At 474c14b, under a load average of about 700, a pass exited with 0 after 388 of 400 secrets. The script counts what the pass refreshed, so it also misses each secret that a gateway's renewal refreshed after the cutoff, which is correct behaviour. Three runs at d3a8b6b, two with 3 paused nodes, read every secret's deal time with a temporary probe. No secret kept its old shares. In one run the pass selected 399 secrets, and the gateways had logged renewals; it exited with 1. A pass that exits with 0 after fewer than 400 did not recur, so renewal is the likely cause, without proof.

**It has since been reproduced as right behaviour.** `_scripts/adapted/refresh-count-omits-renewals` pauses 3 nodes during 12 of 400 puts, as an overload would. In its one run the gateways logged 10 renewals after the cutoff, the pass exited with 0 after 393 secrets, and a second pass selected none. Without the pause the counts were 0 and 400. The original run left no logs, so this shows a sufficient cause, and not that it was the cause.

**Limits.** The disk of a member that answers no scan of a pass has no known age; repair then exposes its secrets by binding spares.

**Cost.** A scan reads each record on 7 members of a group instead of 3, and a candidate is reported 28 times instead of 1 to 3. Not measured.

**Tests.** `TestPassFindsAWriteThatOneGroupHasMissed`, `TestPassFindsAWriteThatOnlyAnAcceptQuorumKnows`, `TestPassFindsTheWritesOfAReplacementThatIsCatchingUp`, `TestScanNeedsSevenMembersOfEachGroup`, `TestSuccessorOfAStaleWriteIsRefreshedIfItIsDue`, `TestProposalThatIsNotChosenSupersedesNoWrite`.
