package testcluster

import "testing"

// FailIfFixed marks a TestKnownIssue test as an expected failure. isFixed says whether the outcome is the correct one,
// and observed is printed if so. The caller then asserts the specific wrong result, so that any third outcome fails too.
func FailIfFixed(t testing.TB, isFixed bool, observed any) {
	t.Helper()
	if isFixed {
		t.Fatalf("fixed: make this a regression test and remove the known issue\nobserved: %v", observed)
	}
}
