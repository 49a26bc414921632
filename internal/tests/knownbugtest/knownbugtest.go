// Package knownbugtest marks a test as expected to fail because of an open bug.
package knownbugtest

import "fmt"

// Reporter is the part of [testing.TB] that [ExpectSymptom] uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectSymptom fails the test unless hasSymptom is true. hasSymptom must hold only for the
// wrong behaviour of the bug bugName, which format and arguments describe.
// docs/known-issues.md must name the calling test.
func ExpectSymptom(t Reporter, bugName string, hasSymptom bool, format string, arguments ...any) {
	t.Helper()
	description := fmt.Sprintf(format, arguments...)
	if !hasSymptom {
		t.Errorf("open bug %s did not show (%s); if it is fixed, assert the correct behaviour "+
			"and remove it from docs/known-issues.md", bugName, description)
		return
	}
	t.Logf("expected failure of open bug %s: %s", bugName, description)
}
