package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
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
	// StateConflict means that the file is edited and lacks the head.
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
	// MissingLink is the head, if the working copy lacks it.
	MissingLink *api.Link `json:"missing_link,omitempty"`
	// NextCommand makes the file safe.
	NextCommand string `json:"next_command,omitempty"`
}

// isUnpushableEdit reports an edit that cannot land as it is.
func (f FileReport) isUnpushableEdit() bool {
	return f.State == StateConflict || (f.State == StateHeld && f.Change != ChangeNone && !f.IsSafeToPush)
}

// refuseUnpushableEdit explains why an edit cannot land.
func (f FileReport) refuseUnpushableEdit() *api.Refusal {
	name := explain.FormatName(f.Path)
	cure := "Save your version and make the branch pushable:  git causal rescue " + explain.QuotePaths(f.Path)
	var refusal *api.Refusal
	if f.State == StateConflict {
		refusal = refuse(CodeLocalEdits, "Your "+string(f.Change)+" edit of "+name+" conflicts with a newer edit.", explain.DescribeLink(f.MissingLink), cure)
		refusal.MissingLink, refusal.MissingRevision = f.MissingLink, f.MissingLink.Revision
	} else {
		refusal = refuse(api.CodeHeld, "Your "+string(f.Change)+" edit of "+name+" cannot be pushed, because "+f.Lock.Owner.Name+" holds the lock.", cure)
	}
	refusal.Path, refusal.Lock = f.Path, f.Lock
	return refusal
}

// localFile is a path with its local change.
type localFile struct {
	path   string
	change Change
}

type localFiles map[filekey.Key]localFile

// add includes an unchanged path.
func (l localFiles) add(path string) {
	if key := filekey.FromPath(path); l[key].path == "" {
		l[key] = localFile{path, ChangeNone}
	}
}

func (l localFiles) addUncommitted(ctx context.Context, workingCopy *workcopy.Copy) error {
	changes, err := workingCopy.ListChanges(ctx)
	for _, change := range changes {
		l[filekey.FromPath(change.Path)] = localFile{change.Path, ChangeUncommitted}
	}
	return err
}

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

// scanChanges returns the files that differ from the base revision.
func (s *Session) scanChanges(ctx context.Context) (localFiles, error) {
	files := localFiles{}
	differences, err := s.workingCopy.Diff(ctx, s.base, s.workingCopy.Head)
	if err != nil {
		return nil, err
	}
	for _, difference := range differences {
		if path := difference.New.Path; difference.Old.ID != difference.New.ID {
			files[filekey.FromPath(path)] = localFile{path, ChangeUnpushed}
		}
	}
	return files, files.addUncommitted(ctx, s.workingCopy)
}

// checkFiles asks the server about any number of paths. branch is from findBranch.
func (s *Session) checkFiles(ctx context.Context, branch api.Branch, baseRevision string, paths []string) (statuses []api.FileStatus, isStale bool, err error) {
	defer s.reporter.StartSpinner("Checking", len(paths))()
	for batch := range slices.Chunk(paths, api.MaxBatchSize) {
		reply, isBatchStale, err := s.server.CheckFiles(ctx, api.CheckRequest{Branch: branch.Name, BaseRevision: baseRevision, Paths: batch})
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
	branch, _, err := s.findBranch(ctx)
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
	if branch.Name != s.workingCopy.Branch {
		for index := range statuses {
			statuses[index].IsBranchBehind = false
		}
	}
	return s.assessStatuses(ctx, branch.Scope, files, statuses)
}

func (s *Session) assessStatuses(ctx context.Context, scope string, files localFiles, statuses []api.FileStatus) ([]FileReport, error) {
	reports := make([]FileReport, len(statuses))
	for index, status := range statuses {
		file := files[filekey.FromPath(status.Path)]
		var err error
		if reports[index], err = s.assessFile(ctx, scope, localFile{cmp.Or(file.path, status.Path), cmp.Or(file.change, ChangeNone)}, status); err != nil {
			return nil, err
		}
	}
	return reports, nil
}

func (s *Session) assessFile(ctx context.Context, scope string, file localFile, status api.FileStatus) (FileReport, error) {
	report := FileReport{Path: file.path, Change: file.change, Lock: status.Lock}
	if status.IsMergeable {
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateMergeable, true, true
		return report, nil
	}
	standing, err := s.findStanding(ctx, scope, file, status)
	if err != nil {
		return report, err
	}
	if standing.lacksHead {
		report.MissingLink = status.Head
	}
	report.IsSafeToPush = !standing.isEdited && (!standing.lacksHead || file.change != ChangeUncommitted)
	lockOption := ""
	if status.IsBaseBehind || status.IsBranchBehind {
		lockOption = "--sync "
	}
	command := "git causal lock " + lockOption
	switch isOwn := s.isOwnLock(status.Lock); {
	case standing.lacksHead && standing.isEdited:
		report.State, command = StateConflict, "git causal rescue "
	case s.isHeldElsewhere(status.Lock):
		report.State, command = StateElsewhere, "git causal lock --move "+lockOption
	case status.Lock != nil && !isOwn:
		report.State, command = StateHeld, "git causal lock --wait "
	case standing.lacksHead:
		report.State = StateBehind
	case isOwn:
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateLocked, true, true
	case standing.isNew:
		report.State, report.IsSafeToEdit, report.IsSafeToPush = StateNew, true, true
	case file.change != ChangeNone && !standing.isEdited:
		report.State = StateCarried
	default:
		report.State = StateUnlocked
	}
	if !report.IsSafeToEdit {
		report.NextCommand = command + explain.QuotePaths(file.path)
	}
	return report, nil
}

// standing relates the local version of an unmergeable file to its chain.
type standing struct {
	// isEdited reports content that the server does not have as a later link.
	isEdited bool
	// lacksHead reports that the local version neither is nor follows the head.
	lacksHead bool
	// isNew reports a file that neither the base revision nor the scope has.
	isNew bool
}

func (s *Session) findStanding(ctx context.Context, scope string, file localFile, status api.FileStatus) (standing, error) {
	result := standing{isEdited: file.change != ChangeNone, lacksHead: status.IsBaseBehind}
	if !result.isEdited {
		return result, nil
	}
	versions, err := s.workingCopy.LookUpVersions(file.path, s.base, s.workingCopy.Head)
	if err != nil {
		return result, err
	}
	baseContent, content := versions[0].ID, versions[1].ID
	if !status.IsBaseBehind {
		// A case-only rename is no edit.
		result.isEdited = file.change == ChangeUncommitted || content != baseContent
		result.isNew = baseContent.IsZero()
		return result, nil
	}
	headContent, _ := oid.Parse(status.Head.Content) // A delete gives zero.
	hadHead, err := s.workingCopy.HadContent(ctx, s.base, s.workingCopy.Head, file.path, headContent)
	if err != nil {
		return result, err
	}
	if file.change == ChangeUncommitted {
		if content, err = s.workingCopy.HashWorkingFile(ctx, file.path); err != nil {
			return result, err
		}
	}
	// An interrupted update leaves the head's content, or no file, uncommitted.
	if content == headContent || (content.IsZero() && !versions[1].ID.IsZero() && versions[1].ID == baseContent) {
		return standing{lacksHead: content != headContent}, nil
	}
	result.lacksHead = !hadHead
	if hadHead || file.change == ChangeUncommitted || status.Head.Index < 2 {
		return result, nil
	}
	links, err := s.readLinks(ctx, scope, file.path)
	result.isEdited = !links.isCarry(baseContent, content)
	return result, err
}
