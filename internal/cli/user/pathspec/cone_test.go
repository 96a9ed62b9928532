package pathspec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseCone(t *testing.T) {
	const root = "/*\n!/*/\n"
	for patterns, expected := range map[string]Cone{
		root:                                    nil,
		root + "/a/\n!/a/*/\n/a/b/\n/c/\n":      {"a/b/", "c/"},
		root + `/\[x] \*\\ é/` + "\n":           {`[x] *\ é/`},
		"\ufeff/*\r\n!/*/\r\n# own\r\n/a/ \r\n": {"a/"},
		"/*\n":                                  {""},
	} {
		cone, err := parseCone(patterns)
		require.NoError(t, err, patterns)
		require.Equal(t, expected, cone, patterns)
	}
	for _, line := range []string{"*.txt", "/a", "/a*/", "!/a/"} {
		_, err := parseCone(root + line)
		require.ErrorIs(t, err, ErrSparsePatterns, line)
	}
}
