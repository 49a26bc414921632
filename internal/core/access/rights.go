// Package access defines read, write, delete and history rights per path prefix. Client
// certificates and gateway tokens carry them.
package access

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// Permission is a set of operations.
type Permission uint8

// The operations on a path.
const (
	Read Permission = 1 << iota
	Write
	Delete
	// History, together with Read, permits reading the secrets of replaced versions.
	History
	// WorkerPermissions, on all paths, let a client run the ballots and the maintenance of others.
	WorkerPermissions = Read | Write | Delete
	// AllPermissions contains every operation.
	AllPermissions = WorkerPermissions | History
)

// permissionNames is indexed by bit number.
var permissionNames = []string{"read", "write", "delete", "history"}

// String returns the names of the operations in p, joined by "+".
func (p Permission) String() string {
	var names []string
	for bit, name := range permissionNames {
		if p&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

const (
	// ReservedPrefix is the path prefix of the system's own records, such as
	// gateway tokens. No [Rights] value covers it.
	ReservedPrefix = "sys"
	// TokenTablePath holds the gateway tokens of earlier releases.
	TokenTablePath = ReservedPrefix + "/tokens"
	// MaxEncodedSize bounds the length of [Rights.String] in bytes.
	MaxEncodedSize = 4096

	anyPrefix      = "*"
	grantSeparator = ","
)

// IsReserved reports whether path is [ReservedPrefix] or below it.
func IsReserved(path string) bool { return hasSegmentPrefix(path, ReservedPrefix) }

func hasSegmentPrefix(path, prefix string) bool {
	return strings.HasPrefix(path, prefix) && (len(path) == len(prefix) || path[len(prefix)] == '/')
}

// Rights is an immutable, comparable union of grants. The zero value permits nothing.
//
// A grant is written PERMISSIONS:PREFIX, such as "read+write:app/db". It covers
// the path "app/db" and all paths below "app/db/", but not "app/db2". The prefix
// "*" covers every path that is not reserved.
type Rights struct {
	// table holds, for each grant in order of prefix, one byte with its
	// permissions, its prefix and a zero byte.
	table string
}

// GetFullRights returns all permissions on every path that is not reserved.
func GetFullRights() Rights {
	return Rights{table: string([]byte{byte(AllPermissions)}) + anyPrefix + "\x00"}
}

// ParseRights returns the union of texts, each a comma-separated list of grants
// or empty. It accepts the output of [Rights.String].
func ParseRights(texts ...string) (Rights, error) {
	permissionsByPrefix := map[string]Permission{}
	var prefixes []string
	for _, text := range texts {
		if text == "" {
			continue
		}
		for grant := range strings.SplitSeq(text, grantSeparator) {
			prefix, permissions, err := parseGrant(grant)
			if err != nil {
				return Rights{}, err
			}
			if permissionsByPrefix[prefix] == 0 {
				prefixes = append(prefixes, prefix)
			}
			permissionsByPrefix[prefix] |= permissions
		}
	}
	slices.Sort(prefixes)
	var table []byte
	for _, prefix := range prefixes {
		table = append(append(append(table, byte(permissionsByPrefix[prefix])), prefix...), 0)
	}
	rights := Rights{table: string(table)}
	if size := len(rights.String()); size > MaxEncodedSize {
		return Rights{}, fmt.Errorf("rights have %d bytes, expected at most %d", size, MaxEncodedSize)
	}
	return rights, nil
}

func parseGrant(grant string) (prefix string, permissions Permission, err error) {
	names, prefix, hasPrefix := strings.Cut(grant, ":")
	if !hasPrefix {
		return "", 0, fmt.Errorf("grant %q is not of the form PERMISSIONS:PREFIX, such as read+write:app/db", grant)
	}
	for name := range strings.SplitSeq(names, "+") {
		bit := slices.Index(permissionNames, name)
		if bit < 0 {
			return "", 0, fmt.Errorf("grant %q has permission %q, expected read, write, delete or history", grant, name)
		}
		permissions |= 1 << bit
	}
	prefix = strings.TrimSuffix(prefix, "/")
	switch {
	case prefix == anyPrefix:
	case !utf8.ValidString(prefix) || strings.ContainsFunc(prefix, unicode.IsControl) || strings.Contains(prefix, anyPrefix):
		return "", 0, fmt.Errorf("grant %q has a prefix with a wildcard, a control character or invalid UTF-8", grant)
	case slices.Contains(strings.Split(prefix, "/"), ""):
		return "", 0, fmt.Errorf("grant %q has an empty path segment; the prefix %s covers all paths", grant, anyPrefix)
	case IsReserved(prefix):
		return "", 0, fmt.Errorf("grant %q names the reserved prefix %s/", grant, ReservedPrefix)
	}
	return prefix, permissions, nil
}

// cutGrant splits the first grant off a table that is not empty.
func cutGrant(table string) (prefix string, permissions Permission, rest string) {
	prefix, rest, _ = strings.Cut(table[1:], "\x00")
	return prefix, Permission(table[0]), rest
}

// GetPermissions returns the operations that r permits on path. It does not allocate.
func (r Rights) GetPermissions(path string) Permission {
	if IsReserved(path) {
		return 0
	}
	var granted Permission
	for table := r.table; table != ""; {
		prefix, permissions, rest := cutGrant(table)
		if table = rest; prefix == anyPrefix || hasSegmentPrefix(path, prefix) {
			granted |= permissions
		}
	}
	return granted
}

// Allows reports whether r permits all operations of required on path.
func (r Rights) Allows(required Permission, path string) bool {
	return r.GetPermissions(path)&required == required
}

// AllowsEverywhere reports whether r permits required on every path that is not reserved.
func (r Rights) AllowsEverywhere(required Permission) bool {
	// No prefix other than anyPrefix covers the empty path.
	return r.Allows(required, "")
}

// IsZero reports whether r permits nothing.
func (r Rights) IsZero() bool { return r.table == "" }

// String returns the canonical comma-separated list of grants.
func (r Rights) String() string {
	var grants []string
	for table := r.table; table != ""; {
		prefix, permissions, rest := cutGrant(table)
		grants, table = append(grants, permissions.String()+":"+prefix), rest
	}
	return strings.Join(grants, grantSeparator)
}

// MarshalText implements [encoding.TextMarshaler].
func (r Rights) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Rights) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRights(string(text))
	return err
}

// Code implements [codec.Message].
func (r *Rights) Code(c *codec.Codec) {
	original := r.String()
	text := original
	if c.String(&text); text != original {
		c.Require(r.UnmarshalText([]byte(text)) == nil)
	}
}
