# `access query` preferred an outdated copy of an access log

**Found by** a model tester, at 9494dd22.

**Symptom.** A directory had an early copy of `N.jsonl` beside the complete `N.jsonl.gz`. The query omitted a reader, and reported no gap.

**Cause.** The reader opened the compressed file only if the plain one was absent.

**Fix.** It prefers the compressed file, which is always complete. A truncated copy of that is reported as damaged.

**Test.** `accessquery.TestCompressedAccessLogOutranksAnEarlierCopy`.
