package inventory

import (
	"os"
	"strings"
	"testing"
)

func readExample(t testing.TB) string {
	content, err := os.ReadFile("../../../deploy/inventory.example.toml")
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestParseAcceptsEditorVariants(t *testing.T) {
	example := readExample(t)
	for name, content := range map[string]string{
		"example":           example,
		"BOM and CRLF":      "\uFEFF" + strings.ReplaceAll(example, "\n", "\r\n"),
		"IP addresses":      strings.NewReplacer("n1.west-1.example.com", "10.0.0.1", "n2.west-1.example.com", "[fd00::2]").Replace(example),
		"privileged ports":  "allow_privileged_ports = true\n" + strings.ReplaceAll(example, ":8200", ":443"),
		"shared test hosts": "allow_shared_hosts = true\n" + strings.Replace(example, "n1.west-1.example.com:8201", "n0.west-2.example.com:8202", 1),
	} {
		if parsed, err := Parse([]byte(content)); err != nil || len(parsed.Sites) != 5 || parsed.StateDirectory != DefaultStateDirectory {
			t.Errorf("%s: Parse returned %v, %v, expected 5 sites and the default state directory", name, parsed, err)
		}
	}
}

func TestParseNamesEachViolation(t *testing.T) {
	example := readExample(t)
	const address = "n3.west-2.example.com:8201"
	const eastHeader = "[[site]]\nname = \"east-1\""
	_, eastSites, _ := strings.Cut(example, eastHeader)
	testCases := []struct{ old, replacement, expectedText string }{
		{`rack = "r3"`, `rack = "r1"`, `site "west-1", group 0, member 3: rack "r1" also holds member 1`},
		{`rack = "r3", `, ``, `member 3: rack is ""`},
		{`rack = "r3"`, `rak = "r3"`, `line 18: unknown key`},
		{`rack = "r3"`, `rack = r3`, `line 18:`},
		{`  { rack = "r3"`, `#`, `site "west-1", group 0: has 9 members, expected 10`},
		{`name = "west-2"`, `name = "west-1"`, `two sites have this name`},
		{`region = "west"`, ``, `site "west-1": region is ""`},
		{`region = "west"`, `region = "West"`,
			`site "west-2": region is "west", which differs from "West" only in case`},
		{`region = "west"`, `region = "west."`, `region is "west", which differs from "west."`},
		{`region = "west"`, `region = "west "`, `region is "west ", expected 1 to 63 ASCII`},
		{`region = "west"`, "region = \"we\u200bst\"", `region is "we\u200bst", expected`},
		{`region = "west"`, "region = \"w\u0435st\"", `region is "w\u0435st", expected`},
		{`name = "east-2"`, `name = "West_1"`, `name is "West_1", which differs from "west-1"`},
		{`rack = "r3"`, `rack = "R-1"`, `member 3: rack is "R-1", which differs from "r1"`},
		{`map_server =`, `#`, `4 sites have a map server, expected 3 or 5`},
		{`format_version = 1`, ``, `format_version is 0`},
		{`format_version = 1`, "format_version = 1\nrepair_delay = \"soon\"", `repair_delay: is "soon"`},
		{`format_version = 1`, "format_version = 1\nitem_format = \"full\"", `item_format: is "full"`},
		{address, "n3.west-1.example.com:8201", `is also that of site "west-1", group 0, member 3`},
		{address, "n3.west-1.example.com:8202", `is in another site at site "west-1", group 0, member 3`},
		{address, "n2.west-2.example.com:8202", `is in rack "r3" here, and in rack "r2"`},
		{"gateway.west-1", "n4.west-1", `a gateway sees whole secrets`},
		{address, "n3.west-2.example.com", `site "west-2", group 0, member 3: address is`},
		{address, "10.0.0.1:70000", `expected host:port`},
		{address, "10.0.0.1:1023", `address "10.0.0.1:1023" has a port below 1024`},
		{address, "10.0.0.300:8201", `expected an IP address or a DNS name`},
		{address, "../keys:8201", `expected an IP address or a DNS name`},
		{address, "0.0.0.0:8201", `an address that other hosts can dial`},
		{address, "[FD00::1]:8201", `expected the spelling "fd00::1"`},
		{eastHeader + eastSites, ``, `3 sites have a group, expected at least 4`},
		{"# The", "\xff\xfe#", "UTF-16"},
	}
	for _, testCase := range testCases {
		parsed, err := Parse([]byte(strings.Replace(example, testCase.old, testCase.replacement, 1)))
		if err == nil {
			err = parsed.CheckSiteNames()
		}
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("error is %v, expected %q", err, testCase.expectedText)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(readExample(f)))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse(content)
		if err != nil {
			return
		}
		// A host names the directory of its bundle.
		for _, address := range parsed.ListMapServers() {
			if host := Address(address).GetHost(); host == "" || host[0] == '.' || strings.Contains(host, "/") {
				t.Errorf("host %q was accepted", host)
			}
		}
	})
}
