# `export DIRECTORY/ --skip-unreadable` saved nothing once a key range lacked a quorum

**Found by** a model tester: no segment was written, although `get` returned 17 to 19 of 30 secrets.

**Cause.** The comparison of commits needed a quorum of every range. The same bug had been fixed for single files.

**Fix.** After one retry timeout, the comparison takes the nodes that answer, and the segment records the range. The index gains only hashes of paths that were read, so the next increment has the rest. A restore names the ranges, and treats the segment's older records as superseded.

**Cost.** A backup has no salt, so a restore cannot tell the paths of the listed ranges from those of the others in that segment.

**Tests.** `migrate.TestRangesWithoutAQuorumAreSavedAndNamed`.
