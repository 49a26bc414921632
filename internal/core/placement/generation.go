package placement

// GenerationSize is the number of versions in one [Generation].
const GenerationSize = 1_000_000

// Generation is the part of a map version that names its lineage. One map service orders the versions of a
// generation, so each derives from the previous one. A later generation supersedes all of them, and derives
// from each that has had an effect on a key range. docs/reference/map-changes.md has the argument.
type Generation uint64

// GetGeneration returns the generation of a map version. A new cluster has generation 0.
func GetGeneration(version uint64) Generation { return Generation(version / GenerationSize) }

// GetFirstVersion returns the lowest map version of g.
func (g Generation) GetFirstVersion() uint64 { return uint64(g) * GenerationSize }

// CreateFirstMap returns a modifiable copy of m with the first version of generation.
func (m *Map) CreateFirstMap(generation Generation) *Map {
	first := m.CreateSuccessor()
	first.Version = generation.GetFirstVersion()
	return first
}
