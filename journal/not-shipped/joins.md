# Replacement without the authority's key

**Not shipped.** [A port](../joins.md) is. The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## Problem

A replacement needed the root key and an operator certificate, 30 times a day, so the key could not stay offline. Anything online that issues node certificates is nearly as strong as the root: a certificate of a higher incarnation stops the running node, and repair hands its items to the successor. Eight in turn give a secret, and two in one group can delete secrets.

## Options

Only the last was built. The others were compared by reasoning.

|Option|A stolen online key gives|Verdict|
|-|-|-|
|Intermediate authority, limited to the node role|Every node at once|The limits would be the issuer's own. Existing roots also have a path length of 0, and a second root in `ca.pem` is trusted by HTTPS clients|
|Certificates or vouchers signed in advance|The whole stock|Any node can die next, so the stock covers all nodes|
|The group's members endorse the certificate|Nothing beyond their limits|The strongest bound. But each endorser's certificate has endorsers too, so the proof grows with every generation, and nodes would sign identities|
|A majority of the map servers signs|With 2 hosts, everything|They run on node hosts by default, which lowers 8 nodes to 2|
|**A site's provisioner orders, the token binds the key, a collector countersigns**|Provisioner: dead positions of one site, within limits. Collector: no certificate. Both: one site|Chosen. Every verifier checks both signers and the site. It needs no new process, and no change of the root|

## State

The first plan had a ledger of tokens in the collector or in the map service's Raft log. Two collectors share nothing, so a token could have been used once at each; and map servers cannot ask nodes. The nodes already keep the latest certificate of each position, and the first one of an incarnation wins. So the certificate lists the position's last 8 joins, limits are counted from that evidence, and single use is a confirmation by 6 of 10 members. The token's key is derived from the provisioner's key, the node and the ID, so the automation keeps no state either.

The old machine is revoked by the join and not by the first call. That call thus has no effect to undo, and a machine that returns in between makes the join fail instead of dying.

Counting distinct members would not do: a spare becomes eligible for another slot with each incarnation, so repeated joins of one position count too.

## Limits

A group has 0.5 deaths a day. By Poisson's law, a limit of 3 in 24 hours would delay 1.4% of the replacements, or one in 2 days; 4 delays 0.18%, or one in 19 days. A site of 12 groups has 6 deaths a day, and a rack is 12.

## What the cluster directory no longer knows

It holds the keys of a machine that is gone. Installing its bundle would have overwritten the joined identity with a revoked one, and `node replace` would have refused or issued a used incarnation. `NAME.incarnation` lets `install-host` skip older files, and `node replace` first runs `node sync`. That adopts only joined certificates: the evidence of an interrupted `node replace` has a key that was never saved.

Evidence used to keep its first certificate for good. After a rotation of the authority no provisioner could have verified it, and so none could have replaced that node again. An entry under a retired authority now yields to the renewed certificate, which the node itself supplies.

## Deadline

A dead fraction p = x/(1+x), where x is 0.05 a day times the time to replacement, loses quorums at 60 × C(10,3) p³(1−p)⁷ × 7 × 0.05 a day. That is cubic in the delay: 0.5 a year at 4 hours, 71 at 24.

## The ageing run

`dev age --deaths 10 --reboots 1 --closed-loop --interval 4s --rate 30 --keys 300` passed with 55 joins, on 4 cores of a machine with a load average of 130: 7,661 of 7,666 operations answered, 300 of 300 histories linearizable, and PROVED with no operator's declaration for the 50 deaths. The cause of the 5 refusals was not examined. The full open-loop run was not repeated.

The first run hung: `node join` waited for the lock of the cluster directory, which the local cluster held. It now locks `keys/`.
