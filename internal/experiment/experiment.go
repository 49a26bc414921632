// Package experiment switches speed experiments on, to measure each alone.
package experiment

import (
	"os"
	"slices"
	"strings"
)

var names = strings.Split(os.Getenv("SHAREVAULT_EXPERIMENTS"), ",")

// On reports whether name is selected.
func On(name string) bool { return slices.Contains(names, name) }
