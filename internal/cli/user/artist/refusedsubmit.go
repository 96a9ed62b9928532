package artist

import (
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
)

// getKeepLocksPath returns the file that names the branch of the last submit, if that had KeepLocks and failed.
func (s *Session) getKeepLocksPath() string {
	return filepath.Join(s.repo.GetGitDirectory(), "causal-keep-locks")
}

// recordSubmitOutcome stores what readRefusedSubmit returns. That only changes advice, so it ignores a failed write.
func (s *Session) recordSubmitOutcome(options SubmitOptions, pushError error) {
	if options.KeepLocks && pushError != nil {
		_ = atomicfile.WriteFile(s.getKeepLocksPath(), []byte(s.repo.Branch), 0o666)
	} else {
		_ = os.Remove(s.getKeepLocksPath())
	}
}

// readRefusedSubmit returns the options with which a merge advises to repeat the submit that needed it.
func (s *Session) readRefusedSubmit() SubmitOptions {
	branch, err := os.ReadFile(s.getKeepLocksPath())
	return SubmitOptions{KeepLocks: err == nil && string(branch) == s.repo.Branch}
}
