package repo

import (
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/state"
)

const (
	// DivergedPrefix precedes the refs that keep provisional pushes which could not be replayed.
	DivergedPrefix = "refs/diverged/"
	// replacePrefix would make Git programs see a different history than the server checked.
	replacePrefix = "refs/replace/"
)

func isBranchRef(name string) bool { return strings.HasPrefix(name, state.BranchPrefix) }

func validateRefName(name string) error {
	if err := gitproto.ValidateRefName(name); err != nil {
		return api.Refusef(api.CodeInvalid, "%v", err)
	}
	if branch := state.GetBranchName(name); branch == "HEAD" || strings.HasPrefix(branch, "-") || isBranchRef(branch) {
		return api.Refusef(api.CodeInvalid, "%q is not a valid branch name.", branch)
	}
	for _, prefix := range []string{objectsync.RetiredPrefix, replacePrefix} {
		if strings.HasPrefix(name, prefix) {
			return api.Refusef(api.CodeInvalid, "Refs under %s cannot be pushed.", prefix)
		}
	}
	return nil
}
