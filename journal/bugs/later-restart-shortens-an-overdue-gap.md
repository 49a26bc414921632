# A later restart shortens an overdue gap

**Found by** a model tester, 2 of 2 runs. Three nodes in two sites were killed and excluded, restarted while the collector was down, and were killed before their first checkpoint. One restarted again 11 s later. With a time margin of 5 s, `secrecy` was `reconstructed`, and a `gap` in the control. The overall verdict stayed NOT PROVED.

**Cause.** For a node that is out of service, `checkLaterLife` started the overdue gap at the latest evidence.

**Fix.** The gap starts at the end of the node's last chain, as a declared one does.

**Rejected.** Starting at the earliest announcement: a life can end before any peer logs its announcement.

**Cost.** The gap also covers the time for which the node was cleanly stopped. A loss of another log near that stop lowers the claims until the node's log arrives.

**Leads.** Audits of the same logs without a state violate `matching`, because the collector has pruned the segment of an operator; pruned logs need the state. By reading, an audit without a state can report a gap for a node that was declared lost before `--until`, if the log of its later replacement is absent. That gap is the right verdict: the other logs show a run whose log the audit was not given, and cannot show that no earlier one began before `--until`.

**Test.** `audit.TestOverdueGapStartsAtTheEndOfTheLastChain` fails without the fix.
