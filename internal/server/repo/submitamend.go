package repo

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// authorshipIndex maps results of getAuthorshipKey to their commits.
type authorshipIndex map[state.Key[oid.ID]]oid.ID

// getAuthorshipKey returns a key that commit shares with its amended versions.
func (u *submit) getAuthorshipKey(commit *object.Commit) state.Key[oid.ID] {
	return u.request.getKeys().CopiedAuthorship(formatAuthorship(u.request.Caller.Name, commit))
}

func formatAuthorship(user string, commit *object.Commit) string {
	return fmt.Sprintln(user, commit.Parents, commit.Author.Email, commit.Author.Time.Unix())
}

// listRebasedAuthorships returns Authorships and SubmittedParents of the pushjournal.Update for u.rebuilt.
func (u *submit) listRebasedAuthorships() (authorships [][]byte, parents []oid.ID, _ error) {
	if len(u.rebuilt.originals) == 0 {
		return nil, nil, nil
	}
	for _, id := range u.rebuilt.unlanded {
		commit, err := u.incoming.ReadCommit(id)
		if err != nil {
			return nil, nil, err
		}
		authorships = append(authorships, []byte(formatAuthorship(u.request.Caller.Name, commit)))
		parents = append(parents, commit.Parents[0])
	}
	return authorships, parents, nil
}

// findCopiedOriginal returns the commit with the authorship key that a submit has rebased, or oid.Zero.
func (u *submit) findCopiedOriginal(objects *history, key state.Key[oid.ID]) oid.ID {
	recorded, _ := key.Get(objects.reader)
	return cmp.Or(u.journaledAuthorships[key], recorded)
}

// refuseAmendedSubmit returns nil unless an unlanded commit, each of which has one parent, amends one that has landed. The branch
// would keep what the amend removed. overlapPath is a path that the branch has changed too, or "" if there is none.
func (u *submit) refuseAmendedSubmit(objects *history, rebuilt rebuiltSubmit, overlapPath string) error {
	var branchCommits authorshipIndex
	var amended oid.ID
	for _, id := range rebuilt.unlanded {
		stored, err := u.incoming.ReadCommit(id)
		if err != nil {
			return err
		}
		commit := *stored
		// A script can make independent commits on one parent within a second, and those have equal times.
		switch isRewritten := commit.Committer.Time.After(commit.Author.Time); {
		case !amended.IsZero():
			commit.Parents = []oid.ID{amended} // An interactive rebase also rewrites the descendants.
		case overlapPath == "" && !isRewritten:
			continue
		case overlapPath != "" && isRewritten && branchCommits == nil:
			if branchCommits, err = u.indexBranchCommits(objects, rebuilt, commit.Committer.Email); err != nil {
				return err
			}
		}
		key := u.getAuthorshipKey(&commit)
		original := cmp.Or(u.findCopiedOriginal(objects, key), branchCommits[key])
		if original.IsZero() || slices.Contains(rebuilt.copied, original) {
			continue
		}
		switch hasLanded, err := objects.hasLanded(u.refName, original, rebuilt.oldTip); {
		case err != nil:
			return err
		case hasLanded:
			amended = original
		}
	}
	if amended.IsZero() {
		return nil
	}
	last, differentPaths, err := u.compareLaterCommits(objects, rebuilt, amended)
	if err != nil {
		return err
	}
	branch := state.GetBranchName(u.refName)
	if len(differentPaths) > 0 {
		return explain.RefuseAmendedOrSquashedSubmit(overlapPath, branch, amended.String(), last.String(), differentPaths)
	}
	return explain.RefuseAmendedSubmit(overlapPath, branch, amended.String())
}

// compareLaterCommits returns the last of the submitter's descendants of amended that have landed, and the
// sorted paths that those changed and of which u.tip has another version. A squash of them looks like an amend of amended.
func (u *submit) compareLaterCommits(objects *history, rebuilt rebuiltSubmit, amended oid.ID) (last oid.ID, differentPaths []string, _ error) {
	// The oldest commit that the branch lacks has a parent that it contains.
	parents, err := u.incoming.GetParents(slices.Concat(rebuilt.copied, rebuilt.unlanded)[0])
	if err != nil || len(parents) == 0 {
		return oid.Zero, nil, err
	}
	if isShared, err := objects.IsAncestor(parents[0], rebuilt.oldTip); !isShared {
		return oid.Zero, nil, err
	}
	commits, listError := objects.listExclusiveCommits(objects.git, rebuilt.oldTip, parents[0])
	submitted, readError := u.incoming.ReadCommit(u.tip)
	if err := cmp.Or(listError, readError); err != nil {
		return oid.Zero, nil, err
	}
	last = amended
	versions := map[string]gitstore.Entry{}
	var lastAuthorTime time.Time
	for _, id := range commits {
		stored, err := objects.git.ReadCommit(id)
		if err != nil {
			return oid.Zero, nil, err
		}
		if len(stored.Parents) != 1 || stored.Committer.Email != submitted.Committer.Email {
			continue
		}
		commit := *stored
		commit.Parents = []oid.ID{last}
		switch original := u.findCopiedOriginal(objects, u.getAuthorshipKey(&commit)); {
		case !original.IsZero():
			last = original
		case stored.Parents[0] == last:
			last = id
		case !commit.Author.Time.Equal(lastAuthorTime):
			continue // Any commit of the same second may be the copy of last.
		}
		lastAuthorTime = commit.Author.Time
		err = objects.git.DiffCommits(objects.ctx, stored.Parents[0], id, func(change gitstore.Change) error {
			versions[change.Path] = change.New
			return nil
		})
		if err != nil {
			return oid.Zero, nil, err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(versions)) {
		entry, err := u.incoming.FindEntry(u.tip, path)
		if err != nil {
			return oid.Zero, nil, err
		}
		if entry != versions[path] {
			differentPaths = append(differentPaths, path)
		}
	}
	return last, differentPaths, nil
}

// indexBranchCommits returns the branch's commits after the parent of the unlanded ones.
// The state records no authorship for a commit that has landed as itself. The index omits a commit that a
// committer other than committerEmail has rewritten, which may have changes that the submitter never had.
func (u *submit) indexBranchCommits(objects *history, rebuilt rebuiltSubmit, committerEmail string) (authorshipIndex, error) {
	index := authorshipIndex{}
	parents, err := u.incoming.GetParents(rebuilt.unlanded[0])
	if err != nil {
		return nil, err
	}
	if isShared, err := objects.IsAncestor(parents[0], rebuilt.oldTip); !isShared {
		return index, err
	}
	commits, err := objects.listExclusiveCommits(objects.git, rebuilt.oldTip, parents[0])
	if err != nil {
		return nil, err
	}
	for _, id := range commits {
		commit, err := objects.git.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		isOriginal := commit.Committer.Email == commit.Author.Email && commit.Committer.Time.Equal(commit.Author.Time)
		if isOriginal || commit.Committer.Email == committerEmail {
			index[u.getAuthorshipKey(commit)] = id
		}
	}
	return index, nil
}
