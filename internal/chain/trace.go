package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// maxTracedCommitsPerPush bounds traceFile. Finding nothing is the safe answer for each caller.
const maxTracedCommitsPerPush = 1_000_000

// verdict is what traceFile does with a commit.
type verdict int

const (
	verdictContinue verdict = iota
	// verdictSkip omits the commit's parents.
	verdictSkip
	verdictFound
)

// traceFile reports whether judge finds a commit in the history of a file, from
// queue up to the first commits that were checked in scope. Like "git log FILE", it
// follows only the side that a merge kept, because the other side was discarded there.
func (e *evaluation) traceFile(
	scope Scope, key filekey.Key, queue []snapshot, judge func(snapshot) (verdict, error),
) (bool, error) {
	visited := map[oid.ID]bool{}
	for ; len(queue) > 0 && e.tracedCommitCount < maxTracedCommitsPerPush; queue = queue[1:] {
		at := queue[0]
		if visited[at.commit] {
			continue
		}
		visited[at.commit] = true
		e.tracedCommitCount++
		result, err := judge(at)
		if err != nil || result == verdictFound {
			return result == verdictFound, err
		}
		if result == verdictSkip {
			continue
		}
		parents, err := e.listContributingParents(scope, key, at)
		if err != nil {
			return false, err
		}
		queue = append(queue, parents...)
	}
	return false, nil
}

// listContributingParents returns the parents that have the content of at, or else
// all of them. It returns none for a commit that was checked in scope.
func (e *evaluation) listContributingParents(scope Scope, key filekey.Key, at snapshot) ([]snapshot, error) {
	if standing, _, err := e.getStanding(at.commit, scope); err != nil || standing == StandingChecked {
		return nil, err
	}
	commit, err := e.History.ReadCommit(at.commit)
	if err != nil {
		return nil, err
	}
	parents := make([]snapshot, len(commit.Parents))
	for index, parent := range commit.Parents {
		if parents[index], err = e.readSnapshot(parent, key); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(parents, at.hasSameContent) {
		return slices.DeleteFunc(parents, func(parent snapshot) bool { return !at.hasSameContent(parent) }), nil
	}
	return parents, nil
}
