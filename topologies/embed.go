// Package topologies embeds the topology files that ship with the binary.
package topologies

import _ "embed"

// Reference is the content of reference.json: 12 sites in 3 regions.
//
//go:embed reference.json
var Reference string
