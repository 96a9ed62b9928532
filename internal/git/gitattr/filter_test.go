package gitattr

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilterMatcherAppliesOnlyTheRulesThatGitApplies(t *testing.T) {
	t.Parallel()
	matcher, err := NewFilterMatcher([]File{
		{".gitattributes", []byte("\ufeff*.tga filter=lfs\r\n[attr]asset filter=lfs -text\n*.[Ww]av asset\n" +
			"*.psd filter=lfs # Git ignores this line\n*.exr\u00a0filter=lfs\n*.key filter=crypt\n")},
		{"Raw/.gitattributes", []byte("*.tga !filter\n/Big.bin filter=lfs\n")},
	})
	require.NoError(t, err)
	for path, expected := range map[string]bool{
		"Art/Wall.tga": true, "Art/Wall.TGA": false, "a.Wav": true, "a.wav": true, "a.WAV": false, "a.psd": false, "a.exr": false, "a.key": false,
		"Raw/Wall.tga": false, "raw/Wall.tga": true, "Raw/Big.bin": true, "Raw/big.bin": false, "Raw/Sub/Big.bin": false,
	} {
		require.Equal(t, expected, matcher.HasLFSFilter(path), path)
	}
}
