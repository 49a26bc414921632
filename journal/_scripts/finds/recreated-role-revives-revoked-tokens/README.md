# After the loss of all disks, `role set` revives revoked login tokens

**Class:** security; a regression of a4e9af50. **Promises:** A9, A12.

**Trigger:** `role revoke-tokens` ends a token, and `role delete` another. All nodes lose their disks. The operator runs `bootstrap`, restores the secrets, and creates the roles again, since backups omit them.

**Expected:** both tokens stay refused, as at 9494dd22.

**Actual:** both read a secret. The deleted role's token has the rights of the new role with that name, which it never had.

**Cause:** `deriveRoleID` (`internal/gateway/login/role.go`) depends only on the salt, the name and the revocations. The map survives the loss and the revocations do not, so the new role has the ID that the old tokens name.

**Repeats:** see journal/bugs/recreated-role-revives-revoked-tokens.md. `CONTROL=1` omits the loss. Release 9494dd22 passes.

**Elsewhere:** a return of all nodes to snapshots that precede the role's creation.
