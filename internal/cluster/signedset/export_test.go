package signedset

import "github.com/wayward-custody/sharevault/internal/core/placement"

// SetEntries makes m the reply of a lying node that claims to hold only entries.
func (m *Reply) SetEntries(entries ...Entry) { m.entries, m.ids = entries, nil }

// ListJointVoters returns the voters that each operation of r needs.
func (r *Replica) ListJointVoters() []Voters { return r.getJointVoters(r.options.Map.Get()) }

// GetEntry is [Set.GetEntry].
func (s *Server) GetEntry(key Key) *Entry { return s.replica.GetEntry(key) }

// CreateCompleteVoters returns the content that retires all voters for those of clusterMap.
func CreateCompleteVoters(clusterMap *placement.Map) Content {
	planned := planConfiguration(clusterMap)
	return planned.createContent(versionComplete)
}
