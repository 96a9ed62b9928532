package checkout

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// mergeDraftFileName is in the Git directory. It has the tree that StartMerge last wrote, and the two merged commits.
const mergeDraftFileName = "causal-merge-draft"

// operationResult is what an unfinished Git operation has put in the working tree, as opposed to the user.
type operationResult struct {
	// written has the files that the operation wrote, with conflict markers.
	written oid.ID
	// incoming is the tree of the other side, whose version resolves a conflict without being an edit.
	incoming oid.ID
	// isPartial reports that the operation may have staged more than written has.
	isPartial bool
}

func recordMergeDraft(repo *gitrepo.Repository, tree, theirs oid.ID) error {
	return atomicfile.WriteFile(filepath.Join(repo.GitDirectory, mergeDraftFileName), []byte(gitrepo.FormatIDLines([]oid.ID{tree, repo.Head, theirs})), 0o666)
}

// readStateIDs returns the object ids in a file of the Git directory, or none if it is absent or malformed.
func readStateIDs(repo *gitrepo.Repository, name string) []oid.ID {
	content, _ := os.ReadFile(filepath.Join(repo.GitDirectory, name))
	ids, _ := oid.ParseAll(string(content))
	return ids
}

// computeOperationResult repeats the step at which the operation has stopped. Git's AUTO_MERGE
// cannot serve, because "git stash pop" replaces it with a tree that has the user's edits.
func computeOperationResult(ctx context.Context, repo *gitrepo.Repository) (result operationResult, err error) {
	headTree, err := repo.Trees.GetRoot(repo.Head)
	incoming, reverted := repo.GetIncomingCommit(), repo.ReadPseudoRef("REVERT_HEAD")
	if err != nil || cmp.Or(incoming, reverted).IsZero() {
		operation := GetAbortableOperation(repo)
		if draft := readStateIDs(repo, mergeDraftFileName); operation == squashOperation && len(draft) == 3 && draft[1] == repo.Head && !isStockSquash(repo) {
			return operationResult{written: draft[0], incoming: draft[0]}, err
		}
		return operationResult{written: headTree, incoming: headTree, isPartial: operation == "am" || operation == squashOperation}, err
	}
	commit, err := repo.Objects.ReadCommit(cmp.Or(incoming, reverted))
	if err != nil {
		return result, err
	}
	result.incoming = commit.Tree
	ours, theirs := repo.Head, incoming
	if incoming.IsZero() || incoming != repo.GetMergeHead() {
		baseTree, err := repo.Trees.GetRoot(cmp.Or(commit.Parents...))
		if err != nil {
			return result, err
		}
		if baseTree = cmp.Or(baseTree, object.EmptyTreeID); incoming.IsZero() {
			baseTree, result.incoming = result.incoming, baseTree
		}
		if ours, theirs, err = createMergeSides(ctx, repo, baseTree, headTree, result.incoming); err != nil {
			return result, err
		}
	} else if draft := readStateIDs(repo, mergeDraftFileName); len(draft) == 3 && draft[1] == ours && draft[2] == theirs {
		result.written = draft[0]
		return result, nil
	}
	// It fails for unrelated histories. With HEAD's tree, more files count as the user's edits, and none is lost.
	// The operation has applied the user's merge.directoryRenames, which mergeTrees overrides.
	merged, _, _ := rewrite.RunMergeTree(ctx, repo.Git.WithSetting("merge.lfs.driver", rewrite.LineDriver), ours, theirs)
	result.written, result.isPartial = cmp.Or(merged, headTree), merged.IsZero() || len(readStateIDs(repo, "MERGE_HEAD")) > 1
	return result, nil
}

func isStockSquash(repo *gitrepo.Repository) bool {
	message, _ := os.ReadFile(filepath.Join(repo.GitDirectory, "SQUASH_MSG")) // It is absent outside a squash.
	return bytes.HasPrefix(message, []byte("Squashed commit of the following:"))
}

// createMergeSides returns two commits whose merge base has baseTree.
func createMergeSides(ctx context.Context, repo *gitrepo.Repository, baseTree, oursTree, theirsTree oid.ID) (ours, theirs oid.ID, err error) {
	base, err := repo.GetCommitWriter().CreateUnsigned(ctx, baseTree, "Base")
	if err == nil {
		ours, err = repo.GetCommitWriter().CreateUnsigned(ctx, oursTree, "Ours", base)
	}
	if err == nil {
		theirs, err = repo.GetCommitWriter().CreateUnsigned(ctx, theirsTree, "Theirs", base)
	}
	return ours, theirs, err
}

// isTextConflict reports whether written, a file that the operation wrote, has conflict markers and is not HEAD's version.
func isTextConflict(repo *gitrepo.Repository, written trees.File) bool {
	if committed, err := repo.Trees.LookUpFile(repo.Head, written.Path); err != nil || committed == written || !written.Mode.IsRegular() {
		return false
	}
	content, _ := repo.Objects.ReadBlob(written.ID) // Without content, the file counts as an edit.
	return snapshot.HasConflictMarkers(bytes.NewReader(content))
}

// ReadRebase returns the new base of an unfinished rebase and the branch's tip before it. Both are zero outside a rebase.
func ReadRebase(repo *gitrepo.Repository) (onto, originalHead oid.ID) {
	for _, directory := range []string{"rebase-merge/", "rebase-apply/"} {
		onto = cmp.Or(onto, cmp.Or(readStateIDs(repo, directory+"onto")...))
		originalHead = cmp.Or(originalHead, cmp.Or(readStateIDs(repo, directory+"orig-head")...))
	}
	return onto, originalHead
}

// listEditsInNewCommits returns the user's edits in the commits that a rebase, or a cherry-pick or revert of several
// commits, has made so far. An edit is a version that none of the commits being copied has.
func listEditsInNewCommits(ctx context.Context, repo *gitrepo.Repository) ([]uncommittedEdit, error) {
	onto, originalHead := ReadRebase(repo)
	start := cmp.Or(onto, cmp.Or(readStateIDs(repo, "sequencer/head")...))
	if repo.GetOperationInProgress() == "am" {
		start, _ = repo.ResolveCommit(ctx, "ORIG_HEAD") // Without it, Git's abort drops no commit.
	}
	source := cmp.Or(originalHead, repo.GetIncomingCommit(), start)
	if start.IsZero() || start == repo.Head {
		return nil, nil
	}
	copied, err := repo.Git.Read(ctx, "log", "-m", "--root", "--format=", "--raw", "-z", "--no-abbrev", "--no-renames", "--no-relative",
		start.String()+".."+source.String(), "--")
	if err != nil {
		return nil, err
	}
	isCopied := map[string]bool{} // It has the paths and the blob ids.
	for field := range strings.SplitSeq(copied, "\x00") {
		isCopied[field] = true
		if columns := strings.Fields(field); len(columns) == 5 {
			isCopied[columns[3]] = true
		}
	}
	differences, err := repo.Trees.Diff(start, repo.Head)
	if err != nil {
		return nil, err
	}
	paths := make([]string, len(differences))
	for index, difference := range differences {
		paths[index], isCopied[difference.Old.ID.String()] = difference.New.Path, true
	}
	isUnmergeable, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	copiedChanges, copiedError := repo.ListFileChanges(ctx, source, start)
	newChanges, newError := repo.ListFileChanges(ctx, repo.Head, start)
	if err := cmp.Or(copiedError, newError); err != nil {
		return nil, err
	}
	isRebase := repo.GetOperationInProgress() == "rebase" // No other operation records which commits it has applied.
	var edits []uncommittedEdit
	for _, difference := range differences {
		file := difference.New
		edit, isEdit := uncommittedEdit{staged: file, working: file, isUncertain: !isRebase}, true
		switch {
		case !file.Mode.IsBlob() || isCopied[file.ID.String()]:
			continue
		case isCopied[file.Path] && !isUnmergeable[file.Path]:
			// The edit is mixed with copied changes, which the branch has again after the abort.
			edit.isUncertain = true
			edit.base, isEdit, err = findManualChange(ctx, repo, newChanges[file.Path], copiedChanges[file.Path])
		default:
			edit.base, err = findLastCopiedVersion(ctx, repo, start, difference.Old, isCopied)
		}
		if err != nil {
			return nil, err
		}
		if isEdit {
			edits = append(edits, edit)
		}
	}
	return edits, nil
}

// findManualChange returns the version before the first of newChanges that is no automatic merge of one of originals, in their order.
func findManualChange(ctx context.Context, repo *gitrepo.Repository, newChanges, originals []trees.Difference) (base trees.File, isFound bool, _ error) {
	for _, change := range newChanges {
		for isAutomatic := false; !isAutomatic; originals = originals[1:] {
			if len(originals) == 0 {
				return change.Old, true, nil
			}
			merged, isMerged, err := repo.MergeFile(ctx, originals[0].Old.ID, change.Old, originals[0].New)
			if err != nil {
				return trees.File{}, false, err
			}
			isAutomatic = isMerged && merged.ID == change.New.ID
		}
	}
	return trees.File{}, false, nil
}

// findLastCopiedVersion returns the newest version of original's path in start..HEAD that isCopied has, or original.
func findLastCopiedVersion(ctx context.Context, repo *gitrepo.Repository, start oid.ID, original trees.File, isCopied map[string]bool) (trees.File, error) {
	commits, err := repo.ListCommits(ctx, start.String()+".."+repo.Head.String(), "--", ":(literal)"+original.Path)
	if err != nil {
		return original, err
	}
	versions, err := repo.Trees.LookUpVersions(original.Path, commits...)
	for _, version := range slices.Backward(versions) {
		if isCopied[version.ID.String()] {
			return version, err
		}
	}
	return original, err
}
