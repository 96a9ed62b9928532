package repo

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
)

// refuseAmendedCommits refuses the update if tip has an amend of an unlanded commit, or the commit that one of them
// amends. A merge of the two would keep what the amend removed. commits are all those that the update adds, oldest first.
func (r updateReplay) refuseAmendedCommits(commits []oid.ID) error {
	for _, id := range r.unlanded {
		stored, err := r.git.ReadCommit(id)
		if err != nil {
			return err
		}
		if len(stored.Parents) != 1 {
			continue
		}
		pushedID, pushed := id, *stored
		if len(r.update.SubmittedParents) == len(commits) {
			index := slices.Index(commits, id)
			pushedID, pushed.Parents = r.update.SubmittedCommits[index], []oid.ID{r.update.SubmittedParents[index]}
		}
		versions, err := r.listVersionsOfEither(&pushed, stored)
		if err != nil {
			return err
		}
		for _, versionID := range versions {
			version, err := r.git.ReadCommit(versionID)
			if err != nil {
				return err
			}
			// A merge of the two is how a user keeps both.
			isMerged, err := r.IsAncestor(versionID, r.update.NewTip)
			if err != nil {
				return err
			}
			// A script can make independent commits on one parent within a second, and those have equal times.
			if isMerged || (!version.Committer.Time.After(version.Author.Time) && !pushed.Committer.Time.After(pushed.Author.Time)) {
				continue
			}
			pushedEntries, pushedError := r.collectChangedEntries(stored.Parents[0], id)
			landedEntries, landedError := r.collectChangedEntries(version.Parents[0], versionID)
			if err := cmp.Or(pushedError, landedError); err != nil {
				return err
			}
			if !maps.Equal(pushedEntries, landedEntries) {
				return explain.RefuseAmendedReplay(pushedID.String(), versionID.String(), pushed.Committer.Time.After(version.Committer.Time))
			}
		}
	}
	return r.refuseRebasedAmends()
}

// refuseRebasedAmends is refuseAmendedCommits for versions with different parents, which must also share their subject.
func (r updateReplay) refuseRebasedAmends() error {
	landedByKey, err := r.indexExclusiveCommits(r.tip, r.update.NewTip)
	if err != nil {
		return err
	}
	var pushedByKey map[string][]oid.ID
	for _, id := range r.unlanded {
		key, err := r.getVersionKey(id)
		if err != nil {
			return err
		}
		if len(landedByKey[key]) == 0 {
			continue
		}
		if pushedByKey == nil {
			if pushedByKey, err = r.indexExclusiveCommits(r.update.NewTip, r.tip); err != nil {
				return err
			}
		}
		// Several commits with one key on the pushed side are a script's series.
		if len(pushedByKey[key]) == 1 {
			if err := r.refuseDifferentVersions(id, landedByKey[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

// refuseDifferentVersions returns nil if one of versions, which are oldest first, is a rebase of pushedID, or if neither side was rewritten.
func (r updateReplay) refuseDifferentVersions(pushedID oid.ID, versions []oid.ID) error {
	pushed, err := r.git.ReadCommit(pushedID)
	if err != nil {
		return err
	}
	var refusal error
	for _, versionID := range versions {
		version, err := r.git.ReadCommit(versionID)
		if err != nil {
			return err
		}
		if !version.Committer.Time.After(version.Author.Time) && !pushed.Committer.Time.After(pushed.Author.Time) {
			continue
		}
		if isEqual, err := r.isRebaseOf(version, pushedID); isEqual || err != nil {
			return err
		}
		refusal = explain.RefuseAmendedReplay(pushedID.String(), versionID.String(), pushed.Committer.Time.After(version.Committer.Time))
	}
	return refusal
}

// isRebaseOf reports whether the rebase of original onto the parent of version is clean, and has the tree of version.
func (r updateReplay) isRebaseOf(version *object.Commit, original oid.ID) (bool, error) {
	rebasedID, err := r.merger.Rebase(r.ctx, version.Parents[0], []oid.ID{original})
	if _, isOverlap := errors.AsType[*treemerge.OverlapError](err); isOverlap || errors.Is(err, gitstore.ErrPathConflict) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	rebased, err := r.merger.Workspace.ReadCommit(rebasedID)
	return err == nil && rebased.Tree == version.Tree, err
}

// indexExclusiveCommits returns the commits of excludedTip..tip that have one parent, oldest first, by getVersionKey.
func (r updateReplay) indexExclusiveCommits(tip, excludedTip oid.ID) (map[string][]oid.ID, error) {
	commits, err := r.listExclusiveCommits(r.git, tip, excludedTip)
	if err != nil {
		return nil, err
	}
	commitsByKey := map[string][]oid.ID{}
	for _, id := range commits {
		key, err := r.getVersionKey(id)
		if err != nil {
			return nil, err
		}
		commitsByKey[key] = append(commitsByKey[key], id)
	}
	delete(commitsByKey, "")
	return commitsByKey, nil
}

// getVersionKey returns a digest of the author, author time and subject of a commit with one parent, and otherwise "".
func (r updateReplay) getVersionKey(id oid.ID) (string, error) {
	if cached, isCached := r.versionKeys.Load(id); isCached {
		key, _ := cached.(string)
		return key, nil
	}
	commit, err := r.git.ReadCommit(id)
	if err != nil {
		return "", err
	}
	key := ""
	if len(commit.Parents) == 1 {
		subject, _, _ := strings.Cut(commit.Message, "\n")
		digest := sha256.Sum256(fmt.Appendln(nil, commit.Author.Email, commit.Author.Time.Unix(), subject))
		key = string(digest[:])
	}
	r.versionKeys.Store(id, key)
	return key, nil
}

// listVersionsOfEither is listLandedVersions for pushed and for its rebased copy stored, to which "git causal submit" moves the branch.
func (r updateReplay) listVersionsOfEither(pushed, stored *object.Commit) ([]oid.ID, error) {
	versions, err := r.listLandedVersions(pushed)
	if err != nil || slices.Equal(pushed.Parents, stored.Parents) {
		return versions, err
	}
	copyVersions, err := r.listLandedVersions(stored)
	return append(versions, copyVersions...), err
}

// listLandedVersions returns the ancestors of tip that have the authorship of pushed, or are a submit's copy of such a commit.
func (r updateReplay) listLandedVersions(pushed *object.Commit) (versions []oid.ID, _ error) {
	authorship := formatAuthorship(r.request.Caller.Name, pushed)
	if original, exists := r.keys.CopiedAuthorship(authorship).Get(r.reader); exists {
		landed, err := r.findLandedCommit(string(r.update.Ref), original, r.tip)
		if err != nil {
			return nil, err
		}
		if !landed.IsZero() {
			versions = append(versions, landed)
		}
	}
	// The state records no authorship for a commit that has landed as itself.
	if isShared, err := r.IsAncestor(pushed.Parents[0], r.tip); !isShared {
		return versions, err
	}
	branchCommits, err := r.listExclusiveCommits(r.git, r.tip, pushed.Parents[0])
	if err != nil {
		return nil, err
	}
	for _, id := range branchCommits {
		parents, err := r.git.GetParents(id)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(parents, pushed.Parents) {
			continue
		}
		sibling, err := r.git.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if formatAuthorship(r.request.Caller.Name, sibling) == authorship {
			versions = append(versions, id)
		}
	}
	return versions, nil
}

// collectChangedEntries returns the entry in commit of each path that differs from parent.
func (h *history) collectChangedEntries(parent, commit oid.ID) (map[string]gitstore.Entry, error) {
	entries := map[string]gitstore.Entry{}
	return entries, h.git.DiffCommits(h.ctx, parent, commit, func(change gitstore.Change) error {
		entries[change.Path] = change.New
		return nil
	})
}
