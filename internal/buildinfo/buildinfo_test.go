package buildinfo_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/buildinfo"
)

func TestVersionNamesTheNewestReleaseOfTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	heading := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(changelog)
	require.NotNil(t, heading)
	require.Regexp(t, "^"+regexp.QuoteMeta(string(heading[1]))+`(\+[0-9a-f]{8})? go`, buildinfo.FormatVersion())
}
