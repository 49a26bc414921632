# Open: two arguments that the given files cannot check

**Found by** the model that rewrote the restore, by reading.

- An index of format 3 names no recipients, and an age header identifies none. So its increment accepts a new key, and the restore then refuses without both keys. The manual's schedule starts a new chain instead.
- A shard that is given only its own segments cannot tell a mistyped `--select` from one that matches in another shard. It warns, and exits with 0.

**Not fixed.** A refusal would stop the legitimate command in both cases.

**Tests.** `migrate.TestIncrementOfFormat3AcceptsAnotherRecipient` and `migrate.TestShardWithoutTheOtherSegmentsAcceptsAnUnmatchedSelection`, which are expected to fail.
