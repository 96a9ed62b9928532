package gitrepo

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

// AutostashRefName names the stash of merge.autoStash while a merge or squash is unfinished.
const AutostashRefName = "MERGE_AUTOSTASH"

// GetOperationBranch returns the current branch, which during a rebase is the branch being rebased.
func (repo *Repository) GetOperationBranch() string {
	for _, directory := range []string{"rebase-merge", "rebase-apply"} {
		content, _ := os.ReadFile(
			filepath.Join(repo.GitDirectory, directory, "head-name"),
		) // It is absent outside a rebase.
		if branch, isBranch := strings.CutPrefix(strings.TrimSpace(string(content)), "refs/heads/"); isBranch {
			return branch
		}
	}
	return repo.Branch
}

// GetMergeHead returns the commit that an unfinished merge brings in, or zero.
func (repo *Repository) GetMergeHead() oid.ID { return repo.ReadPseudoRef("MERGE_HEAD") }

// GetIncomingCommit returns the commit that an unfinished merge, rebase or cherry-pick stopped at, or zero.
func (repo *Repository) GetIncomingCommit() oid.ID {
	if repo.GetOperationInProgress() == "rebase" {
		return repo.ReadPseudoRef("REBASE_HEAD")
	}
	return cmp.Or(repo.GetMergeHead(), repo.ReadPseudoRef("CHERRY_PICK_HEAD"))
}

// ReadPseudoRef returns the commit of a ref such as MERGE_HEAD, or zero outside its operation.
func (repo *Repository) ReadPseudoRef(name string) oid.ID {
	// Like the read of a file, this cannot be canceled.
	commit, _ := repo.Refs.Read(context.Background(), name)
	return commit
}

// GetOperationInProgress returns the Git subcommand that stopped halfway, such
// as "merge", or "" if there is none.
func (repo *Repository) GetOperationInProgress() string {
	for _, operation := range []struct{ file, subcommand string }{
		{"rebase-merge", "rebase"}, {"rebase-apply/applying", "am"}, {"rebase-apply", "rebase"}, {"MERGE_HEAD", "merge"},
		{"CHERRY_PICK_HEAD", "cherry-pick"}, {"REVERT_HEAD", "revert"},
	} {
		if _, err := os.Stat(filepath.Join(repo.GitDirectory, operation.file)); worktree.MayExist(err) || (strings.HasSuffix(operation.file, "_HEAD") && !repo.ReadPseudoRef(operation.file).IsZero()) {
			return operation.subcommand
		}
	}
	// "git commit" concludes one step of several. The file is absent outside such a sequence.
	steps, _ := os.ReadFile(filepath.Join(repo.GitDirectory, "sequencer", "todo"))
	action, _, _ := strings.Cut(string(steps), " ")
	return map[string]string{"pick": "cherry-pick", "revert": "revert"}[action]
}
