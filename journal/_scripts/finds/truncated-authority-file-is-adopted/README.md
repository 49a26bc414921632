# During a rotation, a process adopts a truncated authority file and loses the cluster

Class: PROMISE (minor). Promises: A4 ("a damaged, expired or untrusted file is ignored"), A19.

**Trigger.** After `keys authority add`, the copy of `authority_file` for one gateway lacks its last 100 bytes. Step 2 then renews that gateway's certificate before those of the nodes.

**Expected.** The gateway ignores the damaged file, and serves with its previous credentials.

**Actual.** It trusts only the new authority, and answers 503. Another gateway answers 200.

**Cause.** internal/identity/keypair.go:35: `AppendCertsFromPEM` skips a damaged block, and succeeds if another is intact. The loaders of node keys and writer keys compare the block count with that of `-----BEGIN`; this one does not.

**Repeated.** 2 of 2. Control (a complete copy) passes.

**Elsewhere** (not run). Nodes, map servers and collectors use the same loader. Check `LoadCertificates` too, whose result `keys authority add` and `retire` write back.
