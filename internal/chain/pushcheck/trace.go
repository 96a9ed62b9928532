package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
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
func (e *Evaluation) traceFile(
	scope chain.Scope, key filekey.Key, queue []chain.Snapshot, judge func(chain.Snapshot) (verdict, error),
) (bool, error) {
	visited := map[oid.ID]bool{}
	for ; len(queue) > 0 && e.tracedCommitCount < maxTracedCommitsPerPush; queue = queue[1:] {
		at := queue[0]
		if visited[at.Commit] {
			continue
		}
		visited[at.Commit] = true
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
func (e *Evaluation) listContributingParents(scope chain.Scope, key filekey.Key, at chain.Snapshot) ([]chain.Snapshot, error) {
	if standing, _, err := e.GetStanding(at.Commit, scope); err != nil || standing == chain.StandingChecked {
		return nil, err
	}
	commit, err := e.History.ReadCommit(at.Commit)
	if err != nil {
		return nil, err
	}
	parents := make([]chain.Snapshot, len(commit.Parents))
	for index, parent := range commit.Parents {
		if parents[index], err = e.ReadSnapshot(parent, key); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(parents, at.HasSameContent) {
		return slices.DeleteFunc(parents, func(parent chain.Snapshot) bool { return !at.HasSameContent(parent) }), nil
	}
	return parents, nil
}
