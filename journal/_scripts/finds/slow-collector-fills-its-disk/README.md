# A burst of writes stops a collector with a small disk for good

Found by a model developer, at 32ddcf31.

- **Class:** does not heal.
- **Trigger:** 59 MB of log in 110 s reach a collector with 48 MiB (`DISK_MEBIBYTES`), which is killed twice. Its state needs 7 MB. Needs root for tmpfs.
- **Expected:** the audit proves the burst within 150 s of its end.
- **Actual:** the proof stops, because incomplete segments fill the disk.
- **Control:** `CONTROL=1` has ten times the disk, and no kill.
