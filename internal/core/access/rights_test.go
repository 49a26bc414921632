package access

import (
	"strings"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

func TestGrantsEndAtSegmentBoundaries(t *testing.T) {
	rights, err := ParseRights("read:app/", "write+delete:app/db,write:app/db")
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]Permission{
		"app": Read, "app/db2": Read, "app/db": WorkerPermissions, "app/db/password": WorkerPermissions, "apple": 0, "ap": 0, "": 0,
	} {
		if actual := rights.GetPermissions(path); actual != expected {
			t.Errorf("permissions on %q are %q, expected %q", path, actual, expected)
		}
	}
	if actual, expected := rights.String(), "read:app,write+delete:app/db"; actual != expected {
		t.Errorf("text is %q, expected %q", actual, expected)
	}
}

func TestFullRightsExcludeReservedPaths(t *testing.T) {
	for path, expected := range map[string]Permission{"sys": 0, "sys/tokens/a": 0, "system": AllPermissions, "a/sys": AllPermissions} {
		if actual := GetFullRights().GetPermissions(path); actual != expected {
			t.Errorf("permissions on %q are %q, expected %q", path, actual, expected)
		}
	}
}

func TestParseRightsRejectsInvalidGrants(t *testing.T) {
	for _, text := range []string{
		"app", "read:", ":app", "list:app", "read:/app", "read:a//b", "read:app/*", "read:a\x00", "read:sys/tokens", "read:a,",
		"read:" + strings.Repeat("a", MaxEncodedSize),
	} {
		if _, err := ParseRights(text); err == nil {
			t.Errorf("ParseRights(%.40q) succeeded, expected an error", text)
		}
	}
}

func FuzzParseRights(f *testing.F) {
	f.Add(GetFullRights().String())
	f.Add("read:app/,write+delete:app/a:b")
	f.Fuzz(func(t *testing.T, text string) {
		rights, err := ParseRights(text)
		if err != nil {
			return
		}
		var decoded Rights
		if err := codec.Decode(codec.Encode(&rights), &decoded); err != nil || decoded != rights {
			t.Fatalf("rights %q decode as %q with error %v", rights, decoded, err)
		}
	})
}
