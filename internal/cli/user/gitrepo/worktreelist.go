package gitrepo

import (
	"context"
	"os"
	"strings"

	"causal.example/causal/internal/cli/user/worktree"
)

// listedWorktree is a working tree of the clone. branch is empty if its HEAD is detached.
type listedWorktree struct{ directory, branch string }

// listWorktrees omits a working tree that was deleted, or whose disk is absent.
func (repo *Repository) listWorktrees(ctx context.Context) ([]listedWorktree, error) {
	output, err := repo.Git.Read(ctx, "worktree", "list", "--porcelain", "-z")
	var worktrees []listedWorktree
	for record := range strings.SplitSeq(output, "\x00\x00") {
		directory, _, _ := strings.Cut(strings.TrimPrefix(record, "worktree "), "\x00")
		_, branch, _ := strings.Cut(record, "\x00branch refs/heads/")
		branch, _, _ = strings.Cut(branch, "\x00")
		if _, err := os.Stat(directory); worktree.MayExist(err) {
			worktrees = append(worktrees, listedWorktree{directory, branch})
		}
	}
	return worktrees, err
}
