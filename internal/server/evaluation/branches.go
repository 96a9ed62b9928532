package evaluation

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// ReadBranchRecord returns a pushed branch, or else user's registration of RefName.
func (s *Session) ReadBranchRecord(reader state.Reader, refName, user string) (state.Branch, bool) {
	branch, exists := s.Keys.Branch(refName).Get(reader)
	if exists && branch.Base.IsZero() {
		return branch, true
	}
	if registration, isRegistered := s.Keys.Registration(refName, user).Get(reader); isRegistered {
		return registration, true
	}
	// A registration of state format 3 or older names no user, so only a lock shows whose it is.
	if exists {
		for file := range s.FilterLocks(api.LockFilter{Scope: branch.Scope, Owner: user}, "") {
			if file.Lock.Branch == state.GetBranchName(refName) {
				return branch, true
			}
		}
	}
	return state.Branch{}, false
}

// GetFormerScope returns the scope to which the deleted branch RefName is still bound, or "".
func (s *Session) GetFormerScope(refName string) string {
	former, exists := s.Keys.FormerBranch(refName).Get(s.Reader)
	if !exists {
		return ""
	}
	if scope, _ := s.Keys.Scope(former.Scope).Get(s.Reader); scope.IsArchived {
		return ""
	}
	return former.Scope
}

// ListPrivateRefs returns the private branch of one of the caller's working copies, or of all for "".
func (s *Session) ListPrivateRefs(workingCopy string) []state.Ref {
	return s.ListPrivateRefsOfUser(s.Request.Caller.Name, workingCopy)
}

// ListPrivateRefsOfUser is ListPrivateRefs for any user.
func (s *Session) ListPrivateRefsOfUser(user, workingCopy string) []state.Ref {
	prefix := api.BranchRefPrefix + api.FormatPrivateBranchPrefix(user, workingCopy)
	return slices.Collect(s.Keys.Refs(prefix).Scan(s.View))
}

// IsPrivateTip reports whether commit is the tip of one of the caller's private branches in scope.
func (s *Session) IsPrivateTip(commit oid.ID, scope string) bool {
	return slices.ContainsFunc(s.ListPrivateRefs(""), func(ref state.Ref) bool {
		branch, _ := s.Keys.Branch(ref.Name).Get(s.View)
		return ref.Tip == commit && branch.Scope == scope
	})
}

// FindBranch adds the branch to the read set of a write, since a re-created branch may be in another scope.
func (s *Session) FindBranch(refName string) (state.Branch, error) {
	reader := s.Reader
	if s.Txn != nil {
		reader = s.Txn
	}
	branch, exists := s.ReadBranchRecord(reader, refName, s.Request.Caller.Name)
	if !exists {
		return branch, explain.RefuseUnknownBranch(state.GetBranchName(refName))
	}
	return branch, nil
}
