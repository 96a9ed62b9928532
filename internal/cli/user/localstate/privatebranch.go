package localstate

import (
	"encoding/json"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// PrivateBranch is what a working copy remembers of its private branch on the server. It is
// no remote-tracking ref, because its tip is unpushed as far as any shared branch is concerned.
type PrivateBranch struct {
	// Tip is a carry, and Parent is the commit of a shared branch that it is a child of.
	Tip    oid.ID `json:"tip"`
	Parent oid.ID `json:"parent"`
	// LocalBranch is the branch for which the carry was made.
	LocalBranch string `json:"local_branch"`
}

const privateBranchName = "causal-private-branch.json"

func getPrivateBranchPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.GitDirectory, privateBranchName)
}

// ReadPrivateBranch returns the zero value if there is none. So it does for an
// unreadable record, which costs the next sync one more push.
func ReadPrivateBranch(repo *gitrepo.Repository) PrivateBranch {
	var branch PrivateBranch
	encoded, err := os.ReadFile(getPrivateBranchPath(repo))
	if err != nil || json.Unmarshal(encoded, &branch) != nil {
		return PrivateBranch{}
	}
	return branch
}

// WritePrivateBranch records a private branch that the server has accepted.
func WritePrivateBranch(repo *gitrepo.Repository, branch PrivateBranch) error {
	return atomicfile.WriteJSON(getPrivateBranchPath(repo), branch)
}

// ForgetPrivateBranch deletes the record, if there is one.
func ForgetPrivateBranch(repo *gitrepo.Repository) error {
	return gitrepo.IgnoreAbsence(os.Remove(getPrivateBranchPath(repo)))
}
