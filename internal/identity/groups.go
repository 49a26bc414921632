package identity

import (
	"slices"
	"strconv"
	"strings"

	"sharevault/internal/placement"
)

// GroupList is a comparable set of groups: their decimal identifiers, separated by commas.
type GroupList string

// NewGroupList returns the set of groups.
func NewGroupList(groups ...placement.GroupID) GroupList {
	numbers := make([]string, len(groups))
	for index, group := range groups {
		numbers[index] = strconv.Itoa(int(group))
	}
	return GroupList(strings.Join(numbers, ","))
}

// Contains reports whether group is in l.
func (l GroupList) Contains(group placement.GroupID) bool {
	return slices.Contains(strings.Split(string(l), ","), strconv.Itoa(int(group)))
}
