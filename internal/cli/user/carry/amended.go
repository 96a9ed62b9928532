package carry

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// FollowAmends returns a store that also takes a commit for a carry if the current branch's reflog shows that
// "git commit --amend" has made it from one. A new message removes the trailer. Use it only for SplitAmended and IsAmended.
func (s Store) FollowAmends(ctx context.Context) (Store, error) {
	repo := s.repo
	if repo.Branch == "" || localstate.ReadPrivateBranch(repo).LocalBranch != repo.Branch {
		return s, nil
	}
	reflog, err := repo.ReadReflog(ctx, api.BranchRefPrefix+repo.Branch)
	if err != nil {
		return s, err
	}
	s.amendedRecordIDs = map[oid.ID]string{}
	previousRecordID := ""
	for _, entry := range slices.Backward(reflog[:min(len(reflog), maxWalkedCommits)]) {
		id := entry.Commit
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return s, err
		}
		if strings.HasPrefix(entry.Subject, "commit (amend):") {
			s.amendedRecordIDs[id] = previousRecordID
		}
		if previousRecordID, err = s.findIntactRecord(id, commit); err != nil {
			return s, err
		}
	}
	return s, nil
}

// findIntactRecord is findRecordID, but returns "" if commit has undone the carry of a file. A later edit then lacks that version.
func (s Store) findIntactRecord(id oid.ID, commit *object.Commit) (string, error) {
	recordID := s.findRecordID(id, commit)
	if recordID == "" {
		return "", nil
	}
	recorded, err := s.readRecord(recordID)
	for _, file := range recorded {
		committed, err := s.repo.Trees.LookUpFile(id, file.Path)
		if err != nil || (committed.ID != file.ID && committed.ID == file.PreviousID) {
			return "", err
		}
	}
	return recordID, err
}

// HasAmendedCarry reports whether an edit of a carried file was amended into its carry commit.
func (h *History) HasAmendedCarry() bool { return len(h.amended) > 0 }

// IsAmended reports whether an edit of path was amended into the carry of its link at revision, which SplitAmended recreates.
func (h *History) IsAmended(path, revision string) bool {
	return revision != "" && h.amendedRevisions[filekey.FromPath(path)] == revision
}

// SplitAmended returns a copy of Tip, with the same tree, in which each edit that was amended into a carry
// is a child of that carry. The server accepts an edit only above a commit that has the file's head.
func (h *History) SplitAmended(ctx context.Context) (oid.ID, error) {
	repo, copies := h.store.repo, map[oid.ID]oid.ID{h.Tip: h.Tip}
	for _, id := range h.commits {
		original, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		copied := *original
		copied.Parents = slices.Clone(original.Parents)
		for index, parent := range original.Parents {
			if newParent, isCopied := copies[parent]; isCopied {
				copied.Parents[index] = newParent
			}
		}
		if _, isCarry := h.filesByCommit[id]; isCarry {
			err = h.store.insertCarry(ctx, id, &copied)
		}
		if err == nil && !slices.Equal(copied.Parents, original.Parents) {
			copies[id], err = repo.GetCommitWriter().Copy(ctx, &copied, copied.Tree, copied.Parents...)
		}
		if err != nil {
			return oid.Zero, err
		}
	}
	return copies[h.Tip], nil
}

// insertCarry makes copied, a copy of the carry id, an ordinary child of a new carry, if id has an edit of an
// unmergeable carried file. It ignores a file that a rebase has given another base: that version may be a resolution.
func (s Store) insertCarry(ctx context.Context, id oid.ID, copied *object.Commit) error {
	recordID := s.findRecordID(id, copied)
	recorded, err := s.readRecord(recordID)
	if err != nil {
		return err
	}
	var files []File
	editedPath := ""
	for _, file := range recorded {
		versions, err := s.repo.Trees.LookUpVersions(file.Path, id, copied.Parents[0])
		if err != nil {
			return err
		}
		committedID, parentID := versions[0].ID, versions[1].ID
		isEdited := committedID != file.ID && committedID != parentID && parentID == file.PreviousID
		if isEdited || committedID == file.ID {
			files = append(files, file)
		}
		if isEdited && !file.IsMergeable {
			editedPath = file.Path
		}
	}
	if editedPath == "" {
		return nil
	}
	if copied.Message == formatMessage(recorded, recordID) {
		copied.Message = "Edit " + explain.FormatName(editedPath)
	}
	lines := slices.DeleteFunc(strings.Split(copied.Message, "\n"), func(line string) bool {
		return strings.HasPrefix(line, linkTrailer) || strings.HasPrefix(line, recordTrailer)
	})
	copied.Message = strings.TrimSpace(strings.Join(lines, "\n")) + "\n"
	copied.Parents[0], err = s.Create(ctx, copied.Parents[0], files)
	return err
}
