package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// ScopeRecord is the pushed branch that a local branch was last connected to. It is in the local branch's
// section of the configuration, which Git deletes, renames and copies with the branch.
type ScopeRecord struct {
	// Branch differs from the local branch's name after a rename.
	Branch string
	Scope  string
}

// FormatScopeKey returns the configuration key of the ScopeRecord of branch.
func FormatScopeKey(branch string) string { return "branch." + branch + ".causalscope" }

// GetScopeRecord returns the zero value if the local branch has no record.
func (c *Copy) GetScopeRecord(branch string) ScopeRecord {
	if written, exists := c.writtenScopes.Load(branch); exists {
		record, _ := written.(ScopeRecord)
		return record
	}
	name, scope, _ := strings.Cut(c.Config.Get(FormatScopeKey(branch)), " ")
	return ScopeRecord{Branch: name, Scope: scope}
}

// GetExpectedScope returns the scope that the server's branch of the local branch's name had, or "".
func (c *Copy) GetExpectedScope(branch string) string {
	if record := c.GetScopeRecord(branch); record.Branch == branch {
		return record.Scope
	}
	return ""
}

// RecordScope stores that the local branch is connected to the server's branch of its name, in scope.
// It ignores a failure, such as a locked configuration, because the next command repeats the write.
func (c *Copy) RecordScope(ctx context.Context, branch, scope string) {
	if scope == "" || branch == api.DefaultBranch || scope == c.GetExpectedScope(branch) {
		return
	}
	c.writtenScopes.Store(branch, ScopeRecord{Branch: branch, Scope: scope})
	// Git would apply the section of an absent branch to the next branch of that name.
	if tip, _ := c.ResolveCommit(ctx, api.BranchRefPrefix+branch); !tip.IsZero() {
		_ = c.Git.WriteConfig(ctx, FormatScopeKey(branch), branch+" "+scope)
	}
}

// FindResetToTrackingRef returns the target of the newest reset of branch, if that named its remote-tracking ref, or else zero.
func (c *Copy) FindResetToTrackingRef(ctx context.Context, branch string) (oid.ID, error) {
	entries, err := readReflogEntries(ctx, c.Git, api.BranchRefPrefix+branch)
	names := []string{c.GetTrackingRef(branch), c.Remote + "/" + branch, "@{u}", "@{upstream}"}
	for _, entry := range entries {
		if match := startPointPattern.FindStringSubmatch(entry.subject); match != nil {
			if match[1] == "branch: Created from" || !slices.Contains(names, match[2]) {
				break
			}
			return entry.commit, err
		}
	}
	return oid.Zero, err
}
