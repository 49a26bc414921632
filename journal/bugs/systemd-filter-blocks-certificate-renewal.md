# The systemd units blocked every self-renewal

**Found by** a model tester, at 9494dd22.

**Symptom.** Under the system call filter of the shipped units, each renewal failed with "chown: operation not permitted". A deployed cluster would have stopped after a year.

**Cause.** `atomicfile.WriteWithAttributes` called `chown` even if the owner was right, and the units forbid `@privileged`. No test ran a server under that filter.

**Fix.** `copyOwner` calls `chown` only to change something. `install-host` gives the files the user and group of the units, so a server never needs it. The units are unchanged.

**Test.** `integration.TestServersRenewTheirCertificatesInTheSandboxOfTheirUnits` runs a node, a gateway, a map server and a collector without capabilities, under the filter and writable paths that it reads from their units, through two renewals. It has no systemd, so the other restrictions of the units are not applied.
