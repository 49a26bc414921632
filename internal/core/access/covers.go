package access

// Covers reports whether r permits everything that other permits. It does not allocate.
func (r Rights) Covers(other Rights) bool {
	for table := other.table; table != ""; {
		prefix, permissions, rest := cutGrant(table)
		// As a path, anyPrefix is covered by no other prefix.
		if table = rest; !r.Allows(permissions, prefix) {
			return false
		}
	}
	return true
}
