package repo

import (
	"path"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/gitproto"
	"causal.example/causal/internal/objectsync"
	"causal.example/causal/internal/state"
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

// checkRefClash refuses a new ref that is a directory of another ref, or below
// one. The push's own refs are already written to the session.
func (s *session) checkRefClash(name string) error {
	for directory := path.Dir(name); strings.Count(directory, "/") >= 2; directory = path.Dir(directory) {
		if _, exists := s.keys.Ref(directory).Get(s.txn); exists {
			return refuseRefClash(name, directory)
		}
		s.keys.RefDirectory(directory).Put(s.txn, state.Marker{})
	}
	s.keys.RefDirectory(name).Require(s.txn)
	for below := range s.keys.Refs(name + "/").Scan(s.view) {
		if _, exists := s.keys.Ref(below.Name).Get(s.reader); exists {
			return refuseRefClash(name, below.Name)
		}
	}
	return nil
}

func refuseRefClash(name, other string) error {
	return api.Refusef(api.CodeConflict, "Ref %s cannot be created because %s exists.", name, other)
}
