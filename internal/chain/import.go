package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// importer is an evaluation that turns the violations of each branch into
// forks and clashes instead of a refusal.
type importer struct {
	*evaluation
	// departures are in the order of the branches.
	departures   []departure
	clashes      []Violation
	clashedFiles orderedSet[FileID]
	// overriddenPaths becomes ImportPlan.OverriddenPaths.
	overriddenPaths []string
	// brokenMoves are the moves that have lost a link to a fork.
	brokenMoves orderedSet[scopedMove]
}

type scopedMove struct {
	scope string
	move  *Move
}

// departure is a branch's edit that was not made on top of the file's head.
type departure struct {
	file FileID
	path string
	// branches has that branch, and any whose stored link it lacks.
	branches []string
	// content, unless it is oid.Zero, makes this no fork if the trunk ever had it.
	content oid.ID
}

// fileContent is one version of a file.
type fileContent struct {
	file    FileID
	content oid.ID
}

// PlanImport accepts all history of push.Updates, and adopts the unlanded edits
// of each file as its chain if they form one line. Trunks go first, because
// they define link 0. A branch whose fork point is in several scopes other than
// DefaultScope joins the first by name.
//
// It returns a *Refusal only for invalid attributes or for a cause that
// concerns a branch.
func (r Rules) PlanImport(push Push) (*ImportPlan, error) {
	push.IsAdmin, push.Overwrite = true, true
	run := &importer{evaluation: newEvaluation(r, push)}
	run.isImport = true
	branches, err := run.startPush()
	if err != nil {
		return nil, err
	}
	if err := run.collectViolations(); err != nil {
		return nil, err
	}
	var ordinary []BranchPlan
	for _, branch := range branches {
		group := ordinaryGroup
		if branch.Scope != "" {
			if group, err = run.assignGroup(&branch); err != nil {
				return nil, err
			}
		}
		if group == ordinaryGroup {
			ordinary = append(ordinary, branch)
		} else if err := run.importBranch(branch); err != nil {
			return nil, err
		}
	}
	for _, branch := range ordinary {
		if err := run.importBranch(branch); err != nil {
			return nil, err
		}
	}
	forks, err := run.settleForks()
	if err != nil {
		return nil, err
	}
	return &ImportPlan{Plan: *run.buildPlan(), Forks: forks, Clashes: run.clashes, OverriddenPaths: run.overriddenPaths}, nil
}

func (i *importer) importBranch(branch BranchPlan) error {
	if _, err := i.assignGroup(&branch); err != nil {
		return err
	}
	// Each branch gets the search limit that a push of it alone would have.
	i.searchedCommitCount = 0
	if err := i.checkBranch(branch); err != nil {
		return err
	}
	return i.collectViolations()
}

// collectViolations consumes the violations of the branch that was checked last.
func (i *importer) collectViolations() error {
	violations := i.violations
	i.violations, i.refusedFiles = nil, orderedSet[FileID]{}
	for _, violation := range violations {
		file := FileID{violation.Scope, filekey.FromPath(violation.Path)}
		if violation.Cause == CauseKeyClash {
			if i.clashedFiles.add(file) {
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

// noteBranchDeparture records found, unless the branch ends on the chain.
func (i *importer) noteBranchDeparture(found departure, branch BranchPlan) error {
	tip, err := i.readSnapshot(branch.NewTip, found.file.Key)
	if err != nil {
		return err
	}
	chain, err := i.getChain(i.scopes[found.file.Scope], found.file.Key, tip)
	if err != nil {
		return err
	}
	if position, err := chain.getPosition(tip); err != nil || position != OffChain {
		return err
	}
	found.content = tip.getContent()
	i.departures = append(i.departures, found)
	return nil
}

// noteTrunkDeparture records found if the trunk's edit, which became a link,
// passed over another user's lock or an unlanded head.
func (i *importer) noteTrunkDeparture(found departure, trunk BranchPlan) error {
	oldTip, err := i.readSnapshot(trunk.OldTip, found.file.Key)
	if err != nil {
		return err
	}
	stored, err := i.openChain(i.scopes[found.file.Scope], found.file.Key)
	if err != nil || stored.isDormant {
		return err
	}
	isLanded, err := stored.containsHead(oldTip)
	if holder := stored.record.Holder; !isLanded || holder != "" && holder != i.push.Pusher {
		found.branches = append(found.branches, stored.record.Head.Branch)
		i.overriddenPaths = append(i.overriddenPaths, found.path)
		i.departures = append(i.departures, found)
	}
	return err
}

// settleForks returns the forked files, and drops their unlanded new links.
func (i *importer) settleForks() ([]Fork, error) {
	unlanded, err := i.findUnlandedContents()
	if err != nil {
		return nil, err
	}
	var forks []Fork
	indexes := map[FileID]int{}
	for _, found := range i.departures {
		if !found.content.IsZero() && !unlanded[fileContent{found.file, found.content}] {
			continue
		}
		if _, isListed := indexes[found.file]; !isListed {
			if err := i.noteBrokenMoves(found.file); err != nil {
				return nil, err
			}
			indexes[found.file] = len(forks)
			forks = append(forks, Fork{Scope: found.file.Scope, Path: found.path, Branches: i.dropUnlandedLinks(found.file)})
		}
		fork := &forks[indexes[found.file]]
		fork.Branches = append(fork.Branches, found.branches...)
	}
	for index, fork := range forks {
		forks[index].Branches = slices.Compact(slices.Sorted(slices.Values(fork.Branches)))
	}
	for _, broken := range i.brokenMoves.values {
		i.storeMove(broken.scope, slices.DeleteFunc(broken.move.Members, func(member MoveMember) bool {
			chain := i.chains[FileID{broken.scope, member.Key}]
			return member.Index >= chain.storedLinkCount+len(chain.newLinks)
		}))
	}
	return forks, nil
}

// noteBrokenMoves reads the moves of the new links of file, while their rings are whole.
func (i *importer) noteBrokenMoves(file FileID) error {
	if !i.editedFiles.contains(file) {
		return nil
	}
	for _, link := range i.chains[file].newLinks {
		move, err := i.readMove(i.chains[file], link)
		if err != nil {
			return err
		}
		if move != nil {
			i.brokenMoves.add(scopedMove{file.Scope, move})
		}
	}
	return nil
}

// findUnlandedContents returns the contents of the departures that their trunk
// never had. It reads each trunk's history at most once, whatever their number.
func (i *importer) findUnlandedContents() (map[fileContent]bool, error) {
	unlanded, remainingCounts := map[fileContent]bool{}, map[string]int{}
	for _, found := range i.departures {
		if version := (fileContent{found.file, found.content}); !found.content.IsZero() && !unlanded[version] {
			unlanded[version] = true
			remainingCounts[found.file.Scope]++
		}
	}
	for scope, remainingCount := range remainingCounts {
		commits, err := i.listCommits(i.scopes[scope].TrunkTip, func(oid.ID) (bool, error) { return false, nil })
		for index := len(commits) - 1; err == nil && index >= 0 && remainingCount > 0; index-- {
			err = i.diffFirstParent(commits[index], func(change Change) error {
				if version := (fileContent{FileID{scope, filekey.FromPath(change.Path)}, change.NewBlob}); unlanded[version] {
					delete(unlanded, version)
					remainingCount--
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return unlanded, nil
}

func (i *importer) diffFirstParent(id oid.ID, visit func(Change) error) error {
	commit, err := i.History.ReadCommit(id)
	if err != nil {
		return err
	}
	return i.History.Diff(cmp.Or(commit.Parents...), id, visit)
}

// dropUnlandedLinks keeps only the trunk's new links of file, which precede the
// others. It returns the branches of the new links, or the trunk if there are none.
func (i *importer) dropUnlandedLinks(file FileID) (branches []string) {
	trunk := i.scopes[file.Scope].Trunk
	if !i.editedFiles.contains(file) {
		return []string{trunk}
	}
	chain, keptCount := i.chains[file], 0
	for index, link := range chain.newLinks {
		if link.IsBase() {
			continue
		}
		if branches = append(branches, link.Branch); link.Branch == trunk {
			keptCount, chain.record.Head, chain.record.LinkCount = index+1, link, link.Index+1
		}
	}
	chain.newLinks = chain.newLinks[:keptCount]
	return branches
}
