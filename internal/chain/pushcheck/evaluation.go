package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// Evaluation is the state of one push or import: the effects and the violations
// of the branches and commits that were checked so far.
type Evaluation struct {
	*overlay.Overlay
	chain.ViolationSet
	Push chain.Push
	// IsImport lets the pusher edit any file that nobody else holds.
	IsImport bool
	// landedEdits has, in an import, whether the trunk has had an edit. One that it has had cannot become a link.
	landedEdits map[importedEdit]bool
	// hiddenDestinations has, in an import, where each file went that is linked as a delete although another commit shows its move.
	hiddenDestinations map[chain.FileID][]departure
	// hiddenSources is its inverse.
	hiddenSources map[chain.FileID][]departure
	// squashedEdits has, in an import, the edits that a landed edit was made on top of. They cannot become links either.
	squashedEdits sets.Ordered[importedEdit]
	// splitMoves has, in an import, the moves whose destination became a link although their source was refused.
	splitMoves []splitMove
	plan       chain.Plan

	// ancestries caches hasRevision.
	ancestries map[[2]oid.ID]bool
	// LandingCandidates has the files for which the trunk under check may gain an unchosen link.
	LandingCandidates sets.Ordered[filekey.Key]

	EditedFiles sets.Ordered[chain.FileID]
	readSet     sets.Ordered[chain.FileID]
	pushedFiles sets.Ordered[chain.FileID]
	// searchedCommitCount counts against maxSearchedCommitsPerPush.
	searchedCommitCount int
	// tracedCommitCount counts against maxTracedCommitsPerPush.
	tracedCommitCount int
	// retainedBytes counts against maxEvaluationBytes.
	retainedBytes int

	// newWindowsProblems holds the paths that this push introduced and Windows cannot check out.
	newWindowsProblems sets.Ordered[string]
}

// NewEvaluation returns an Evaluation that has checked no branch of push.
func NewEvaluation(rules chain.Rules, push chain.Push) *Evaluation {
	return &Evaluation{Overlay: overlay.New(rules), Push: push, ancestries: map[[2]oid.ID]bool{}}
}

// buildPlan returns the writes of the branches that were checked.
func (e *Evaluation) buildPlan() *chain.Plan {
	plan := e.plan
	plan.NewCommits = e.NewCommits.Values
	plan.ReadSet, plan.PushedFiles = e.readSet.Values, e.pushedFiles.Values
	plan.Files = make([]chain.FileUpdate, 0, len(e.EditedFiles.Values))
	for _, file := range e.EditedFiles.Values {
		if fileChain := e.Chains[file]; len(fileChain.NewLinks) > 0 {
			plan.Files = append(plan.Files, chain.FileUpdate{File: file, Record: fileChain.Record, Links: fileChain.NewLinks})
		}
	}
	plan.Anchors = slices.DeleteFunc(plan.Anchors, func(anchor chain.Anchor) bool {
		fileChain := e.Chains[anchor.File]
		return anchor.LinkIndex >= fileChain.StoredLinkCount+len(fileChain.NewLinks)
	})
	return &plan
}
