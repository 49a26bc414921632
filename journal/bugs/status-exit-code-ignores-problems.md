# `status` exited with 0 despite a failed audit, expired certificates or dead map servers

**Found by** a model, in the manual, which stated it as a limit.

**Cause.** The exit code covered only reads, writes and whole stripes.

**Fix.** The exit code and `/cluster/healthz` fail from the state "Action required" on.

**Why `--wait-healthy` differs.** Runbooks end with it, also the one for a lost site, whose lost logs are a gap of the audit for 24 hours. Waiting ends no such problem, so that flag keeps its condition, and still prints the state.

**Limits.** The fewest shares miss damage that no node has noticed, and a liar can falsify its own counts. The manual and the threat model state both.

**Test.** `status.TestProblemThatRequiresAnActionIsUnhealthy`.
