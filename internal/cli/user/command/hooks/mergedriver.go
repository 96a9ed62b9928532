package hooks

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// DriverFiles are the arguments that Git gives a merge driver.
type DriverFiles struct {
	// Base, Ours and Theirs are temporary files. Base is empty if setup predates that argument.
	Base, Ours, Theirs string
	// Path is the file's path in the repository.
	Path string
}

// ResolveMerge is Git's merge driver for unmergeable files, in a merge, rebase, cherry-pick, revert
// or stash. It leaves the result in files.Ours. In a conflict it leaves that file intact, because
// conflict markers would be committed as an asset.
func ResolveMerge(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, files DriverFiles) error {
	reply, theirs, err := planDriverFiles(ctx, repo, server, files)
	if err != nil && !connection.IsOffline(err) {
		return cmp.Or(protectUncommittedEdit(ctx, repo, files), err)
	}
	switch merge.ChooseDriverAction(reply, theirs, len(listMergeHeads()) == 0 && repo.GetOperationInProgress() != "rebase") {
	case merge.DriverMergeLines:
		return mergeByLine(ctx, repo, files)
	case merge.DriverKeepOurs:
		return nil
	case merge.DriverTakeTheirs:
		return files.selectTheirs()
	default:
		return cmp.Or(protectUncommittedEdit(ctx, repo, files), refuseDriverFiles(files))
	}
}

func (f DriverFiles) selectTheirs() error {
	content, err := os.ReadFile(f.Theirs)
	if err != nil {
		return err
	}
	return os.WriteFile(f.Ours, content, 0o666)
}

// protectUncommittedEdit makes Git refuse a merge that conflicts at a file with an uncommitted edit. Git checks only the
// working files that the result changes. It would leave that edit in place, where "git add" makes it the resolution, and
// the server accepts a holder's resolution as an edit of the latest version.
func protectUncommittedEdit(ctx context.Context, repo *gitrepo.Repository, files DriverFiles) error {
	committed, err := repo.Trees.LookUpFile(repo.Head, files.Path)
	if err != nil {
		return err
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, []string{files.Path}, false)
	if err != nil || working[0].IsAbsent() || working[0].ID == committed.ID {
		return err
	}
	// Git protects nothing if ours is the index, as in "stash pop", or if theirs is the working file, as in "switch --merge".
	sides, err := repo.HashFiles(ctx, []string{files.Ours, files.Theirs}, "--no-filters")
	if err != nil || sides[0] != committed.ID || sides[1] == working[0].ID {
		return err
	}
	return files.selectTheirs()
}

func refuseDriverFiles(files DriverFiles) error {
	lines := advice.Message{
		explain.FormatName(files.Path) + " has two versions, and neither is known to replace the other.",
		advice.NewRemedy("Find out what to do", advice.Run("git causal status")),
	}
	if files.Base == "" {
		lines = append(lines, advice.NewRemedy("This clone's merge settings are outdated. Update them", advice.Run("git causal setup")))
	}
	return advice.Refuse(refusal.CodeMergeConflict, lines)
}

// Indexes of the commits of a merge.
const (
	baseIndex = iota
	oursIndex
	theirsIndex
)

// planDriverFiles returns the server's plan, or nil if there is none, and the revision that stands for files.Theirs.
func planDriverFiles(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, files DriverFiles) (_ *api.MergeReply, theirs string, _ error) {
	commits, err := guessDriverCommits(repo)
	if err != nil || (files.Base == "" && commits[baseIndex].IsZero()) {
		return nil, "", err
	}
	entries, err := repo.Trees.LookUpVersions(files.Path, commits...)
	if err != nil {
		return nil, "", err
	}
	branch, err := branches.FindOperationBranch(ctx, repo, server)
	if err != nil {
		return nil, "", err
	}
	var query positions.PositionQuery
	for index, temporaryFile := range []string{files.Base, files.Ours, files.Theirs} {
		content, err := hashDriverFile(ctx, repo, temporaryFile, entries[index], index == baseIndex)
		if err != nil {
			return nil, "", err
		}
		// A commit places content exactly. Content alone can match several links.
		if !commits[index].IsZero() && content.ID == entries[index].ID {
			query.Commits = append(query.Commits, commits[index])
		} else {
			query.AddVirtualCommit([]trees.File{content})
		}
	}
	revisions := connection.FormatIDs(query.Commits)
	request := api.MergeRequest{
		Scope: branch.Scope, Kind: api.MergeKindFile, ConflictPaths: []string{api.EncodePath(files.Path)},
		Base: revisions[baseIndex], Ours: revisions[oursIndex], Theirs: revisions[theirsIndex],
	}
	request.Drafts, err = positions.DescribeDrafts(ctx, repo, query)
	if err != nil {
		return nil, "", err
	}
	reply, _, err := server.PlanMerge(ctx, request)
	if err != nil {
		return nil, "", err
	}
	return &reply, request.Theirs, nil
}

// guessDriverCommits returns the base, ours and theirs, with zero for an unknown one. Git gives a
// driver no commits, but "git merge" names the other side in a variable GITHEAD_<id>.
func guessDriverCommits(repo *gitrepo.Repository) (commits []oid.ID, err error) {
	commits = []oid.ID{baseIndex: oid.Zero, oursIndex: repo.Head, theirsIndex: oid.Zero}
	if mergeHeads := listMergeHeads(); len(mergeHeads) == 1 {
		commits[theirsIndex] = mergeHeads[0]
		commits[baseIndex], err = repo.Ancestry.FindMergeBase(repo.Head, mergeHeads[0])
	}
	return commits, err
}

func listMergeHeads() []oid.ID {
	var mergeHeads []oid.ID
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if text, isMergeHead := strings.CutPrefix(name, "GITHEAD_"); isMergeHead {
			if commit, err := oid.Parse(text); err == nil {
				mergeHeads = append(mergeHeads, commit)
			}
		}
	}
	return mergeHeads
}

// hashDriverFile returns guessed if there is no temporaryFile. Git passes an empty base for a file that both sides
// added.
func hashDriverFile(
	ctx context.Context, repo *gitrepo.Repository, temporaryFile string, guessed trees.File, isBase bool,
) (trees.File, error) {
	if temporaryFile == "" {
		return guessed, nil
	}
	if info, err := os.Stat(temporaryFile); err != nil || (isBase && info.Size() == 0) {
		return trees.File{Path: guessed.Path}, err
	}
	ids, err := repo.HashFiles(ctx, []string{temporaryFile}, "--no-filters")
	if err != nil {
		return trees.File{}, err
	}
	return trees.File{Path: guessed.Path, Mode: object.ModeFile, ID: ids[0]}, nil
}

// mergeByLine serves a file that only this branch's attributes mark as unmergeable.
func mergeByLine(ctx context.Context, repo *gitrepo.Repository, files DriverFiles) error {
	content, err := os.ReadFile(files.Ours)
	if err != nil {
		return err
	}
	if _, isPointer := lfspointer.Parse(content); isPointer || files.Base == "" {
		return cmp.Or(protectUncommittedEdit(ctx, repo, files), refuseDriverFiles(files))
	}
	err = repo.Git.Run(
		ctx, "merge-file", "-L", "ours", "-L", "base", "-L", "theirs", "--", files.Ours, files.Base, files.Theirs,
	)
	if _, isConflict := errors.AsType[*gitcli.Error](err); isConflict {
		return advice.Refuse(
			refusal.CodeMergeConflict, explain.FormatName(files.Path)+" has conflicts. Resolve them in a text editor.",
		)
	}
	return err
}
