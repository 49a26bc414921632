package docstest

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	issueTitlePattern = regexp.MustCompile(`(?m)^\|[^|]+\|(\[[^]]+\])\(\.\./(journal/bugs/[^)]+)\)`)
	functionPattern   = regexp.MustCompile(`(?ms)^func (\w+)\([^\n]*\{$.*?^}$`)
	issueRowPattern   = regexp.MustCompile(`^\|(Lost data|Wrong answer|Security|Does not heal|Availability|False status|Other)` +
		`\|\[[^]]{1,100}\]\(\.\./journal/bugs/[^)]+\.md\)\. [^|]+\|[^|]+\|\n$`)
)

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

func TestReadmeCountsTheKnownIssues(t *testing.T) {
	manual := ReadManual(t)
	readme, knownIssues := manual["README.md"], manual["docs/known-issues.md"]
	// Each table has a header and a separator line.
	issueCount := strings.Count(knownIssues, "\n|") - 2*strings.Count(knownIssues, "\n|-")
	countLink := fmt.Sprintf("[%d open bugs](docs/known-issues.md)", issueCount)
	assert.True(t, strings.Contains(readme, countLink), "README.md lacks %s", countLink)
}

func TestReadmeListsEachKnownIssue(t *testing.T) {
	manual := ReadManual(t)
	titles := issueTitlePattern.FindAllStringSubmatch(manual["docs/known-issues.md"], -1)
	assert.NotEmpty(t, titles)
	for _, title := range titles {
		assert.Contains(t, manual["README.md"], fmt.Sprintf("\n- %s(%s)\n", title[1], title[2]))
	}
	_, section, _ := strings.Cut(manual["README.md"], "\n## Known issues\n")
	assert.Equal(t, len(titles), strings.Count(section, "](journal/bugs/"), "README.md lists a bug that is not open")
}

func TestEachKnownIssueHasAClassATitleAndAJournalFile(t *testing.T) {
	for line := range strings.Lines(ReadManual(t)["docs/known-issues.md"]) {
		if strings.HasPrefix(line, "|") && !strings.HasPrefix(line, "|Class|") && !strings.HasPrefix(line, "|-") {
			assert.Regexp(t, issueRowPattern, line)
		}
	}
}
