# One failed run stopped the backup schedule for the week

**Found by** a model tester: every later run exited with 1, because the staged backup was complete.

**Cause.** The script had no step for a complete directory, and `export` no result for it but a failure.

**Fix.** `export` finishes the last step of such a run, the metrics file, and then exits with 0. If that is done or fails again, it exits with 3, after which the script publishes the directory. An unconditional success was rejected: a job with a fixed directory would then save nothing, with exit code 0, forever.

**Cost.** An existing schedule needs the new line to survive a restart between `export` and `mv`.

**Tests.** The script `backup-schedule`, which runs the manual's own text.
