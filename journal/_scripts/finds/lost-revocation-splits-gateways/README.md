# A revocation that only one gateway keeps splits the gateways

- **Class:** does not heal; wrong answer. **Promises:** H1 ("All gateways give the same answers"), C12.
- **Trigger:** site 0 is cut off, and `revoke-self` at its gateway gets 501. The site's nodes then lose their disks, while the gateway keeps running.
- **Expected:** after the fault, the revocation has effect at all gateways or at none.
- **Actual:** 45 s later, gateway 0 answers 403 and the other four return the secret. A repeated `revoke-self` at gateway 0 gets 403 "unknown or revoked" and writes nothing, so the caller takes the token for revoked.
- **Cause:** `receiveEntries` (`internal/cluster/signedset/exchange.go`) adds each entry that one node reports, and a gateway never delivers it again. `verifySession` (`internal/gateway/login/verify.go`) refuses the repeat by that copy.
- **Repeats:** 2 of 2, and once with a token from `token create`. `CONTROL=1` keeps the disks, and passes.
- **Possible fix:** a gateway repeats its own failed revocations until they are durable.
- **Elsewhere, by reading:** an interrupted `role set`, `token revoke` or change of the mount can remain in one gateway likewise.
