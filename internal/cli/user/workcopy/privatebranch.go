package workcopy

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/atomicfile"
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

func (c *Copy) getPrivateBranchPath() string { return filepath.Join(c.gitDirectory, privateBranchName) }

// ReadPrivateBranch returns the zero value if there is none. So it does for an
// unreadable record, which costs the next sync one more push.
func (c *Copy) ReadPrivateBranch() PrivateBranch {
	var branch PrivateBranch
	encoded, err := os.ReadFile(c.getPrivateBranchPath())
	if err != nil || json.Unmarshal(encoded, &branch) != nil {
		return PrivateBranch{}
	}
	return branch
}

// WritePrivateBranch records a private branch that the server has accepted.
func (c *Copy) WritePrivateBranch(branch PrivateBranch) error {
	encoded, err := json.Marshal(branch)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(c.getPrivateBranchPath(), encoded, 0o666)
}

// ForgetPrivateBranch deletes the record, if there is one.
func (c *Copy) ForgetPrivateBranch() error {
	err := os.Remove(c.getPrivateBranchPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// FindBaseRevision returns the newest pushed ancestor of HEAD, or zero if it has
// none. That is the tip of the private branch while HEAD builds on it. It sets SharedBase.
func (c *Copy) FindBaseRevision(ctx context.Context) (oid.ID, error) {
	base, err := c.findSharedBase(ctx)
	c.SharedBase = base
	private := c.ReadPrivateBranch()
	if err != nil || private.Tip.IsZero() || private.Parent != base {
		return base, err
	}
	// The command also fails for a carry that Git has pruned, which is no ancestor either.
	isAncestor := private.Tip == c.Head ||
		c.Git.Run(ctx, "merge-base", "--is-ancestor", private.Tip.String(), c.Head.String()) == nil
	if isAncestor {
		return private.Tip, nil
	}
	return base, ctx.Err()
}
