package checkout

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// needsGitCommit reports that "git commit" has more to do than store a commit: it runs a hook that can change, refuse or
// amend the commit, cleans the message by the user's setting, or concludes a squash. It examines every file of the index.
func needsGitCommit(repo *gitrepo.Repository) bool {
	hasHook := func(name string) bool { return snapshot.MayHaveHook(repo, name) }
	hasFile := func(name string) bool {
		_, err := os.Lstat(filepath.Join(repo.GitDirectory, name))
		return worktree.MayExist(err)
	}
	return slices.ContainsFunc([]string{"pre-commit", "prepare-commit-msg", "commit-msg", "post-commit"}, hasHook) ||
		slices.ContainsFunc([]string{"SQUASH_MSG", "MERGE_MSG", "MERGE_RR"}, hasFile) ||
		repo.Config.Get("commit.cleanup") != "" || !repo.ReadPseudoRef(gitrepo.AutostashRefName).IsZero()
}

// runGitCommit commits index, with the entries of unselected in place of their staged versions.
func runGitCommit(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, unselected []gitindex.Entry, message string) error {
	git := repo.Git
	if len(unselected) > 0 {
		// "git commit PATHS" would take the working files, even one that the user has removed from the index.
		directory, err := os.MkdirTemp("", "git-causal-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if index, err = index.Replace(unselected, repo.Objects.ReadTree); err != nil {
			return err
		}
		if err := index.WriteCopy(filepath.Join(directory, "index")); err != nil {
			return err
		}
		git = git.WithEnvironment("GIT_INDEX_FILE="+filepath.Join(directory, "index"), worktree.SkipVariable+"=1")
	}
	err := git.Run(ctx, "commit", "--quiet", "--message="+message)
	if err == nil {
		repo.Head, err = repo.ResolveCommit(ctx, "HEAD")
	}
	return err
}

// writeCommit commits files on top of repo.Head, at a cost that depends only on their number. It fails if HEAD has moved.
func writeCommit(ctx context.Context, repo *gitrepo.Repository, files []trees.File, message string) error {
	if message = cleanMessage(message); message == "" {
		return errors.New("the commit message is empty")
	}
	tree, err := repo.Trees.GetRoot(repo.Head)
	if err == nil {
		tree, err = repo.Trees.Edit(tree, files)
	}
	if err != nil {
		return err
	}
	parents, action := []oid.ID{repo.Head}, "commit: "
	if repo.Head.IsZero() {
		parents, action = nil, "commit (initial): "
	}
	commit, err := repo.GetCommitWriter().Create(ctx, tree, message, parents...)
	if err != nil {
		return err
	}
	subject, _, _ := strings.Cut(message, "\n")
	update := refdb.Update{Name: refdb.BranchPrefix + repo.Branch, New: commit, Old: &repo.Head}
	if err := refdb.Apply(ctx, repo.Git, action+subject, update); err != nil {
		return err
	}
	repo.Head = commit
	return nil
}

// cleanMessage is git-stripspace(1): it removes white space at the ends of lines, and leading, trailing and repeated empty lines.
func cleanMessage(message string) string {
	var cleaned strings.Builder
	hasEmptyLine := false
	for line := range strings.Lines(message) {
		if line = strings.TrimRight(line, " \t\r\n"); line == "" {
			hasEmptyLine = cleaned.Len() > 0
			continue
		}
		if hasEmptyLine {
			cleaned.WriteByte('\n')
		}
		cleaned.WriteString(line + "\n")
		hasEmptyLine = false
	}
	return cleaned.String()
}
