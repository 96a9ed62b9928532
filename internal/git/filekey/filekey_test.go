package filekey_test

import (
	"strings"
	"testing"

	"causal.example/causal/internal/git/filekey"
)

func TestSpellingsOfOnePathShareAKey(t *testing.T) {
	const expected = filekey.Key("maps/caf\u00e9.umap")
	for _, typedPath := range []string{
		"Maps/Caf\u00e9.umap", "MAPS\\CAF\u00c9.UMAP", "maps/cafe\u0301.umap", "/./Maps//x/../Cafe\u0301.umap",
	} {
		cleanPath, err := filekey.CleanPath(typedPath)
		if actual := filekey.FromPath(cleanPath); err != nil || actual != expected {
			t.Errorf("key of %q = %q, %v; expected %q", typedPath, actual, err, expected)
		}
	}
}

func TestCherokeeLettersKeepTheKeysThatEarlierReleasesStored(t *testing.T) {
	const upper, lower = "\u13a0\u13f0\xff", "\uab70\u13f8\xff"
	for path, expected := range map[string]filekey.Key{upper: lower, lower: upper} {
		if actual := filekey.FromPath(path); actual != expected || actual.FoldCherokee() != lower {
			t.Errorf("key of %+q = %+q, which folds to %+q; expected %+q", path, actual, actual.FoldCherokee(), expected)
		}
	}
}

func TestPathsThatAreNotUTF8KeepDistinctKeys(t *testing.T) {
	if first, second := filekey.FromPath("A\xfe"), filekey.FromPath("A\xff"); first == second {
		t.Errorf("both paths have key %q", first)
	}
}

func TestCleanPathRejectsPathsOutsideTheRepository(t *testing.T) {
	for _, typedPath := range []string{"", ".", "/", "..", `..\a`, "a/../../b", "a\x00b", strings.Repeat("a", 4097)} {
		if cleanPath, err := filekey.CleanPath(typedPath); err == nil {
			t.Errorf("CleanPath(%.20q) = %q; expected an error", typedPath, cleanPath)
		}
	}
}
