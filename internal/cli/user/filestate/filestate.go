// Package filestate determines, for each changed or locked file, whether its local edit can land.
package filestate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// Checker compares local files with their chains, or offline with the lock view.
type Checker struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter
}

// NewChecker does no I/O.
func NewChecker(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Checker {
	return &Checker{repo: repo, server: server, store: store, reporter: reporter}
}

// State says how a local file relates to its lock and head.
type State string

// Values of State.
const (
	// StateLocked means that the user holds the lock and has the head.
	StateLocked State = "locked"
	// StateMergeable means that the file takes no locks.
	StateMergeable State = "mergeable"
	// StateNew means that the scope has no such file, so its creation needs no lock.
	StateNew State = "new"
	// StateCarried means that the change only takes over a pushed edit.
	StateCarried State = "carried"
	// StateUnlocked means that the lock is free.
	StateUnlocked State = "unlocked"
	// StateHeld means that another user holds the lock.
	StateHeld State = "held"
	// StateElsewhere means that the user holds the lock in another working copy.
	StateElsewhere State = "elsewhere"
	// StateBehind means that the file is not edited and lacks the head.
	StateBehind State = "behind"
	// StateConflict means that the file is edited and lacks the head, or has an unresolved conflict.
	StateConflict State = "conflict"
)

// FileReport says whether a file is safe to edit and to push.
type FileReport struct {
	Path         string           `json:"path"`
	Change       changeset.Change `json:"change"`
	State        State            `json:"state"`
	IsSafeToEdit bool             `json:"safe_to_edit"`
	IsSafeToPush bool             `json:"safe_to_push"`
	Lock         *api.Lock        `json:"lock,omitempty"`
	// IsDeleted reports that the change removes the file.
	IsDeleted bool `json:"is_deleted,omitempty"`
	// MissingLink is the head, if the working copy lacks it.
	MissingLink *api.Link `json:"missing_link,omitempty"`
	// Problem says why the file is not safe, if State alone does not.
	Problem string `json:"problem,omitempty"`
	// NextCommand makes the file safe. It is empty if only a text editor can.
	NextCommand advice.Script `json:"next_command,omitempty"`
	// NextArguments has the argument list of each command of NextCommand. Only status sets it.
	NextArguments [][]string `json:"next_arguments,omitempty"`

	// TakenLink is the head, if the trunk lacks it and the change brings it to the branch.
	TakenLink *api.Link `json:"-"`
	// retractedLinks are the void links after the head, if the change is an edit of that head.
	retractedLinks []api.Link
	// DiscardsEdit reports a merge that only the option overwrite can push.
	DiscardsEdit bool `json:"-"`
	// NeedsRescue reports a conflict that only a rescue resolves.
	NeedsRescue bool `json:"-"`
	// HasStaleCommit reports that HEAD has the conflicting edit, so a rescue must rewrite the branch.
	HasStaleCommit bool `json:"-"`
}

// IsUnpushableEdit reports an edit that cannot land as it is.
func (f FileReport) IsUnpushableEdit() bool {
	return f.NeedsRescue || (f.State == StateHeld && f.Change != changeset.ChangeNone && !f.IsSafeToPush)
}

// RefuseUnpushableEdit explains why an edit cannot land.
func (f FileReport) RefuseUnpushableEdit() *api.Refusal {
	name := explain.FormatName(f.Path)
	cure := advice.NewRemedy("Save your version and make the branch pushable", advice.Run("git causal rescue", f.Path))
	var result *api.Refusal
	switch {
	case f.Problem != "":
		result = advice.Refuse(refusal.CodeLocalEdits, name+": "+f.Problem, cure)
	case f.State == StateConflict:
		lines := advice.Message{
			"Your " + string(f.Change) + " edit of " + name + " conflicts with a newer edit.",
			explain.DescribeLink(f.MissingLink), cure,
		}
		result = advice.Refuse(refusal.CodeLocalEdits, append(lines, explain.AdviseRetract(f.MissingLink)...))
		result.MissingLink, result.MissingRevision = f.MissingLink, f.MissingLink.Revision
	default:
		cause := "because " + f.Lock.Owner.Name + " holds the lock."
		result = advice.Refuse(api.CodeHeld, "Your "+string(f.Change)+" edit of "+name+" cannot be pushed, "+cause, cure)
	}
	result.Path, result.Lock = f.Path, f.Lock
	return result
}

// AddMoveHalves adds to selected the other ends of its uncommitted moves, and the changed sidecars of all its files
// and directories.
func AddMoveHalves(ctx context.Context, repo *gitrepo.Repository, selected changeset.LocalFiles) error {
	moves, err := snapshot.ListUncommittedMoves(ctx, repo)
	if err != nil {
		return err
	}
	changes, err := snapshot.ListChanges(ctx, repo)
	changed, isCreatedOrDeleted := changeset.LocalFiles{}, map[string]bool{}
	for _, change := range changes {
		changed.Add(change.Path)
		committed, err := repo.Trees.LookUpFile(repo.Head, change.Path)
		if err != nil {
			return err
		}
		isCreatedOrDeleted[change.Path] = committed.IsAbsent() || !repo.IsOnDisk(change.Path)
	}
	for oldCount := 0; oldCount < len(selected); {
		oldCount = len(selected)
		for _, path := range moves.ListConnected(selected.HasPath) {
			selected.Add(path)
		}
		for key, file := range changed {
			switch owner, isSidecar := filekey.GetSidecarOwner(key); {
			case !isSidecar:
			case selected.HasPath(string(owner)):
				selected.Add(file.Path)
			case selected.HasPath(file.Path) && changed.HasPath(string(owner)):
				selected.Add(changed[owner].Path)
			}
		}
	}
	AddDirectorySidecars(selected, isCreatedOrDeleted, MatchEveryPath)
	return err
}

// CheckFiles asks the server about any number of paths. branch is from FindBranch.
func CheckFiles(
	ctx context.Context, server *connection.Connection, reporter notice.Reporter, branch api.Branch, baseRevision string, paths []string,
) (statuses []api.FileStatus, isStale bool, err error) {
	defer reporter.StartSpinner("Checking", len(paths))()
	for batch := range slices.Chunk(paths, api.MaxBatchSize) {
		reply, isBatchStale, err := server.CheckFiles(
			ctx, api.CheckRequest{Branch: branch.Name, BaseRevision: baseRevision, Paths: batch},
		)
		if err != nil {
			return nil, false, err
		}
		statuses, isStale = append(statuses, reply.Files...), isStale || isBatchStale
	}
	return statuses, isStale, nil
}

// CheckChanges returns the server's report on each changed file.
func (c *Checker) CheckChanges(ctx context.Context) ([]FileReport, error) {
	files, err := changeset.ScanChanges(ctx, c.repo)
	if err != nil || len(files) == 0 {
		return nil, err
	}
	branch, err := branches.FindOperationBranch(ctx, c.repo, c.server)
	if err != nil {
		return nil, err
	}
	return c.CheckOnline(ctx, branch, files)
}

// CheckOnline reports files against the server's current state. It fails on a stale reply.
func (c *Checker) CheckOnline(ctx context.Context, branch api.Branch, files changeset.LocalFiles) ([]FileReport, error) {
	statuses, isStale, err := CheckFiles(ctx, c.server, c.reporter, branch, connection.GetBaseRevision(c.repo), files.ListPaths())
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return nil, err
	}
	if branch.Name != c.repo.GetOperationBranch() {
		branch.Tip = ""
		for index := range statuses {
			statuses[index].IsBranchBehind, statuses[index].IsGroupBehind = false, false
		}
	}
	return CheckWith(ctx, c.repo, c.server, files, statuses, func(changed []*CheckedFile) error {
		return c.locateOnline(ctx, branch, changed, files)
	})
}

// CheckStatuses returns one report per status. files are the local changes.
func (c *Checker) CheckStatuses(
	ctx context.Context, scope string, files changeset.LocalFiles, statuses []api.FileStatus,
) ([]FileReport, error) {
	return CheckWith(ctx, c.repo, c.server, files, statuses, func(changed []*CheckedFile) error {
		return c.locateOnline(ctx, api.Branch{Scope: scope}, changed, files)
	})
}

// CheckWith calls place once, to correct the editFacts of the changed unmergeable files.
func CheckWith(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, files changeset.LocalFiles, statuses []api.FileStatus, place func([]*CheckedFile) error,
) ([]FileReport, error) {
	checked := make([]CheckedFile, len(statuses))
	var changed []*CheckedFile
	for index, status := range statuses {
		file := &checked[index]
		file.LocalFile = cmp.Or(files[filekey.FromPath(status.Path)], changeset.LocalFile{Path: status.Path, Change: changeset.ChangeNone})
		file.status = status
		if file.Change != changeset.ChangeNone {
			entries, err := repo.Trees.LookUpVersions(file.Path, repo.BaseRevision, repo.Head)
			if err != nil {
				return nil, err
			}
			file.base, file.committed = entries[0], entries[1]
		}
		// The server answers for a file at that path. Another commit of a submodule needs no lock.
		if status.Lock == nil && isSubmoduleOnDisk(repo, *file) {
			file.status.IsMergeable = true
		}
		file.assumeEdit()
		if file.Change != changeset.ChangeNone && !file.status.IsMergeable {
			changed = append(changed, file)
		}
	}
	if err := place(changed); err != nil {
		return nil, err
	}
	reports := make([]FileReport, len(checked))
	for index, file := range checked {
		reports[index] = decideReport(file, lockset.GetHolder(server, file.status.Lock))
		reports[index].IsDeleted = isDeleted(repo, file)
		reportWindowsName(file, &reports[index])
		if err := reportUnresolved(ctx, repo, file, &reports[index]); err != nil {
			return nil, err
		}
	}
	return reports, nil
}

// isDeleted reports a file that the base revision has and that its local change removes.
func isDeleted(repo *gitrepo.Repository, file CheckedFile) bool {
	if file.Change == changeset.ChangeUncommitted {
		return !file.base.IsAbsent() && !repo.IsOnDisk(file.Path) && !isSubmoduleOnDisk(repo, file)
	}
	return !file.base.IsAbsent() && file.committed.IsAbsent()
}

// reportWindowsName marks a new file whose name the server refuses.
func reportWindowsName(file CheckedFile, report *FileReport) {
	// An uncommitted change of a committed file may be the delete that renames it.
	isCreated := file.base.IsAbsent() && (file.Change == changeset.ChangeUncommitted) == file.committed.IsAbsent()
	if file.Change == changeset.ChangeNone || !isCreated || !report.IsSafeToEdit {
		return
	}
	if name, problem := filekey.FindWindowsProblem(file.Path); problem != "" {
		report.IsSafeToPush = false
		report.Problem = fmt.Sprintf("Rename it, because Windows cannot check it out: %q %s.", name, problem)
	}
}

// reportUnresolved overrides the report of a file that is unmerged in the index or has new conflict markers.
func reportUnresolved(ctx context.Context, repo *gitrepo.Repository, file CheckedFile, report *FileReport) error {
	hasMarkers := file.Change != changeset.ChangeNone && snapshot.HasWorkingMarkers(repo, file.Path)
	if !file.IsUnmerged {
		if !hasMarkers {
			return nil
		}
		// A pushed file may have such lines on purpose.
		if hadMarkers, err := snapshot.HasCommittedMarkers(ctx, repo, file.base); err != nil || hadMarkers {
			return err
		}
	}
	isText := file.status.IsMergeable
	if file.isNew && file.status.Lock == nil {
		isUnmergeable, err := snapshot.FindUnmergeable(ctx, repo, []string{file.Path})
		if err != nil {
			return err
		}
		isText = !isUnmergeable[file.Path]
	}
	report.State, report.IsSafeToEdit, report.IsSafeToPush, report.NeedsRescue = StateConflict, false, false, !isText
	submodule, err := FindSubmoduleConflict(ctx, repo, file.Path)
	if err != nil {
		return err
	}
	switch {
	case submodule != nil:
		report.Problem, report.NextCommand, report.NeedsRescue = submodule.Describe(), submodule.MergeCommand, false
	case !isText:
		report.Problem = "It has an unresolved conflict."
		report.NextCommand = advice.Run("git causal rescue", file.Path)
	case hasMarkers:
		report.Problem, report.NextCommand = "It has conflict markers. Resolve them in a text editor.", nil
	default:
		report.Problem = "Its conflict is not marked as resolved."
		report.NextCommand = advice.Run("git add --").WithPathspecs(file.Path)
	}
	return nil
}
