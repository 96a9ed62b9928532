package submission

import (
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/gitrepo"
)

// getKeepLocksPath returns the file that names the branch of the last submit, if that had KeepLocks and failed.
func getKeepLocksPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.GitDirectory, "causal-keep-locks")
}

// RecordSubmitOutcome stores what ReadRefusedSubmit returns. That only changes advice, so it ignores a failed write.
func RecordSubmitOutcome(repo *gitrepo.Repository, options commandline.SubmitOptions, pushError error) {
	if options.KeepLocks && pushError != nil {
		_ = atomicfile.WriteFile(getKeepLocksPath(repo), []byte(repo.Branch), 0o666)
	} else {
		_ = os.Remove(getKeepLocksPath(repo))
	}
}

// ReadRefusedSubmit returns the options with which a merge advises to repeat the submit that needed it.
func ReadRefusedSubmit(repo *gitrepo.Repository) commandline.SubmitOptions {
	branch, err := os.ReadFile(getKeepLocksPath(repo))
	return commandline.SubmitOptions{KeepLocks: err == nil && string(branch) == repo.Branch}
}
