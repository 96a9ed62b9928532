package clonesetup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitcli"
)

func TestSetupReplacesOnlyTheSettingsThatItDependsOn(t *testing.T) {
	for _, test := range []struct {
		key, currentValue string
		expected          []string
	}{
		{"user.name", "", []string{"alice"}},
		{"user.name", "Alice Berg", nil},
		{"man.viewer", "", []string{"causal"}},
		{"man.viewer", "konqueror", nil},
		{"core.longpaths", "", []string{"true"}},
		{"core.longpaths", "false", nil},
		{"protocol.version", "", nil},
		{"protocol.version", "0", []string{"2"}},
		{"lfs.locksverify", "true", []string{"false"}},
		{"merge.lfs.driver", "", []string{"/100%%/git-causal merge-driver -- %A %B %P %O"}},
	} {
		values := planSettings(gitcli.Config{{Key: test.key, Value: test.currentValue}}, "/100%/git-causal", "origin", "alice", nil)
		require.Equal(t, test.expected, values[test.key], test)
	}
}
