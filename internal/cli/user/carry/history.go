package carry

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// maxWalkedCommits is the length from which listing a history with git is faster than reading each commit.
const maxWalkedCommits = 64

// History is the unpushed history of a local branch, with the carries in it.
type History struct {
	// Tip is the commit that the history ends in.
	Tip oid.ID
	// Files has the latest carried version of each file. It is empty if there is no carry.
	Files map[filekey.Key]File
	// IsEdited has the keys of Files that the user's own commits change. A change of an uncarried file counts for its group.
	IsEdited map[filekey.Key]bool
	// ReplacesEdit has the keys of IsEdited whose last change is the carry.
	ReplacesEdit map[filekey.Key]bool
	// IsOverwritten has the keys of IsEdited whose last change is a merge that replaces the carried version.
	IsOverwritten map[filekey.Key]bool
	// Parent is the parent of the oldest commit that is a carry.
	Parent oid.ID

	store Store
	// commits are the unpushed commits, parents first.
	commits []oid.ID
	// filesByCommit has an entry for each carry commit, even if a rebase has left it no file.
	filesByCommit map[oid.ID][]File
	// amended are the files of carry commits that have another version there than their record.
	amended []filekey.Key
	// amendedRevisions has the File.Revision of those that no rebase has given another base.
	amendedRevisions map[filekey.Key]string
	// dependencies has the File.Dependencies of all carry commits, also for a file that one no longer carries.
	dependencies map[filekey.Key][]filekey.Key
	// hasNewDependencies reports that filesByCommit has other dependencies than the records.
	hasNewDependencies bool
}

// ReadHistory returns the history of tip. base is its newest ancestor on a shared branch.
func (s Store) ReadHistory(ctx context.Context, tip, base oid.ID) (*History, error) {
	commits, err := s.listCandidates(ctx, tip, base)
	if err != nil {
		return nil, err
	}
	return s.buildHistory(tip, commits)
}

// OmitAccepted returns the history without the commits that the server has accepted, as those of a deleted branch.
// The carries below them are published. It does not call ListRewritable if the private branch has the only carry.
func (h *History) OmitAccepted(
	ctx context.Context, listRewritable func(ctx context.Context, tip oid.ID) ([]oid.ID, error),
) (*History, error) {
	_, hasPrivateCarry := h.filesByCommit[localstate.ReadPrivateBranch(h.store.repo).Tip]
	if hasPrivateCarry && len(h.filesByCommit) == 1 {
		return h, nil
	}
	rewritable, err := listRewritable(ctx, h.Tip)
	if err != nil {
		return nil, err
	}
	isRewritable := sets.FromSlice(rewritable)
	for _, id := range h.commits {
		if _, isCarry := h.filesByCommit[id]; !isCarry && !isRewritable[id] {
			return h.store.buildHistory(h.Tip, rewritable)
		}
	}
	return h, nil
}

func (s Store) buildHistory(tip oid.ID, commits []oid.ID) (*History, error) {
	history := &History{
		Tip: tip, Files: map[filekey.Key]File{}, IsEdited: map[filekey.Key]bool{},
		store: s, commits: commits, filesByCommit: map[oid.ID][]File{}, dependencies: map[filekey.Key][]filekey.Key{},
		amendedRevisions: map[filekey.Key]string{}, ReplacesEdit: map[filekey.Key]bool{}, IsOverwritten: map[filekey.Key]bool{},
	}
	for _, id := range history.commits {
		if err := history.addCarry(id); err != nil {
			return nil, err
		}
	}
	for key, file := range history.Files {
		editIndex, err := history.findLastEdit(file)
		if err != nil {
			return nil, err
		}
		if history.IsEdited[key] = editIndex >= 0; editIndex < 0 {
			if history.IsEdited[key], err = history.hasUncarriedGroupEdit(key); err != nil {
				return nil, err
			}
		}
		history.ReplacesEdit[key] = editIndex >= 0 && slices.ContainsFunc(commits[editIndex+1:], func(id oid.ID) bool {
			return slices.ContainsFunc(history.filesByCommit[id], func(carried File) bool { return carried.File == file.File })
		})
	}
	return history, nil
}

// ListUncarriedMembers returns the files of the group of key that no carry has. A change of one is an edit of the carried file key.
func (h *History) ListUncarriedMembers(key filekey.Key) []filekey.Key {
	return slices.DeleteFunc(filekey.ListGroupKeys(key), func(member filekey.Key) bool {
		_, isCarried := h.Files[member]
		return isCarried
	})
}

// hasUncarriedGroupEdit reports whether a commit changes one of ListUncarriedMembers.
func (h *History) hasUncarriedGroupEdit(key filekey.Key) (bool, error) {
	for _, member := range h.ListUncarriedMembers(key) {
		if index, err := h.findLastEdit(File{File: trees.File{Path: string(member)}}); err != nil || index >= 0 {
			return index >= 0, err
		}
	}
	return false, nil
}

// listCandidates returns the unpushed commits of tip, parents first, or nothing if none is a carry.
// It starts no process for the usual history: a short line on base, or on the private branch.
func (s Store) listCandidates(ctx context.Context, tip, base oid.ID) ([]oid.ID, error) {
	if _, err := os.Stat(s.getDirectory()); errors.Is(err, fs.ErrNotExist) || base.IsZero() {
		return nil, nil
	}
	private := localstate.ReadPrivateBranch(s.repo)
	var line []oid.ID
	for id := tip; len(line) < maxWalkedCommits; {
		if id == base {
			return nil, nil
		}
		line = append(line, id)
		if id == private.Tip && private.Parent == base && tip == s.repo.Head {
			slices.Reverse(line)
			return line, nil
		}
		commit, err := s.repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) != 1 || s.findRecordID(id, commit) != "" {
			break
		}
		id = commit.Parents[0]
	}
	unpushed, err := history.ListUnpushed(ctx, s.repo, tip)
	if err != nil || tip != s.repo.Head {
		return unpushed, err
	}
	return s.addCarryPushedElsewhere(ctx, unpushed, base)
}

// addCarryPushedElsewhere prepends the commit that unpushed builds on, if that is a carry made for the
// current branch which base lacks. A child branch has pushed it, which is no consent to publish it here.
func (s Store) addCarryPushedElsewhere(ctx context.Context, unpushed []oid.ID, base oid.ID) ([]oid.ID, error) {
	forkPoint, err := history.FindForkPoint(ctx, s.repo, s.repo.Head)
	if err != nil || forkPoint.IsZero() || forkPoint == base {
		return unpushed, err
	}
	commit, err := s.repo.Objects.ReadCommit(forkPoint)
	if err != nil {
		return nil, err
	}
	recordID := parseRecordID(commit.Message)
	if recordID == "" {
		return unpushed, nil
	}
	files, err := s.readRecord(recordID)
	if err != nil || len(files) == 0 || files[0].LocalBranch != s.repo.Branch {
		return unpushed, err
	}
	isOnBranch, err := s.repo.Ancestry.IsAncestor(forkPoint, base)
	if err != nil || isOnBranch {
		return unpushed, err
	}
	return append([]oid.ID{forkPoint}, unpushed...), nil
}

// addCarry notes the files that the commit id still carries, if it is a carry.
func (h *History) addCarry(id oid.ID) error {
	commit, err := h.store.repo.Objects.ReadCommit(id)
	if err != nil {
		return err
	}
	recordID := h.store.findRecordID(id, commit)
	if recordID == "" || len(commit.Parents) != 1 {
		return nil
	}
	recorded, err := h.store.readRecord(recordID)
	if err != nil || recorded == nil {
		return err
	}
	if h.Parent.IsZero() {
		h.Parent = commit.Parents[0]
	}
	h.filesByCommit[id] = nil
	for _, file := range recorded {
		h.dependencies[file.GetKey()] = append(h.dependencies[file.GetKey()], file.Dependencies...)
		versions, err := h.store.repo.Trees.LookUpVersions(file.Path, id, commit.Parents[0])
		if err != nil {
			return err
		}
		// An edit that was amended into the commit needs what the carried version did.
		if versions[0].ID != file.ID && versions[0].ID != versions[1].ID {
			h.amended = append(h.amended, file.GetKey())
			if versions[1].ID == file.PreviousID {
				h.amendedRevisions[file.GetKey()] = file.Revision
			}
		}
		// The carry of a revert changes no bytes. Any other that changes none was rebased onto its edit.
		hasLanded := versions[1].ID == file.ID && file.PreviousID != file.ID
		if versions[0] == file.File && !hasLanded {
			h.filesByCommit[id] = append(h.filesByCommit[id], file)
			h.Files[file.GetKey()] = file
		}
	}
	return nil
}

// findLastEdit returns the index of the last commit that gives file a version that it neither carries nor has from a parent, or -1.
// A requested file was carried at its head, so a merge that replaces it with the other side's version edits it too.
// So does a merge in which the user chose to keep it. findLastEdit also sets IsOverwritten.
func (h *History) findLastEdit(file File) (int, error) {
	for index, id := range slices.Backward(h.commits) {
		commit, err := h.store.repo.Objects.ReadCommit(id)
		if err != nil {
			return -1, err
		}
		versions, err := h.store.repo.Trees.LookUpVersions(file.Path, append([]oid.ID{id}, commit.Parents...)...)
		if err != nil {
			return -1, err
		}
		_, isCarry := h.filesByCommit[id]
		isChanged := len(commit.Parents) > 0 && !slices.Contains(versions[1:], versions[0])
		isOverwritten := file.IsRequested && len(commit.Parents) > 1 &&
			versions[1].ID == file.ID && versions[0].ID != file.ID
		isKept := len(commit.Parents) > 1 && versions[0].ID == file.ID && strings.Contains(commit.Message, FormatKeepTrailer(file))
		h.IsOverwritten[file.GetKey()] = isOverwritten && slices.Contains(versions[2:], versions[0])
		if isOverwritten || isKept || (isChanged && (!isCarry || versions[0] != file.File)) {
			return index, nil
		}
	}
	return -1, nil
}

// FormatKeepTrailer returns the line with which a merge's message records that the user chose file over the other side's version.
func FormatKeepTrailer(file File) string {
	return "Causal-Keep: " + file.Revision + " " + file.ID.String() + "\n"
}

// ListFiles returns the carried files that isSelected accepts, in key order.
func (h *History) ListFiles(isSelected func(filekey.Key) bool) []File {
	var files []File
	for _, key := range slices.Sorted(maps.Keys(h.Files)) {
		if isSelected(key) {
			files = append(files, h.Files[key])
		}
	}
	return files
}

// FindPushableCarry returns the oldest unpushed commit if it is a carry with nothing of the user's, or else zero.
func (h *History) FindPushableCarry() (oid.ID, error) {
	if len(h.commits) == 0 || len(h.filesByCommit[h.commits[0]]) == 0 {
		return oid.Zero, nil
	}
	differences, err := h.store.repo.Trees.Diff(h.Parent, h.commits[0])
	if err != nil {
		return oid.Zero, err
	}
	for _, difference := range differences {
		key := filekey.FromPath(difference.New.Path)
		file, isCarried := h.Files[key]
		if !isCarried || (difference.New.Mode != 0 && difference.New != file.File) {
			return oid.Zero, nil
		}
	}
	return h.commits[0], nil
}
