package snapshot

import (
	"testing"

	"causal.example/causal/internal/cli/user/gitrepo"
)

func TestSkipSmudgeVariableIsParsedAsGitLFSParsesIt(t *testing.T) {
	for value, expected := range map[string]bool{"1": true, "TRUE": true, "yes": true, "On": true, "t": true, "": false, "0": false, "no": false, "f": false, "2": false} {
		t.Setenv("GIT_LFS_SKIP_SMUDGE", value)
		if actual := IsSmudgeSkipped(&gitrepo.Repository{}); actual != expected {
			t.Errorf("IsSmudgeSkipped with GIT_LFS_SKIP_SMUDGE=%q = %v, expected %v", value, actual, expected)
		}
	}
}
