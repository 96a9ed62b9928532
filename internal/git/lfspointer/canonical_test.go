package lfspointer

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEverySpellingOfAPointerHasOneCanonicalFormAndContent(t *testing.T) {
	t.Parallel()
	const content, version = "content", "version https://git-lfs.github.com/spec/v1\n"
	contentID, otherID := fmt.Sprintf("sha256:%x\n", sha256.Sum256([]byte(content))), "sha256:"+strings.Repeat("ab", 32)+"\n"
	plain := version + "oid " + contentID + "size 7\n"
	extended := version + "ext-0-zip " + contentID + "ext-1-crypt " + otherID + "oid " + otherID + "size 9\n"
	for spelling, expected := range map[string]string{
		plain: plain, "\n" + plain + "\n": plain, strings.TrimSpace(plain): plain, strings.ReplaceAll(plain, "\n", "\r\n"): plain,
		strings.Replace(plain, "size 7", "size +07", 1): plain, strings.Replace(plain, "git-lfs", "hawser", 1): plain, extended: extended,
		version + "ext-1-crypt " + otherID + "oid " + otherID + "ext-0-zip " + contentID + "size 9\n": extended,
	} {
		require.Equal(t, expected, string(Canonicalize([]byte(spelling))))
		require.Equal(t, expected == extended, HasExtensions([]byte(spelling)), spelling)
		require.True(t, MatchesContent([]byte(spelling), strings.NewReader(content)), spelling)
		require.False(t, MatchesContent([]byte(spelling), strings.NewReader("other")), spelling)
	}
	require.Equal(t, []byte{}, Canonicalize([]byte(strings.Replace(plain, "size 7", "size 0", 1))))
	require.Nil(t, Canonicalize([]byte(content)))
}
