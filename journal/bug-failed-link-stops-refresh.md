# One failed link stopped renewal and `refresh`

**Found by** a model tester. A failed link excluded a member from its epoch, and gateways still reached it. `refresh` failed for half of the secrets, and over 100 stripes stayed without a spare.

**Cause.** The dealer preferred that home to the spare, but a node outside an active epoch stores nothing.

**Fix.** A node reports whether it is active. The dealer takes no inactive node as a holder, or as the receiver of a restored item. A member with a full or stalled disk may stay in its epoch, so renewal repeats a failed refresh without the holder that failed, and restores its item on a spare. `sharevault refresh` restores no items, and counts such a secret as failed.

**Cost.** A holder that times out once during renewal uses one spare of the new write.

**Tests.** `TestRefreshAvoidsAHomeOutsideTheEpoch`, `TestRenewalReplacesAHomeWithAFullDisk`.
