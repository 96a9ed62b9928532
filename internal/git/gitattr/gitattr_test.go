package gitattr_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
)

func parseRoot(t testing.TB, content string) *gitattr.Matcher {
	t.Helper()
	matcher, err := gitattr.NewMatcher([]gitattr.File{{Path: gitattr.FileName, Content: []byte(content)}})
	require.NoError(t, err)
	return matcher
}

func TestNoSpellingOfAPathEscapesLockable(t *testing.T) {
	for pattern, paths := range map[string][]string{
		"*.UMap":              {"a.umap", "Maps/A.UMAP"},
		"Caf\u00e9/**":        {"cafe\u0301/a", "CAF\u00c9/b/c"},
		"Cafe\u0301*.psd":     {"caf\u00e9.psd", "x/CAF\u00c9 2.PSD"},
		`"Caf\303\251 bar/*"`: {"CAFE\u0301 BAR/a"},
		"[A-C]*.png":          {"b.png", "B.png"},
		"[!a]*.png":           {"A.png", "a.png"},
		"[[:upper:]].png":     {"q.png"},
		"Maps/*.umap":         {`maps\a.umap`},
	} {
		matcher := parseRoot(t, pattern+" lockable")
		for _, path := range paths {
			if !matcher.Lookup(filekey.FromPath(path)).IsLockable() {
				t.Errorf("pattern %q does not make %q lockable", pattern, path)
			}
		}
		if matcher.Lookup("other/readme.txt").IsLockable() {
			t.Errorf("pattern %q makes an unrelated path lockable", pattern)
		}
	}
}

func TestEncodingsLineEndsAndTypingGiveTheSameRules(t *testing.T) {
	const clean = "*.umap lockable\nCaf\u00e9.psd binary\n"
	encodeUTF16 := func(order unicode.Endianness) string {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "\n", "\r\n"))
		require.NoError(t, err)
		return encoded
	}
	for _, content := range []string{
		"\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"),
		encodeUTF16(unicode.LittleEndian), encodeUTF16(unicode.BigEndian), "# \xff\n*.txt text\n" + clean,
		"# Joined files\n\ufeff" + clean, strings.ReplaceAll(clean, " ", "\u00a0"), strings.ReplaceAll(clean, "\n", " # Assets\n"),
		strings.ReplaceAll(clean, "lockable", "Lockable"),
	} {
		if !parseRoot(t, content).Equal(parseRoot(t, clean)) {
			t.Errorf("rules of %q differ from those of %q", content, clean)
		}
	}
}

func TestUnreadableFilesAreRefusedByName(t *testing.T) {
	for _, content := range []string{"*\x00.\x00a\x00", strings.Repeat("#", gitattr.MaxFileSize+1)} {
		_, err := gitattr.NewMatcher([]gitattr.File{{Path: "Art/.gitattributes", Content: []byte(content)}})
		if fileError, isFileError := errors.AsType[*gitattr.FileError](err); !isFileError || fileError.Path != "Art/.gitattributes" {
			t.Errorf("error for content %.20q is %v; expected a FileError", content, err)
		}
	}
}

func TestEqualDetectsChangedRules(t *testing.T) {
	const original = "[attr]asset lockable\n*.a asset\n*.b -lockable\n"
	for _, changed := range []string{
		"[attr]asset -lockable\n*.a asset\n*.b -lockable\n", "[attr]asset lockable\n*.b -lockable\n*.a asset\n",
		"[attr]asset lockable\n*.c asset\n*.b -lockable\n", original + "*.a merge=lfs\n", "",
	} {
		if parseRoot(t, original).Equal(parseRoot(t, changed)) {
			t.Errorf("rules of %q equal those of %q", changed, original)
		}
	}
}

func TestExemptPatternsIncludeMacros(t *testing.T) {
	actual := parseRoot(t, "[attr]free -lockable\n*.b free\n*.a lockable=false\n*.c -lockable lockable\n").ListExemptPatterns()
	if expected := []string{"*.a", "*.b"}; !slices.Equal(actual, expected) {
		t.Errorf("patterns are %q; expected %q", actual, expected)
	}
}

// A matcher that backtracks into every star would not finish this test.
func TestManyStarsMatchInPolynomialTime(t *testing.T) {
	matcher := parseRoot(t, strings.Repeat("*a", 500)+"b lockable\n"+strings.Repeat("**/a/", 300)+"b lockable")
	for _, path := range []string{strings.Repeat("a", 4000), strings.Repeat("a/", 2000) + "c"} {
		if matcher.Lookup(filekey.Key(path)).IsLockable() {
			t.Errorf("%.20q is lockable", path)
		}
	}
}

func FuzzLookup(f *testing.F) {
	f.Add("[attr]m m lockable\n\"a\\142/**/[!x-z[:alpha:]]?*\" m -merge\n", "ab/c/1yz")
	f.Add("\xff\xfe*\x00 \x00", "\xff")
	f.Fuzz(func(t *testing.T, content, path string) {
		matcher, err := gitattr.NewMatcher([]gitattr.File{{Path: gitattr.FileName, Content: []byte(content)}})
		if err != nil {
			return
		}
		actual := matcher.Lookup(filekey.FromPath(path))
		if actual.IsExempt() && len(matcher.ListExemptPatterns()) == 0 && !strings.Contains(content, "[attr]") {
			t.Errorf("%q is exempt, but no pattern is listed", path)
		}
		if !matcher.Equal(parseRoot(t, content)) {
			t.Error("parsing the same content twice gives different rules")
		}
	})
}

func BenchmarkLookupWith500Patterns(b *testing.B) {
	var content strings.Builder
	for index := range 480 {
		fmt.Fprintf(&content, "*.[Ee]xt%d filter=lfs merge=lfs -text lockable\n", index)
	}
	for index := range 20 {
		fmt.Fprintf(&content, "Content/Area%d/** lockable\n", index)
	}
	matcher := parseRoot(b, content.String())
	for b.Loop() {
		if !matcher.Lookup("content/maps/harbor/props/crate_0042.ext7").IsLockable() {
			b.Fatal("the path is not lockable")
		}
	}
}
