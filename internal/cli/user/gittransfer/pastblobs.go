package gittransfer

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// maxWantCount keeps one request within the server's limit on a body, and bounds what an interrupted download repeats.
const maxWantCount = 100_000

// FetchPastBlobs downloads every version that the history of HEAD has of the files below directories, or of all files
// if there are none. Otherwise "git blame" and "git log -S" fetch them one request at a time. It returns their number.
// A version of an LFS file is only its pointer.
func FetchPastBlobs(ctx context.Context, repo *gitrepo.Repository, directories []string) (blobCount int, err error) {
	if repo.Head.IsZero() {
		return 0, nil
	}
	// The filters of changed paths let those commands, and the listing below, skip most commits without reading their trees.
	if err := WithProgress(repo).Run(ctx, "commit-graph", "write", "--reachable", "--changed-paths", GetProgressOption(repo)); err != nil {
		return 0, err
	}
	arguments := []string{"rev-list", "--objects", "--quiet", "--missing=print", "--full-history", repo.Head.String(), "--"}
	for _, directory := range directories {
		arguments = append(arguments, ":(literal)"+directory)
	}
	output, err := repo.Git.Read(ctx, arguments...)
	if err != nil {
		return 0, err
	}
	missing, err := oid.ParseAll(strings.ReplaceAll(output, "?", ""))
	for batch := range slices.Chunk(missing, maxWantCount) {
		if err := FetchBlobs(ctx, repo, batch); err != nil {
			return 0, err
		}
	}
	return len(missing), err
}
