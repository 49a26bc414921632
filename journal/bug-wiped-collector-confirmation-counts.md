# A wiped collector's confirmation counts until it answers again

**Open. Found by** a model tester, by reading.

**Cause.** A sender learns of a wipe only from that collector's next reply. Until then `deleteShippedFiles` counts its confirmation, which alone suffices after 48 hours or on a nearly full disk.

**No fix was attempted.** A deletion would need a recent reply from each collector that it counts.

**Test.** `logship.TestSegmentIsDeletedOnAnUnrenewedConfirmation` is expected to fail.
