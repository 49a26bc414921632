package devcluster

import "testing"

func TestListServers(t *testing.T) {
	c := &Cluster{settings: settings{SiteCount: 4, GroupsPerSite: 3}}
	const invalid = 0
	for text, expectedCount := range map[string]int{
		"site:3": 31, "rack:3/9": 3, "node:3/2/9": 1,
		"site:4": invalid, "rack:0/10": invalid, "node:0/3/0": invalid, "node:0/0/10": invalid,
		"": invalid, "site": invalid, "site:-1": invalid, "site:0/0": invalid, "rack:0": invalid, "host:0": invalid, "node:0//0": invalid,
	} {
		var servers []server
		target, err := ParseTarget(text)
		if err == nil {
			servers, err = c.listServers(target)
		}
		if len(servers) != expectedCount || (err != nil) != (expectedCount == invalid) {
			t.Errorf("%q selects %d servers with error %v, expected %d", text, len(servers), err, expectedCount)
		}
	}
}

func FuzzParseTarget(f *testing.F) {
	for _, text := range []string{"site:0", "rack:1/2", "node:1/2/3"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		target, err := ParseTarget(text)
		if err != nil {
			return
		}
		if reparsed, err := ParseTarget(target.String()); err != nil || reparsed != target {
			t.Errorf("%q parses to %v, which parses to %v, %v", text, target, reparsed, err)
		}
	})
}
