package explain

import "causal.example/causal/internal/advice"

// BuildRestoreCommand returns the command that puts back the versions that revision has of paths.
func BuildRestoreCommand(revision string, paths ...string) advice.Script {
	return advice.Run("git causal restore", revision).With("", paths...)
}
