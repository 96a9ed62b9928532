package history

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// maxBranchesAtCommit bounds the result of ListBranchesAt, which is sent in a URL or a password.
const maxBranchesAtCommit = 32

// ListBranchesAt returns the names, separated by spaces, of the local and remote-tracking branches at commit other than ownName,
// and of their upstreams. It returns "" if a tag is there too, or if there are too many to list.
func ListBranchesAt(ctx context.Context, repo *gitrepo.Repository, commit oid.ID, ownName string) (string, error) {
	if commit.IsZero() {
		return "", nil
	}
	output, err := repo.Git.Read(ctx, "for-each-ref", "--format=%(refname)", "--points-at="+commit.String(),
		api.BranchRefPrefix, repo.GetTrackingRef(""), "refs/tags/")
	var names []string
	for ref := range strings.FieldsSeq(output) {
		if name, isTracking := strings.CutPrefix(ref, repo.GetTrackingRef("")); isTracking {
			names = append(names, name)
		} else if name, isLocal := strings.CutPrefix(ref, api.BranchRefPrefix); isLocal {
			names = append(names, name, repo.GetUpstream(name))
		} else {
			return "", err
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" || name == "HEAD" || name == ownName })
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > maxBranchesAtCommit {
		return "", err
	}
	return strings.Join(names, " "), err
}
