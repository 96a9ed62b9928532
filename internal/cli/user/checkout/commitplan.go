package checkout

import (
	"context"
	"io/fs"
	"slices"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
)

// Selection is the user's choice among the results of one scan.
type Selection struct {
	// Index was read before the scan.
	Index      *gitindex.Index
	Changes    []snapshot.Change
	IsSelected func(path string) bool
	// States has the metadata of the selected files from before the caller checked their content.
	States snapshot.FileStates
	// Submodules are the selected ones that have another commit checked out than Index has.
	Submodules []trees.File
}

// CommitPlan is a commit whose blobs are stored.
//
// Invariant: CommitChanges commits exactly Files, on the commit and the branch that the plan was made on, or nothing.
// Only the user's hooks can change that commit, and only within the selection.
type CommitPlan struct {
	// Files are all differences of the commit from HEAD.
	Files []trees.File
	// SavedPaths are the files that changed after Selection.States. Files has their new content.
	SavedPaths []string

	index      *gitindex.Index
	isSelected func(path string) bool
	// edits stage the selected files.
	edits []gitindex.Entry
	// states has the metadata with which those files were read.
	states snapshot.FileStates
	// unselected has the entries of HEAD for the staged changes that the commit omits.
	unselected []gitindex.Entry
}

// PlanCommit reads and stores the files of selection, and changes neither the index nor a ref. It returns an *UnmergedError for a
// conflict. It refuses if a file has appeared, vanished or lost its change since the scan, or if the commit would change another path.
func PlanCommit(ctx context.Context, repo *gitrepo.Repository, selection Selection) (CommitPlan, error) {
	plan := CommitPlan{index: selection.Index, isSelected: selection.IsSelected, states: snapshot.FileStates{}}
	unmergedPaths := snapshot.ListChangedPaths(selection.Changes, snapshot.Change.IsUnmerged)
	if err := RefuseUnmergedPaths(ctx, repo, unmergedPaths); err != nil {
		return plan, err
	}
	if err := plan.readFiles(ctx, repo, selection); err != nil {
		return plan, err
	}
	for _, submodule := range selection.Submodules {
		plan.edits = append(plan.edits, snapshot.NewEntry(submodule))
	}
	return plan, plan.listDifferences(repo)
}

// readFiles sets edits and SavedPaths.
func (p *CommitPlan) readFiles(ctx context.Context, repo *gitrepo.Repository, selection Selection) error {
	isDelete := map[string]bool{}
	var paths []string
	for _, change := range selection.Changes {
		// Git lists a nested repository as a directory, and it is never added.
		if change.IsUnstaged && p.isSelected(change.Path) && !strings.HasSuffix(change.Path, "/") {
			paths = append(paths, change.Path)
			isDelete[change.Path] = change.IsUnstagedDelete
		}
	}
	files, err := snapshot.ExamineFiles(ctx, repo, paths, true)
	if err != nil {
		return err
	}
	var unplannedPaths []string
	for _, file := range files {
		if err := requireStageablePath(file.File); err != nil {
			return err
		}
		isSaved := !file.IsAbsent() && !hasSameStat(selection.States[file.Path], file.Info)
		// A stash or a switch gives each file its staged version, so the files that were read earlier are only part of the work.
		isReverted := isSaved && snapshot.GetFile(p.index.Find(file.Path)) == file.File
		if file.IsAbsent() != isDelete[file.Path] || isReverted {
			unplannedPaths = append(unplannedPaths, file.Path)
		}
		if isSaved {
			p.SavedPaths = append(p.SavedPaths, file.Path)
		}
		p.edits = append(p.edits, snapshot.NewEntry(file.File))
		p.states[file.Path] = file.Info
	}
	if len(unplannedPaths) > 0 {
		return refuseConcurrentChange("moved, deleted or restored " + refusal.DescribePaths(unplannedPaths))
	}
	return nil
}

func hasSameStat(earlier, later fs.FileInfo) bool {
	return earlier != nil && gitindex.NewStat(earlier) == gitindex.NewStat(later)
}

// listDifferences sets Files and unselected.
func (p *CommitPlan) listDifferences(repo *gitrepo.Repository) error {
	staged, err := snapshot.DiffIndex(repo, p.index)
	if err != nil {
		return err
	}
	isPlanned := map[string]bool{}
	for _, difference := range staged {
		isPlanned[difference.Staged.Path] = true
	}
	for _, edit := range p.edits {
		isPlanned[edit.Path] = true
	}
	if len(p.edits) > 0 {
		index, err := p.index.Replace(p.edits, repo.Objects.ReadTree)
		if err != nil {
			return err
		}
		if staged, err = snapshot.DiffIndex(repo, index); err != nil {
			return err
		}
	}
	var displacedPaths []string
	for _, difference := range staged {
		switch path := difference.Staged.Path; {
		case difference.Staged.Stage != 0:
			return refuseConcurrentChange("changed the index")
		case !isPlanned[path]:
			displacedPaths = append(displacedPaths, path)
		case difference.Staged.IntentToAdd:
		case p.isSelected(path):
			p.Files = append(p.Files, snapshot.GetFile(difference.Staged))
		default:
			difference.Committed.SkipWorktree = false
			p.unselected = append(p.unselected, difference.Committed)
		}
	}
	if len(displacedPaths) > 0 {
		return advice.Refuse(refusal.CodeLocalEdits,
			"A new file or directory would replace "+refusal.SummarizePaths(displacedPaths)+". Nothing was committed.", reviewRemedy)
	}
	return nil
}

// requireBaseline refuses unless HEAD and the staged changes are those of the plan, and no Git operation has begun.
// The caller holds the lock under which it has read current.
func (p *CommitPlan) requireBaseline(ctx context.Context, repo *gitrepo.Repository, current *gitindex.Index) error {
	if err := requireSameHead(ctx, repo); err != nil {
		return err
	}
	if operation := repo.GetOperationInProgress(); operation != "" {
		return refuseConcurrentChange("started git " + operation)
	}
	if current == p.index {
		return nil
	}
	planned, err := snapshot.DiffIndex(repo, p.index)
	if err != nil {
		return err
	}
	staged, err := snapshot.DiffIndex(repo, current)
	if err != nil {
		return err
	}
	isSame := func(left, right gitindex.Difference) bool { return gitindex.HaveSameVersion(left.Staged, right.Staged) }
	if !slices.EqualFunc(planned, staged, isSame) {
		return refuseConcurrentChange("changed the index")
	}
	return nil
}

// refuseRestoredFiles refuses if Git has checked out one of the files since the plan read it, as a stash does. current, the index
// before the edits, then has the stat data of the new file. The commit would leave the old version on disk as an edit that undoes it.
func (p *CommitPlan) refuseRestoredFiles(repo *gitrepo.Repository, current *gitindex.Index) error {
	var paths []string
	for _, edit := range p.edits {
		entry := current.Find(edit.Path)
		if !entry.Mode.IsBlob() || entry.ID == edit.ID || entry.Stat == p.index.Find(edit.Path).Stat {
			continue
		}
		info, err := repo.GetWorktree().Lstat(edit.Path)
		if err == nil && !hasSameStat(p.states[edit.Path], info) && entry.Stat.Modified.Matches(gitindex.NewStat(info).Modified) {
			paths = append(paths, edit.Path)
		}
	}
	if len(paths) > 0 {
		return refuseConcurrentChange("restored " + refusal.DescribePaths(paths))
	}
	return nil
}

// requireSameHead refuses unless HEAD is still repo.Head on repo.Branch.
func requireSameHead(ctx context.Context, repo *gitrepo.Repository) error {
	head, err := repo.Refs.ReadHead(ctx)
	if err != nil {
		return err
	}
	if head.Branch != repo.Branch || head.Commit != repo.Head {
		return refuseConcurrentChange("moved HEAD")
	}
	return nil
}

var reviewRemedy = advice.NewRemedy("Check your changes, and then submit again", advice.Run("git causal status"))

func refuseConcurrentChange(action string) error {
	return advice.Refuse(refusal.CodeLocalEdits, "Another program "+action+" while this command ran. Nothing was committed.", reviewRemedy)
}
