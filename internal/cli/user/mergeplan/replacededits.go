package mergeplan

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/sliceutil"
)

// GroupForeignHeads returns those of paths whose head another user has pushed to another branch.
func GroupForeignHeads(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, paths []string,
) (localcarry.SourcePaths, error) {
	statuses, _, err := filestate.CheckFiles(ctx, server, reporter, api.Branch{Name: repo.Branch}, connection.GetBaseRevision(repo), sliceutil.MapSlice(paths, api.EncodePath))
	sources := localcarry.SourcePaths{}
	for index, status := range statuses {
		if head := status.Head; head != nil && !head.IsBase && head.Branch != repo.Branch && head.Author != server.Credentials.GetAccountName() {
			sources.Add(head.Author, head.Branch, paths[index])
		}
	}
	return sources, err
}

// ListOverwrittenPaths returns the files whose head the merge discards.
func (p *MergePlan) ListOverwrittenPaths() (paths []string) {
	for _, lock := range p.Locks {
		if lock.IsOverwrite {
			paths = append(paths, api.DecodePath(lock.Path))
		}
	}
	return paths
}
