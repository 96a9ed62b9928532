package repo

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// authorshipIndex maps results of getAuthorshipKey to their commits.
type authorshipIndex map[state.Key[oid.ID]]oid.ID

// getAuthorshipKey returns a key that commit shares with its amended versions.
func (u *submit) getAuthorshipKey(commit *object.Commit) state.Key[oid.ID] {
	return u.request.getKeys().CopiedAuthorship(fmt.Sprintln(u.request.Caller.Name, commit.Parents, commit.Author.Email, commit.Author.Time.Unix()))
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
		recorded, _ := key.Get(objects.reader)
		original := cmp.Or(recorded, branchCommits[key])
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
	return explain.RefuseAmendedSubmit(overlapPath, state.GetBranchName(u.refName), amended.String())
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
