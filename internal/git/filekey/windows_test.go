package filekey_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"causal.example/causal/internal/git/filekey"
)

func TestNamesThatWindowsRejectsOrAliasesAreFound(t *testing.T) {
	names := []string{
		"aux.umap", "AUX", "Con.tar.gz", "nul .txt", "prn", "com1.uasset", "COM².txt", "lpt0", "LPT9.a", "conin$",
		"conout$.log", "q?.umap", "a*b", "a:b", `a"b`, "<a", "a>", "a|b", `a\b`, "a\tb", "a\nb", "dot.", "space ",
		"HARBOR~1.UMA", "progra~1", "ab~12.c", strings.Repeat("a", 256), strings.Repeat("😀", 128), strings.Repeat("港", 86),
	}
	for _, expected := range names {
		for _, path := range []string{expected, "Maps/" + expected, "Maps/" + expected + "/Harbor.umap"} {
			name, problem := filekey.FindWindowsProblem(path)
			assert.Equal(t, expected, name, "path %q", path)
			assert.NotEmpty(t, problem, "path %q", path)
		}
	}
}

func TestNamesThatWindowsAcceptsHaveNoProblem(t *testing.T) {
	paths := []string{
		"Maps/Harbor.umap", "auxiliary.umap", "a.aux", "com0", "com10.txt", "console/null.cpp", ".gitattributes",
		" leading space", "Château [1] & 'co'.umap", "notes.txt~", "~1", "Harbor~1.umap", "LongName~1.png", "a~0",
		strings.Repeat("港", 85), "a\x7fb",
	}
	for _, path := range paths {
		name, problem := filekey.FindWindowsProblem(path)
		assert.Empty(t, name+problem, "path %q", path)
	}
}
