# The upgrade to 9494dd22 left the replaced keys valid

**Found by** a model tester, who saw that the keys of gateways and monitors had changed.

**Cause.** Steps 6 and 10 issue new keys, and no step revoked the earlier ones. Those keep their rights until they expire, also in the copy of the directory from step 3.

**Fix.** Step 13 revokes them, and step 11 of this release asks those who have already upgraded to do so. A command cannot do it: the operator deletes the old certificates from the directory, and other programs may still use the client's key.

**Test.** None in CI. On a local cluster, the client's old key still read a secret after step 10. After step 13 it was refused, and the new key read and wrote. The step was not run for a gateway or monitor.
