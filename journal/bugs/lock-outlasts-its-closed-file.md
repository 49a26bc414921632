# A lock outlasted its closed file

**Found by** a model tester, who repeated the unit tests on an overloaded machine. `accesslog.TestFailedCompressionKeepsTheOriginal` failed once in about 600 runs.

**Symptom.** Right after `Log.Close`, the file was still locked. A gateway would leave such a file uncompressed until its next rotation.

**Cause.** `close` releases a `flock` only with the last reference to the open file. Which reference remained is not established. The likeliest is that of the kernel's asynchronous sync, which is dropped after the completion is signalled, but 50,000 rounds of lock, sync and close did not show it. A reader of `/proc` also holds one for a moment.

**Fix.** The access log and `diskio.File` unlock before they close, which is independent of other references. The second covers the same mistake in the segments of message logs and the directory of a store.

**Tests.** `accesslog.TestClosedFileIsCompressedDespiteAnotherReference` and `diskio.TestCloseReleasesTheLockDespiteAnotherReference` hold a duplicate descriptor. The test that found the bug is unchanged.
