// Package refname classifies and validates the names of refs.
package refname

import (
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/storage/state"
)

// DefaultBranch is the full ref name of chain.DefaultBranch.
const DefaultBranch = state.BranchPrefix + chain.DefaultBranch

// PrivatePrefix precedes the names of the branches that hold private carries.
const PrivatePrefix = api.BranchRefPrefix + api.PrivateBranchPrefix

// IsPrivate reports whether refName starts with PrivatePrefix.
func IsPrivate(refName string) bool { return strings.HasPrefix(refName, PrivatePrefix) }

const (
	// TagPrefix precedes a tag's name in its ref name.
	TagPrefix = "refs/tags/"
	// RemoteTrackingPrefix precedes the remote and the branch in the name of a remote-tracking ref.
	RemoteTrackingPrefix = "refs/remotes/"
)

// IsBranchCreation reports whether command expects its branch to be absent.
func IsBranchCreation(command gitproto.Command) bool {
	return command.Old.IsZero() && IsBranch(command.Ref)
}

const (
	// DivergedPrefix precedes the refs that keep provisional pushes which could not be replayed.
	DivergedPrefix = "refs/diverged/"
	// replacePrefix would make Git programs see a different history than the server checked.
	replacePrefix = "refs/replace/"
)

// IsBranch reports whether name is the full ref name of a branch.
func IsBranch(name string) bool { return strings.HasPrefix(name, state.BranchPrefix) }

// Validate refuses a name that Git rejects, or that no push may write.
func Validate(name string) error {
	if err := gitproto.ValidateRefName(name); err != nil {
		return api.Refusef(api.CodeInvalid, "%v", err)
	}
	if branch := state.GetBranchName(name); branch == "HEAD" || strings.HasPrefix(branch, "-") || IsBranch(branch) {
		return api.Refusef(api.CodeInvalid, "%q is not a valid branch name.", branch)
	}
	for _, prefix := range []string{gitsync.RetiredPrefix, replacePrefix} {
		if strings.HasPrefix(name, prefix) {
			return api.Refusef(api.CodeInvalid, "Refs under %s cannot be pushed.", prefix)
		}
	}
	return nil
}

// ReplayedPrefix precedes the refs that keep the original commits of a provisional
// push whose changes are on its branch as other commits.
const ReplayedPrefix = "refs/replayed/"

// BranchID identifies a branch of any repository by its full ref name.
type BranchID struct{ Repository, RefName string }

// GetTarget returns the ref that command moves, which for a submit is a branch.
func GetTarget(command gitproto.Command) string {
	if branch, isSubmit := strings.CutPrefix(command.Ref, api.SubmitRefPrefix); isSubmit {
		return GetBranchRef(branch)
	}
	return command.Ref
}

// GetBranchRef accepts a branch name or its full ref name. A client that sends
// neither is taken to be on the default branch.
func GetBranchRef(name string) string {
	if name == "" {
		return DefaultBranch
	}
	return state.BranchPrefix + state.GetBranchName(name)
}
