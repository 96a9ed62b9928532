package cmdmodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitLineAppliesTheRulesOfCmdAndCommandLineToArgvW(t *testing.T) {
	for line, expected := range map[string][][]string{
		`"a b c" d e`:               {{"a b c", "d", "e"}},
		`"ab\"c" "\\" d`:            {{`ab"c`, `\`, "d"}},
		`a\\\b d"e f"g h`:           {{`a\\\b`, "de fg", "h"}},
		`a\\\"b c d`:                {{`a\"b`, "c", "d"}},
		`a\\\\"b c" d e`:            {{`a\\b c`, "d", "e"}},
		`lock 'Old Town.umap'`:      {{"lock", "'Old", "Town.umap'"}},
		`a "b && c" ^& && d`:        {{"a", "b && c", "&"}, {"d"}},
		`"%os%" %^OS% %other% "^a"`: {{"NT", "%OS%", "%other%", "^a"}},
	} {
		commands, err := SplitLine(line, map[string]string{"OS": "NT"})
		require.NoError(t, err)
		require.Equal(t, expected, commands, line)
	}
	_, err := SplitLine("lock 'R&D.umap'", nil)
	require.Error(t, err)
}
