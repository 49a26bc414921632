package docstest

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var functionPattern = regexp.MustCompile(`(?ms)^func (\w+)\([^\n]*\{$.*?^}$`)

func TestKnownIssuesNameEveryExpectedFailure(t *testing.T) {
	knownIssues := ReadManual(t)["docs/known-issues.md"]
	for file, source := range ReadFiles(t, "_test.go", "internal") {
		for _, match := range functionPattern.FindAllStringSubmatch(source, -1) {
			if strings.Contains(match[0], "\tknownbugtest.ExpectSymptom(") {
				assert.True(t, strings.Contains(knownIssues, match[1]+"`"), "docs/known-issues.md omits %s of %s", match[1], file)
			}
		}
	}
}
