package evaluation

import (
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

const (
	// bytesPerChangedFile is the peak heap that the check and the command of a push take for each file.
	bytesPerChangedFile = 6 << 10
	// longDiffLength is the number of changes after which the rest of a diff is counted before it is visited.
	longDiffLength = 64
)

// diffWithinBudget is DiffCommits for a visitor that keeps something of each change. The size of a pack
// says nothing about that: a few trees that name each other add 200,000 files in 20 KB.
//
// A long diff is counted first, which keeps nothing, so that the request waits for all of its memory at once
// and does not occupy a smaller class meanwhile.
func (h *History) diffWithinBudget(oldCommit, newCommit oid.ID, visit func(gitstore.Change) error) error {
	if !budget.HasAccount(h.Context) {
		return h.Git.DiffCommits(h.Context, oldCommit, newCommit, visit)
	}
	visitedCount := 0
	err := h.Git.DiffCommits(h.Context, oldCommit, newCommit, func(change gitstore.Change) error {
		visitedCount++
		if visitedCount == longDiffLength {
			if err := h.reserveForDiff(oldCommit, newCommit); err != nil {
				return err
			}
		}
		return visit(change)
	})
	if err != nil {
		return err
	}
	h.changedFileCount += int64(visitedCount)
	return budget.Reserve(h.Context, h.changedFileCount*bytesPerChangedFile)
}

func (h *History) reserveForDiff(oldCommit, newCommit oid.ID) error {
	fileCount := h.changedFileCount
	err := h.Git.DiffCommits(h.Context, oldCommit, newCommit, func(gitstore.Change) error {
		fileCount++
		return nil
	})
	if err != nil {
		return err
	}
	return budget.Reserve(h.Context, fileCount*bytesPerChangedFile)
}
