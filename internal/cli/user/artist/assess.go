package artist

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// Change is how a file differs from the base revision.
type Change string

// Values of Change.
const (
	ChangeNone        Change = "none"
	ChangeUncommitted Change = "uncommitted"
	ChangeUnpushed    Change = "unpushed"
)

// State is the standing of a local file in its scope.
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
	Path         string    `json:"path"`
	Change       Change    `json:"change"`
	State        State     `json:"state"`
	IsSafeToEdit bool      `json:"safe_to_edit"`
	IsSafeToPush bool      `json:"safe_to_push"`
	Lock         *api.Lock `json:"lock,omitempty"`
	// IsDeleted reports that the change removes the file.
	IsDeleted bool `json:"is_deleted,omitempty"`
	// MissingLink is the head, if the working copy lacks it.
	MissingLink *api.Link `json:"missing_link,omitempty"`
	// Problem says why the file is not safe, if State alone does not.
	Problem string `json:"problem,omitempty"`
	// NextCommand makes the file safe. It is empty if only a text editor can.
	NextCommand string `json:"next_command,omitempty"`

	// takenLink is the head, if the trunk lacks it and the change brings it to the branch.
	takenLink *api.Link
	// retractedLinks are the void links after the head, if the change is an edit of that head.
	retractedLinks []api.Link
	// discardsEdit reports a merge that only the option overwrite can push.
	discardsEdit bool
	// needsRescue reports a conflict that only a rescue resolves.
	needsRescue bool
	// hasStaleCommit reports that HEAD has the conflicting edit, so a rescue must rewrite the branch.
	hasStaleCommit bool
}

// isUnpushableEdit reports an edit that cannot land as it is.
func (f FileReport) isUnpushableEdit() bool {
	return f.needsRescue || (f.State == StateHeld && f.Change != ChangeNone && !f.IsSafeToPush)
}

// refuseUnpushableEdit explains why an edit cannot land.
func (f FileReport) refuseUnpushableEdit() *api.Refusal {
	name := explain.FormatName(f.Path)
	cure := "Save your version and make the branch pushable:  git causal rescue " + explain.QuotePaths(f.Path)
	var refusal *api.Refusal
	switch {
	case f.Problem != "":
		refusal = refuse(CodeLocalEdits, name+": "+f.Problem, cure)
	case f.State == StateConflict:
		lines := []string{
			"Your " + string(f.Change) + " edit of " + name + " conflicts with a newer edit.",
			explain.DescribeLink(f.MissingLink), cure,
		}
		refusal = refuse(CodeLocalEdits, append(lines, explain.AdviseRetract(f.MissingLink)...)...)
		refusal.MissingLink, refusal.MissingRevision = f.MissingLink, f.MissingLink.Revision
	default:
		cause := "because " + f.Lock.Owner.Name + " holds the lock."
		refusal = refuse(api.CodeHeld, "Your "+string(f.Change)+" edit of "+name+" cannot be pushed, "+cause, cure)
	}
	refusal.Path, refusal.Lock = f.Path, f.Lock
	return refusal
}

// localFile is a path with its local change.
type localFile struct {
	path   string
	change Change
	// isMissing reports a tracked file that is not on disk, with nothing staged.
	isMissing, isUnmerged bool
}

type localFiles map[filekey.Key]localFile

// add includes an unchanged path.
func (l localFiles) add(path string) {
	if key := filekey.FromPath(path); l[key].path == "" {
		l[key] = localFile{path: path, change: ChangeNone}
	}
}

func (l localFiles) addUncommitted(ctx context.Context, repo *gitrepo.Repository) error {
	changes, err := snapshot.ListChanges(ctx, repo)
	for _, change := range changes {
		l[filekey.FromPath(change.Path)] = localFile{
			change.Path,
			ChangeUncommitted,
			change.IsMissing,
			change.IsUnmerged(),
		}
	}
	return err
}

func (l localFiles) hasPath(path string) bool { return l[filekey.FromPath(path)].path != "" }

func (l localFiles) getChange(path string) Change {
	return cmp.Or(l[filekey.FromPath(path)].change, ChangeNone)
}

func (l localFiles) listPaths() []string {
	paths := make([]string, 0, len(l))
	for _, key := range slices.Sorted(maps.Keys(l)) {
		paths = append(paths, l[key].path)
	}
	return paths
}

// addMoveHalves adds to selected the other ends of its uncommitted moves, and the changed sidecars of all its files
// and directories.
func (s *Session) addMoveHalves(ctx context.Context, selected localFiles) error {
	moves, err := snapshot.ListUncommittedMoves(ctx, s.repo)
	if err != nil {
		return err
	}
	changes, err := snapshot.ListChanges(ctx, s.repo)
	changed, isCreatedOrDeleted := localFiles{}, map[string]bool{}
	for _, change := range changes {
		changed.add(change.Path)
		committed, err := s.repo.LookUpFile(s.repo.Head, change.Path)
		if err != nil {
			return err
		}
		isCreatedOrDeleted[change.Path] = committed.IsAbsent() || !s.repo.IsOnDisk(change.Path)
	}
	for oldCount := 0; oldCount < len(selected); {
		oldCount = len(selected)
		for _, path := range moves.ListConnected(selected.hasPath) {
			selected.add(path)
		}
		for key, file := range changed {
			switch owner, isSidecar := filekey.GetSidecarOwner(key); {
			case !isSidecar:
			case selected.hasPath(string(owner)):
				selected.add(file.path)
			case selected.hasPath(file.path) && changed.hasPath(string(owner)):
				selected.add(changed[owner].path)
			}
		}
	}
	selected.addDirectorySidecars(isCreatedOrDeleted, matchEveryPath)
	return err
}

// scanChanges returns the files that differ from the base revision, now or in an unpushed commit.
func (s *Session) scanChanges(ctx context.Context) (localFiles, error) {
	files := localFiles{}
	differences, err := s.repo.Diff(ctx, s.base, s.repo.Head)
	if err != nil {
		return nil, err
	}
	paths, err := history.ListEditedPaths(ctx, s.repo, s.base, s.repo.Head)
	if err != nil {
		return nil, err
	}
	for _, difference := range differences {
		if difference.Old.ID != difference.New.ID || !hasSameContent(difference.Old, difference.New) {
			paths = append(paths, difference.New.Path)
		}
	}
	for _, path := range paths {
		files[filekey.FromPath(path)] = localFile{path: path, change: ChangeUnpushed}
	}
	return files, files.addUncommitted(ctx, s.repo)
}

// checkFiles asks the server about any number of paths. branch is from findBranch.
func (s *Session) checkFiles(
	ctx context.Context, branch api.Branch, baseRevision string, paths []string,
) (statuses []api.FileStatus, isStale bool, err error) {
	defer s.reporter.StartSpinner("Checking", len(paths))()
	for batch := range slices.Chunk(paths, api.MaxBatchSize) {
		reply, isBatchStale, err := s.server.CheckFiles(
			ctx, api.CheckRequest{Branch: branch.Name, BaseRevision: baseRevision, Paths: batch},
		)
		if err != nil {
			return nil, false, err
		}
		statuses, isStale = append(statuses, reply.Files...), isStale || isBatchStale
	}
	return statuses, isStale, nil
}

// assessChanges returns the server's assessment of each changed file.
func (s *Session) assessChanges(ctx context.Context) ([]FileReport, error) {
	files, err := s.scanChanges(ctx)
	if err != nil || len(files) == 0 {
		return nil, err
	}
	branch, err := s.findOperationBranch(ctx)
	if err != nil {
		return nil, err
	}
	return s.assessOnline(ctx, branch, files)
}

func (s *Session) assessOnline(ctx context.Context, branch api.Branch, files localFiles) ([]FileReport, error) {
	statuses, isStale, err := s.checkFiles(ctx, branch, s.getBaseRevision(), files.listPaths())
	if err := requireCurrent(isStale, err); err != nil {
		return nil, err
	}
	if branch.Name != s.repo.GetOperationBranch() {
		branch.Tip = ""
		for index := range statuses {
			statuses[index].IsBranchBehind, statuses[index].IsGroupBehind = false, false
		}
	}
	return s.assessWith(ctx, files, statuses, func(changed []*assessedFile) error {
		return s.placeOnline(ctx, branch, changed, files)
	})
}

// assessStatuses returns one report per status. files are the local changes.
func (s *Session) assessStatuses(
	ctx context.Context, scope string, files localFiles, statuses []api.FileStatus,
) ([]FileReport, error) {
	return s.assessWith(ctx, files, statuses, func(changed []*assessedFile) error {
		return s.placeOnline(ctx, api.Branch{Scope: scope}, changed, files)
	})
}

// assessWith calls place once, to correct the standings of the changed unmergeable files.
func (s *Session) assessWith(
	ctx context.Context, files localFiles, statuses []api.FileStatus, place func([]*assessedFile) error,
) ([]FileReport, error) {
	assessed := make([]assessedFile, len(statuses))
	var changed []*assessedFile
	for index, status := range statuses {
		file := &assessed[index]
		file.localFile = cmp.Or(files[filekey.FromPath(status.Path)], localFile{path: status.Path, change: ChangeNone})
		file.status = status
		if file.change != ChangeNone {
			entries, err := s.repo.LookUpVersions(file.path, s.base, s.repo.Head)
			if err != nil {
				return nil, err
			}
			file.base, file.committed = entries[0], entries[1]
		}
		file.assumeEdit()
		if file.change != ChangeNone && !status.IsMergeable {
			changed = append(changed, file)
		}
	}
	if err := place(changed); err != nil {
		return nil, err
	}
	reports := make([]FileReport, len(assessed))
	for index, file := range assessed {
		reports[index] = s.assessFile(file)
		reports[index].IsDeleted = s.isDeleted(file)
		reportWindowsName(file, &reports[index])
		if err := s.reportUnresolved(ctx, file, &reports[index]); err != nil {
			return nil, err
		}
	}
	return reports, nil
}

func (s *Session) assessFile(file assessedFile) FileReport {
	status := file.status
	report := FileReport{Path: file.path, Change: file.change, Lock: status.Lock, hasStaleCommit: file.hasStaleCommit}
	if status.IsMergeable {
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateMergeable, true, true
		return report
	}
	if file.lacksHead {
		report.MissingLink = status.Head
	} else if status.IsBaseBehind && status.Head.IsUnlanded {
		report.takenLink = status.Head
	}
	if file.isEdited && !file.lacksHead && file.refusal == nil {
		report.retractedLinks = status.RetractedLinks
	}
	report.IsSafeToPush = !file.isEdited && (!file.lacksHead || file.change != ChangeUncommitted)
	lockOption := ""
	if status.IsBaseBehind || status.IsBranchBehind || status.IsGroupBehind {
		lockOption = "--sync "
	}
	command := "git causal lock " + lockOption
	switch isOwn := s.isOwnLock(status.Lock); {
	case file.lacksHead && file.isEdited:
		report.State, report.needsRescue, command = StateConflict, true, "git causal rescue "
	case file.refusal != nil:
		report.State, report.MissingLink = StateConflict, file.refusal.MissingLink
		report.Problem, _, _ = strings.Cut(file.refusal.Message, "\n")
		report.discardsEdit = file.refusal.Code == api.CodeDiscardsEdit
		if report.MissingLink != nil {
			report.NextCommand = "git causal merge"
		}
		return report
	case s.isHeldElsewhere(status.Lock):
		report.State, command = StateElsewhere, "git causal lock --move "+lockOption
	case status.Lock != nil && !isOwn:
		report.State, command = StateHeld, "git causal lock --wait "
	case file.lacksHead:
		report.State = StateBehind
	case isOwn:
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateLocked, true, true
	case file.isNew:
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateNew, true, true
	case file.change != ChangeNone && !file.isEdited:
		report.State = StateCarried
	default:
		report.State = StateUnlocked
	}
	if !report.IsSafeToEdit {
		report.NextCommand = command + explain.QuotePaths(file.path)
	}
	return report
}

// isDeleted reports a file that the base revision has and that its local change removes.
func (s *Session) isDeleted(file assessedFile) bool {
	if file.change == ChangeUncommitted {
		return !file.base.IsAbsent() && !s.repo.IsOnDisk(file.path)
	}
	return !file.base.IsAbsent() && file.committed.IsAbsent()
}

// reportWindowsName marks a new file whose name the server refuses.
func reportWindowsName(file assessedFile, report *FileReport) {
	// An uncommitted change of a committed file may be the delete that renames it.
	isCreated := file.base.IsAbsent() && (file.change == ChangeUncommitted) == file.committed.IsAbsent()
	if file.change == ChangeNone || !isCreated || !report.IsSafeToEdit {
		return
	}
	if name, problem := filekey.FindWindowsProblem(file.path); problem != "" {
		report.IsSafeToPush = false
		report.Problem = fmt.Sprintf("Rename it, because Windows cannot check it out: %q %s.", name, problem)
	}
}

// reportUnresolved overrides the report of a file that is unmerged in the index or has new conflict markers.
func (s *Session) reportUnresolved(ctx context.Context, file assessedFile, report *FileReport) error {
	hasMarkers := file.change != ChangeNone && snapshot.HasWorkingMarkers(s.repo, file.path)
	if !file.isUnmerged {
		if !hasMarkers {
			return nil
		}
		// A pushed file may have such lines on purpose.
		if hadMarkers, err := snapshot.HasCommittedMarkers(ctx, s.repo, file.base); err != nil || hadMarkers {
			return err
		}
	}
	isText := file.status.IsMergeable
	if file.isNew && file.status.Lock == nil {
		isUnmergeable, err := snapshot.FindUnmergeable(ctx, s.repo, []string{file.path})
		if err != nil {
			return err
		}
		isText = !isUnmergeable[file.path]
	}
	report.State, report.IsSafeToEdit, report.IsSafeToPush, report.needsRescue = StateConflict, false, false, !isText
	switch {
	case !isText:
		report.Problem = "It has an unresolved conflict."
		report.NextCommand = "git causal rescue " + explain.QuotePaths(file.path)
	case hasMarkers:
		report.Problem, report.NextCommand = "It has conflict markers. Resolve them in a text editor.", ""
	default:
		report.Problem = "Its conflict is not marked as resolved."
		report.NextCommand = "git add -- " + explain.QuotePathspecs(file.path)
	}
	return nil
}
