# `status` exits with 0 despite a failed audit, expired certificates or dead map servers (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** [Test its state](../../docs/operations/monitoring.md) instead. Its fewest shares miss unnoticed damage, it names no lost put, and a liar can falsify its counts.

**Cause.** The exit code covers only reads, writes and whole stripes, as the nodes report them.

**State.** Not fixed. The expected-to-fail test is `status.TestReportIsHealthyDespiteAFailedAuditOrALostMapService`.
