package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// evaluation is the state of one push or import: the Ledger overlaid with the
// effects of the branches and commits that were checked so far.
type evaluation struct {
	Rules
	push Push
	// isImport lets the pusher edit any file that nobody else holds.
	isImport bool
	// landedEdits has, in an import, whether the trunk has had an edit. One that it has had cannot become a link.
	landedEdits map[importedEdit]bool
	// hiddenDestinations has, in an import, where each file went that is linked as a delete although another commit shows its move.
	hiddenDestinations map[FileID][]departure
	// hiddenSources is its inverse.
	hiddenSources map[FileID][]departure
	// squashedEdits has, in an import, the edits that a landed edit was made on top of. They cannot become links either.
	squashedEdits orderedSet[importedEdit]
	// splitMoves has, in an import, the moves whose destination became a link although their source was refused.
	splitMoves []splitMove
	plan       Plan

	// scopes caches the scopes that were read, created or moved.
	scopes map[string]Scope
	// sortedScopes is nil until listScopes has read all scopes.
	sortedScopes []Scope
	// scopesByTrunk is nil until findScopeOfTrunk has run.
	scopesByTrunk map[string]string
	// standings has the Memberships of the branches that were checked so far.
	standings  map[scopedCommit]Standing
	newCommits orderedSet[oid.ID]
	// incomingStandings has the commits that the branch under check brings into its scope.
	incomingStandings map[oid.ID]Standing
	// origins caches findOrigin while one branch is checked.
	origins map[oid.ID]origin
	// mergeBases caches findMergeBases.
	mergeBases map[[2]oid.ID][]oid.ID
	// ancestries caches hasRevision.
	ancestries map[[2]oid.ID]bool
	// landingCandidates has the files for which the trunk under check may gain an unchosen link.
	landingCandidates orderedSet[filekey.Key]

	// chains holds only the files with new links or anchors.
	chains      map[FileID]*fileChain
	editedFiles orderedSet[FileID]
	reusedKeys  map[scopedCommit][]filekey.Key
	// moves caches readMove.
	moves       map[scopedLink]*Move
	readSet     orderedSet[FileID]
	pushedFiles orderedSet[FileID]
	// searchedCommitCount counts against maxSearchedCommitsPerPush.
	searchedCommitCount int
	// tracedCommitCount counts against maxTracedCommitsPerPush.
	tracedCommitCount int
	// retainedBytes counts against maxEvaluationBytes.
	retainedBytes int

	// newWindowsProblems holds the paths that this push introduced and Windows cannot check out.
	newWindowsProblems orderedSet[string]

	violations   []Violation
	refusedFiles orderedSet[FileID]
}

func newEvaluation(rules Rules, push Push) *evaluation {
	return &evaluation{
		Rules:      rules,
		push:       push,
		scopes:     map[string]Scope{},
		standings:  map[scopedCommit]Standing{},
		origins:    map[oid.ID]origin{},
		mergeBases: map[[2]oid.ID][]oid.ID{},
		ancestries: map[[2]oid.ID]bool{},
		chains:     map[FileID]*fileChain{},
		moves:      map[scopedLink]*Move{},
		reusedKeys: map[scopedCommit][]filekey.Key{},
	}
}

// getChain returns the chain of key with the links and anchors added so far.
func (e *evaluation) getChain(scope Scope, key filekey.Key, known ...snapshot) (*fileChain, error) {
	if chain := e.chains[FileID{scope.Name, key}]; chain != nil {
		return chain, nil
	}
	return e.openChain(scope, key, known...)
}

// getScopedChain is getChain for a scope that is known by name.
func (e *evaluation) getScopedChain(scopeName string, key filekey.Key) (*fileChain, error) {
	scope, _, err := e.getScope(scopeName)
	if err != nil {
		return nil, err
	}
	return e.getChain(scope, key)
}

func (e *evaluation) readLink(scope string, id LinkID) (*fileChain, Link, error) {
	chain, err := e.getScopedChain(scope, id.Key)
	if err != nil {
		return nil, Link{}, err
	}
	link, err := chain.getLink(id.Index)
	return chain, link, err
}

// addViolation records the first violation of each file.
func (e *evaluation) addViolation(branch *BranchPlan, key filekey.Key, violation Violation) {
	if e.refusedFiles.add(FileID{branch.Scope, key}) {
		violation.Branch, violation.Scope = branch.Branch, branch.Scope
		e.violations = append(e.violations, violation)
	}
}

// buildPlan returns the writes of the branches that were checked.
func (e *evaluation) buildPlan() *Plan {
	plan := e.plan
	plan.NewCommits = e.newCommits.values
	plan.ReadSet, plan.PushedFiles = e.readSet.values, e.pushedFiles.values
	plan.Files = make([]FileUpdate, 0, len(e.editedFiles.values))
	for _, file := range e.editedFiles.values {
		if chain := e.chains[file]; len(chain.newLinks) > 0 {
			plan.Files = append(plan.Files, FileUpdate{file, chain.record, chain.newLinks})
		}
	}
	plan.Anchors = slices.DeleteFunc(plan.Anchors, func(anchor Anchor) bool {
		chain := e.chains[anchor.File]
		return anchor.LinkIndex >= chain.storedLinkCount+len(chain.newLinks)
	})
	return &plan
}

// orderedSet is a set that keeps insertion order. The zero value is empty.
type orderedSet[T comparable] struct {
	values  []T
	members map[T]struct{}
}

// add inserts value and reports whether it is new.
func (s *orderedSet[T]) add(value T) bool {
	if s.contains(value) {
		return false
	}
	if s.members == nil {
		s.members = map[T]struct{}{}
	}
	s.members[value] = struct{}{}
	s.values = append(s.values, value)
	return true
}

func (s *orderedSet[T]) contains(value T) bool {
	_, isMember := s.members[value]
	return isMember
}
