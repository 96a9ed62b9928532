package history

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/sliceutil"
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
	tags, tagError := repo.Refs.ListIDs(ctx, "refs/tags/")
	localTips, localError := repo.ListRefs(ctx, api.BranchRefPrefix, api.BranchRefPrefix)
	trackingTips, trackingError := repo.ListTrackingTips(ctx)
	err := cmp.Or(tagError, localError, trackingError)
	for _, tag := range tags {
		if target, err := repo.Objects.Peel(tag); err != nil || target == commit {
			return "", err
		}
	}
	var names []string
	for name, tip := range trackingTips {
		if tip == commit {
			names = append(names, name)
		}
	}
	for name, tip := range localTips {
		if tip == commit {
			names = append(names, name, repo.GetUpstream(name))
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" || name == "HEAD" || name == ownName })
	if names = sliceutil.ListDistinct(names); len(names) > maxBranchesAtCommit {
		return "", err
	}
	return strings.Join(names, " "), err
}
