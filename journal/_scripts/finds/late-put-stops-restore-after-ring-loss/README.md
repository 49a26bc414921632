# One late put stops the restore after a lost writer key ring

**Class:** does not heal; a refusal, with no wrong answer. **Promise:** O3, and the lost-ring procedure of docs/operations/keys.md.

**Trigger:** all ring files are lost, but a gateway still has the ring in memory. Between `keys writer create` and the distribution, it acknowledges one put to a path of the backup. The runbook stops no writer.

**Expected:** `import --overwrite` restores the backup, or at least the other paths.

**Actual:** every import stops at that path with exit code 4 and "writer_key_file may be an outdated copy", also after the new token table exists. 288 or 289 of 299 other secrets stay unreadable. By reading, a destroy of each such path or a second new ring unblocks it; neither is documented.

**Cause:** `client/client.go:155` treats an unknown key as lost only if the value predates the ring (`writerkey/cluster.go:42`). That rule came with the fix in journal/bug-overwrite-with-old-ring-breaks-equal-secrets.md. A token table under the ring's active key would prove the ring current.

**Repeats:** 2 of 2, and once under load; the control passes.

**Elsewhere:** a writer whose clock was ahead (by reading).
