package peerset

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/consensus"
)

// Answers has the error, or nil, of each member that has replied to a search for objects.
type Answers map[string]error

// HasAnswered reports whether the member called name has replied without an error.
func (a Answers) HasAnswered(name string) bool {
	err, hasReplied := a[name]
	return hasReplied && err == nil
}

// JoinErrors returns the errors of all members.
func (a Answers) JoinErrors() error { return errors.Join(slices.Collect(maps.Values(a))...) }

// AwaitsReachable reports whether a reachable member other than a cache replica has yet to reply.
func (a Answers) AwaitsReachable(status consensus.Status) bool {
	return slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		_, hasReplied := a[member.Name]
		return member.IsReachable && !hasReplied && member.Role != consensus.RoleCache
	})
}

// ListSilent returns the members that may have objects, and that failed or did not reply. It omits an
// unreachable learner, which may never have started, and a cache replica, on which no object depends.
func (a Answers) ListSilent(status consensus.Status) (names []string) {
	for _, member := range status.Members {
		if !a.HasAnswered(member.Name) && (member.IsReachable || !member.IsLearner) && member.Role != consensus.RoleCache {
			names = append(names, member.Name)
		}
	}
	return names
}

// CoversEveryMajority reports whether each majority that could have acknowledged an object has a voter that
// answered. A learner's answer does not count, because it may have lost its disk since.
func (a Answers) CoversEveryMajority(current Cluster) bool {
	activeCount, answerCount := 0, 0
	for _, member := range current.Members {
		if current.Voters[member.Name] && !member.IsLearner {
			if activeCount++; a.HasAnswered(member.Name) {
				answerCount++
			}
		}
	}
	return answerCount == activeCount || len(current.Voters)-answerCount < current.GetMajoritySize()
}

// SilentHolderError reports an object that only members that did not answer can have. It matches ErrUnavailable.
type SilentHolderError struct {
	// object is the kind and id, as in "LFS object 1f2e".
	Object      string
	SilentNames []string
}

func (e *SilentHolderError) Error() string {
	return fmt.Sprintf("%v: %s can only be at replica %s, which did not answer", ErrUnavailable, e.Object, strings.Join(e.SilentNames, " or "))
}

func (e *SilentHolderError) Unwrap() error { return ErrUnavailable }
