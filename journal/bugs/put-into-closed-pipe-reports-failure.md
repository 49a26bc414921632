# `put` into a closed pipe stored the secret, and reported a failure

**Found by** a model tester, as a lead.

**Symptom.** If the reader of its output had ended, `put` died of SIGPIPE after the write. Every exit code but 0 and 5 means that a put has no effect.

**Cause.** Go raises that signal for a write to standard output, so [the fallback](cli-leads-of-import-export-and-put.md) to standard error never ran.

**Fix.** The report ignores the signal. `delete`, `undelete` and `destroy` print nothing.

**Test.** `cli.TestPutReportSurvivesAClosedPipe`.
