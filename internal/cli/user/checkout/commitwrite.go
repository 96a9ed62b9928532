package checkout

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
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

// writeCommit commits plan.Files on top of repo.Head, at a cost that depends only on their number.
func writeCommit(ctx context.Context, repo *gitrepo.Repository, plan CommitPlan, message string) error {
	if message = cleanMessage(message); message == "" {
		return errors.New("the commit message is empty")
	}
	tree, err := repo.Trees.GetRoot(repo.Head)
	if err == nil {
		tree, err = repo.Trees.Edit(tree, plan.Files)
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
	transaction, err := prepareHeadTransaction(ctx, repo, commit, action+subject)
	if err != nil {
		return cmp.Or(requireSameHead(ctx, repo), err)
	}
	defer transaction.close()
	return stagePlan(ctx, repo, plan, func() error { return transaction.commit(context.WithoutCancel(ctx)) })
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
