package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/sets"
)

// importer is an evaluation that turns the violations of each branch into
// forks and clashes instead of a refusal.
type importer struct {
	*Evaluation
	// departures are in the order of the branches.
	departures   []departure
	clashes      []chain.Violation
	clashedFiles sets.Ordered[chain.FileID]
	// overriddenPaths becomes ImportPlan.OverriddenPaths.
	overriddenPaths []string
	// brokenMoves are the moves that a fork has dropped.
	brokenMoves sets.Ordered[*chain.Move]
}

// departure is a branch's edit that was not made on top of the file's head.
type departure struct {
	file chain.FileID
	path string
	// branches has that branch, and any whose stored link it lacks.
	branches []string
	// edit, if it is set and has landed, makes this no fork.
	edit importedEdit
	// tip is the file at the tip of the branch. It is set if edit is.
	tip chain.Snapshot
}

// importPusher is no user's login. The edits of an import are not those of the admin who runs it, so no lock permits them.
const importPusher = "<import>"

// PlanImport accepts all history of push.Updates, and adopts the unlanded edits
// of each file as its chain if they form one line. assignments give scopes to
// new branches that no name pattern matches.
//
// It returns a *Refusal only for invalid attributes or for a cause that
// concerns a branch. One for CauseAmbiguousScope lists every such branch.
func PlanImport(rules chain.Rules, push chain.Push, assignments ...chain.ScopePattern) (*chain.ImportPlan, error) {
	push.IsAdmin, push.Overwrite = true, true
	branches, err := assignImportScopes(rules, push, assignments)
	if err != nil {
		return nil, err
	}
	push.Pusher = importPusher
	run := &importer{Evaluation: NewEvaluation(rules, push)}
	run.IsImport, run.landedEdits, run.hiddenDestinations = true, map[importedEdit]bool{}, map[chain.FileID][]departure{}
	run.hiddenSources = map[chain.FileID][]departure{}
	batches, err := run.groupBranches(branches)
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		if err := run.importBatch(batch); err != nil {
			return nil, err
		}
	}
	forks, err := run.settleForks()
	if err != nil {
		return nil, err
	}
	if err := run.linkImportedSidecars(); err != nil {
		return nil, err
	}
	return &chain.ImportPlan{Plan: *run.buildPlan(), Forks: forks, Clashes: run.clashes, OverriddenPaths: run.overriddenPaths}, nil
}

// groupBranches returns, in the order of evaluation, batches of one trunk or of a scope's other branches. A trunk
// precedes its branches, because it defines link 0. New scopes come last, because they accept their history unchecked.
func (i *importer) groupBranches(branches []chain.BranchPlan) ([][]chain.BranchPlan, error) {
	var names sets.Ordered[string]
	names.Add(chain.DefaultScope)
	trunks, others := map[string][]chain.BranchPlan{}, map[string][]chain.BranchPlan{}
	for _, branch := range branches {
		if names.Add(branch.Scope); branch.IsTrunk {
			trunks[branch.Scope] = []chain.BranchPlan{branch}
		} else {
			others[branch.Scope] = append(others[branch.Scope], branch)
		}
	}
	var trunkBatches, otherBatches, newScopeBatches [][]chain.BranchPlan
	for _, name := range names.Values {
		_, exists, err := i.GetScope(name)
		if err != nil {
			return nil, err
		}
		if exists || name == chain.DefaultScope {
			trunkBatches, otherBatches = append(trunkBatches, trunks[name]), append(otherBatches, others[name])
		} else {
			newScopeBatches = append(newScopeBatches, trunks[name], others[name])
		}
	}
	return slices.Concat(trunkBatches, otherBatches, newScopeBatches), nil
}

func (i *importer) importBatch(batch []chain.BranchPlan) error {
	if len(batch) > 0 && !batch[0].IsTrunk {
		if scope, exists := i.Scopes[batch[0].Scope]; exists {
			if err := i.markLandedCommits(scope, batch); err != nil {
				return err
			}
		}
	}
	for _, branch := range batch {
		if err := i.importBranch(branch); err != nil {
			return err
		}
	}
	return nil
}

func (i *importer) importBranch(branch chain.BranchPlan) error {
	// Each branch gets the search limit that a push of it alone would have.
	i.searchedCommitCount = 0
	if err := i.checkBranch(branch); err != nil {
		return err
	}
	return i.collectViolations()
}

// collectViolations consumes the violations of the branch that was checked last.
func (i *importer) collectViolations() error {
	violations := i.Violations
	i.Violations, i.RefusedFiles = nil, sets.Ordered[chain.FileID]{}
	for _, violation := range violations {
		file := chain.FileID{Scope: violation.Scope, Key: filekey.FromPath(violation.Path)}
		if violation.Cause == chain.CauseKeyClash {
			if i.clashedFiles.Add(file) {
				i.clashes = append(i.clashes, violation)
			}
			continue
		}
		branch, noteDeparture := i.plan.Branches[len(i.plan.Branches)-1], i.noteBranchDeparture
		if branch.IsTrunk {
			noteDeparture = i.noteTrunkDeparture
		}
		if err := noteDeparture(departure{file: file, path: violation.Path, branches: []string{branch.Branch}}, branch); err != nil {
			return err
		}
	}
	return nil
}

// noteBranchDeparture records found, unless the branch ends on the chain or on a version that it has from the trunk.
func (i *importer) noteBranchDeparture(found departure, branch chain.BranchPlan) error {
	tip, err := i.ReadSnapshot(branch.NewTip, found.file.Key)
	if err != nil {
		return err
	}
	fileChain, err := i.GetChain(i.Scopes[found.file.Scope], found.file.Key, tip)
	if err != nil {
		return err
	}
	if position, err := fileChain.GetPosition(tip); err != nil || position != chain.OffChain {
		return err
	}
	found.tip, found.edit.fileContent = tip, fileContent{found.file, tip.GetContent()}
	if found.edit.commit, err = i.findEditCommit(branch.NewTip, found.edit.fileContent); err != nil || found.edit.commit.IsZero() {
		return err
	}
	i.departures = append(i.departures, found)
	return nil
}

// noteTrunkDeparture records found if the trunk's edit, which became a link,
// passed over a lock or an unlanded head.
func (i *importer) noteTrunkDeparture(found departure, trunk chain.BranchPlan) error {
	oldTip, err := i.ReadSnapshot(trunk.OldTip, found.file.Key)
	if err != nil {
		return err
	}
	stored, err := i.OpenChain(i.Scopes[found.file.Scope], found.file.Key)
	if err != nil || stored.IsDormant {
		return err
	}
	isLanded, err := stored.ContainsHead(oldTip)
	if err == nil && !isLanded {
		isLanded, err = i.landsSuccessor(found.file, stored.Record.Head)
	}
	if !isLanded || stored.Holder != "" {
		found.branches = append(found.branches, stored.Record.Head.Branch)
		i.overriddenPaths = append(i.overriddenPaths, found.path)
		i.departures = append(i.departures, found)
	}
	return err
}

// landsSuccessor reports whether the import continues the branch of head, the stored head
// of file, up to a version that the trunk has just linked, as after a squash.
// An absent path identifies no version: a delete and the sources of all moves have the same content.
func (i *importer) landsSuccessor(file chain.FileID, head chain.Link) (bool, error) {
	if head.Move.IsSource() {
		return false, nil // Its successors are at the destination.
	}
	for _, update := range i.Push.Updates {
		if update.Branch != head.Branch || update.NewTip.IsZero() || !i.EditedFiles.Contains(file) {
			continue
		}
		tip, err := i.ReadSnapshot(update.NewTip, file.Key)
		hasTipContent := func(link chain.Link) bool { return link.Content == tip.GetContent() }
		if err != nil || tip.GetContent().IsZero() || !slices.ContainsFunc(i.Chains[file].NewLinks, hasTipContent) {
			return false, err
		}
		return i.History.IsAncestor(head.Revision, update.NewTip)
	}
	return false, nil
}

// findHeadBranch returns the branch of the head of file if the trunk lacks that link, and otherwise the trunk.
func (i *importer) findHeadBranch(file chain.FileID) (string, error) {
	scope := i.Scopes[file.Scope]
	trunk, err := i.ReadSnapshot(scope.TrunkTip, file.Key)
	if err != nil {
		return "", err
	}
	fileChain, err := i.GetChain(scope, file.Key, trunk)
	if err != nil {
		return "", err
	}
	if isLanded, err := fileChain.ContainsHead(trunk); err != nil || isLanded || fileChain.Record.Head.IsBase() {
		return scope.Trunk, err
	}
	return fileChain.Record.Head.Branch, nil
}

// settleForks returns the forked files, and drops their unlanded new links.
func (i *importer) settleForks() ([]chain.Fork, error) {
	editsByScope := map[string][]importedEdit{}
	for _, found := range i.departures {
		if !found.edit.commit.IsZero() {
			editsByScope[found.file.Scope] = append(editsByScope[found.file.Scope], found.edit)
		}
	}
	for scope, edits := range editsByScope {
		if err := i.markLandedEdits(i.Scopes[scope], edits); err != nil {
			return nil, err
		}
	}
	var err error
	if i.departures, err = sets.SelectMatches(i.departures, i.isForkedDeparture); err != nil {
		return nil, err
	}
	i.addSplitMoveDepartures()
	if err := i.addVacatedPathDepartures(); err != nil {
		return nil, err
	}
	var forks []chain.Fork
	indexes := map[chain.FileID]int{}
	// addBrokenMoveDepartures appends to departures.
	for ; len(i.departures) > 0; i.departures = i.departures[1:] {
		found := i.departures[0]
		if _, isListed := indexes[found.file]; !isListed {
			if err := i.addBrokenMoveDepartures(found); err != nil {
				return nil, err
			}
			for _, half := range slices.Concat(i.hiddenDestinations[found.file], i.hiddenSources[found.file]) {
				half.branches = slices.Concat(half.branches, found.branches)
				i.departures = append(i.departures, half)
			}
			branches := i.dropUnlandedLinks(found.file)
			headBranch, err := i.findHeadBranch(found.file)
			if err != nil {
				return nil, err
			}
			if len(branches) == 0 || headBranch != i.Scopes[found.file.Scope].Trunk {
				branches = append(branches, headBranch)
			}
			indexes[found.file] = len(forks)
			forks = append(forks, chain.Fork{Scope: found.file.Scope, Path: found.path, Branches: branches})
		}
		fork := &forks[indexes[found.file]]
		fork.Branches = append(fork.Branches, found.branches...)
	}
	for index, fork := range forks {
		forks[index].Branches = slices.Compact(slices.Sorted(slices.Values(fork.Branches)))
	}
	return forks, nil
}

// isForkedDeparture reports whether found.edit has neither landed nor become a link through a branch that was checked later.
// An absent path identifies no link.
func (i *importer) isForkedDeparture(found departure) (bool, error) {
	if isLanded := i.landedEdits[found.edit]; isLanded || found.edit.content.IsZero() || !i.EditedFiles.Contains(found.file) {
		return !isLanded, nil
	}
	position, err := i.Chains[found.file].GetPosition(found.tip)
	return position == chain.OffChain, err
}

// addBrokenMoveDepartures forks each file that shares a move with an unlanded new link of found.file. A source
// that was adopted alone would be a delete, and a destination would be a second lockable path of the asset.
func (i *importer) addBrokenMoveDepartures(found departure) error {
	if !i.EditedFiles.Contains(found.file) {
		return nil
	}
	fileChain, scope := i.Chains[found.file], i.Scopes[found.file.Scope]
	for _, link := range fileChain.NewLinks {
		move, err := i.ReadMove(fileChain, link)
		if err != nil {
			return err
		}
		if move == nil || link.Branch == scope.Trunk || !i.brokenMoves.Add(move) {
			continue
		}
		for _, member := range move.Members {
			i.departures = append(i.departures, departure{file: chain.FileID{Scope: scope.Name, Key: member.Key}, path: member.Path, branches: found.branches})
		}
	}
	return nil
}

// dropUnlandedLinks keeps only the trunk's new links of file, which precede the
// others. It returns the branches of the new links.
func (i *importer) dropUnlandedLinks(file chain.FileID) (branches []string) {
	trunk := i.Scopes[file.Scope].Trunk
	if !i.EditedFiles.Contains(file) {
		return nil
	}
	fileChain, keptCount := i.Chains[file], 0
	for index, link := range fileChain.NewLinks {
		if link.IsBase() {
			continue
		}
		if branches = append(branches, link.Branch); link.Branch == trunk {
			keptCount, fileChain.Record.Head, fileChain.Record.LinkCount = index+1, link, link.Index+1
		}
	}
	fileChain.NewLinks = fileChain.NewLinks[:keptCount]
	return branches
}
