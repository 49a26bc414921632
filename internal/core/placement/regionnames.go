package placement

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// minComparedWordLength exempts codes such as "eu" and "us", and suffixes such as that of "zone-a".
const minComparedWordLength = 4

var wordPattern = regexp.MustCompile(`[a-z]+|[0-9]+`)

// regionSet is a [NameSet] that also refuses a probable misspelling. Nothing else shows that two sites share a region.
type regionSet struct {
	spellings NameSet
	names     []string
}

// AddName is [NameSet.AddName], and also fails if one typing error turns name into an earlier one.
func (s *regionSet) AddName(name string) error {
	if err := s.spellings.AddName(name); err != nil || slices.Contains(s.names, name) {
		return err
	}
	index := slices.IndexFunc(s.names, func(earlier string) bool { return isMisspelling(name, earlier) })
	if s.names = append(s.names, name); index >= 0 {
		return fmt.Errorf("is %q, which is one typing error away from %q; "+
			"use one spelling for one region, and a number or two other letters for another", name, s.names[index])
	}
	return nil
}

// isMisspelling reports whether two names differ only by one edit of one word of letters.
func isMisspelling(first, second string) bool {
	firstWords, secondWords := wordPattern.FindAllString(strings.ToLower(first), -1), wordPattern.FindAllString(strings.ToLower(second), -1)
	if len(firstWords) != len(secondWords) {
		return false
	}
	for index, word := range firstWords {
		if other := secondWords[index]; word != other {
			return word[0] >= 'a' && max(len(word), len(other)) >= minComparedWordLength && isOneEdit(word, other) &&
				slices.Equal(firstWords[index+1:], secondWords[index+1:])
		}
	}
	return false
}

// isOneEdit reports whether two different words differ by one added, changed or omitted letter, or by two swapped neighbours.
func isOneEdit(first, second string) bool {
	for first != "" && second != "" && first[0] == second[0] {
		first, second = first[1:], second[1:]
	}
	for first != "" && second != "" && first[len(first)-1] == second[len(second)-1] {
		first, second = first[:len(first)-1], second[:len(second)-1]
	}
	isSwap := len(first) == 2 && len(second) == 2 && first[0] == second[1] && first[1] == second[0]
	return isSwap || len(first) <= 1 && len(second) <= 1
}
