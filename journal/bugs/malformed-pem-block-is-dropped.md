# `role set` dropped PEM blocks silently

**Found by** a model tester, on real processes.

**Symptom.** After a byte order mark, or in files that were joined without a line feed, `role set` exited with 0 and omitted blocks. A chain then lost its leaf, so its authority signed JWTs in the leaf's place.

**Cause.** `pem.Decode` skips a damaged block. Three other readers already counted the blocks.

**Fix.** `identity.DecodePEMBlocks` refuses such a file, and names the causes. It counts the last lines too, since the tester of the fix showed that a damaged first line hid a block. Text without either line, such as DER, is still ignored. The two lists of revocations still skip damaged blocks on purpose, because peers supply them again.

**Test.** `login.TestPEMFileWithASkippedBlockIsRefused`.
