package objectsync

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/consensus"
)

// answerSet has the error, or nil, of each member that has replied to a search for objects.
type answerSet map[string]error

func (a answerSet) hasAnswered(name string) bool {
	err, hasReplied := a[name]
	return hasReplied && err == nil
}

func (a answerSet) joinErrors() error { return errors.Join(slices.Collect(maps.Values(a))...) }

// awaitsReachable reports whether a reachable member has yet to reply.
func (a answerSet) awaitsReachable(status consensus.Status) bool {
	return slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		_, hasReplied := a[member.Name]
		return member.IsReachable && !hasReplied
	})
}

// listSilent returns the members that may have objects, and that failed or did not reply. It omits an
// unreachable learner, which may never have started.
func (a answerSet) listSilent(status consensus.Status) (names []string) {
	for _, member := range status.Members {
		if !a.hasAnswered(member.Name) && (member.IsReachable || !member.IsLearner) {
			names = append(names, member.Name)
		}
	}
	return names
}

// coversEveryMajority reports whether each majority that could have acknowledged an object has a voter that
// answered. A learner's answer does not count, because it may have lost its disk since.
func (a answerSet) coversEveryMajority(current cluster) bool {
	activeCount, answerCount := 0, 0
	for _, member := range current.Members {
		if current.voters[member.Name] && !member.IsLearner {
			if activeCount++; a.hasAnswered(member.Name) {
				answerCount++
			}
		}
	}
	return answerCount == activeCount || len(current.voters)-answerCount < current.getMajoritySize()
}

// silentHolderError reports an object that only members that did not answer can have. It matches ErrUnavailable.
type silentHolderError struct {
	// object is the kind and id, as in "LFS object 1f2e".
	object      string
	silentNames []string
}

func (e *silentHolderError) Error() string {
	return fmt.Sprintf("%v: %s can only be at replica %s, which did not answer", ErrUnavailable, e.object, strings.Join(e.silentNames, " or "))
}

func (e *silentHolderError) Unwrap() error { return ErrUnavailable }
