package history

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/oid"
)

// FileCommit is a commit that changed a file.
type FileCommit struct {
	Revision oid.ID `json:"revision"`
	// Path is where the file was after the commit.
	Path string `json:"path"`
	// Author is the name in the commit, which need not be a login.
	Author  string    `json:"author"`
	Time    time.Time `json:"time"`
	Subject string    `json:"subject"`
}

// ListFileCommits returns up to maxCount ancestors of tip that changed the file at path, newest first. It follows
// the moves that kept the content, and those in sourcePaths, by commit. Unlike "git log --follow" it reads no blob.
func ListFileCommits(
	ctx context.Context, repo *gitrepo.Repository, tip oid.ID, path string, sourcePaths map[oid.ID]string, maxCount int,
) ([]FileCommit, error) {
	var commits []FileCommit
	for !tip.IsZero() && len(commits) < maxCount {
		ids, err := gitrepo.ReadIDs(ctx, repo.Git, "rev-list", "--max-count="+strconv.Itoa(maxCount-len(commits)),
			tip.String(), "--", ":(literal)"+path)
		if err != nil {
			return nil, err
		}
		tip = oid.Zero
		for _, id := range ids {
			commit, err := repo.Objects.ReadCommit(id)
			if err != nil {
				return nil, err
			}
			subject, _, _ := strings.Cut(commit.Message, "\n")
			commits = append(commits, FileCommit{id, path, commit.Author.Name, commit.Author.Time, subject})
			if len(commit.Parents) == 0 {
				continue
			}
			sourcePath, isKnown := sourcePaths[id]
			if !isKnown {
				sourcePath, err = findIdenticalSource(repo, commit.Parents[0], id, path)
			}
			if err != nil {
				return nil, err
			}
			if sourcePath != "" {
				tip, path = commit.Parents[0], sourcePath
				break
			}
		}
	}
	return commits, nil
}

// findIdenticalSource returns the file that commit deleted while it created path with the same content, or "".
func findIdenticalSource(repo *gitrepo.Repository, parent, commit oid.ID, path string) (string, error) {
	versions, err := repo.Trees.LookUpVersions(path, parent, commit)
	if err != nil || versions[1].IsAbsent() {
		return "", err
	}
	if !versions[0].IsAbsent() {
		if versions[0].Path == path {
			return "", nil
		}
		return versions[0].Path, nil // Only the letter case changed.
	}
	differences, err := repo.Trees.Diff(parent, commit)
	index := slices.IndexFunc(differences, func(difference trees.Difference) bool {
		return difference.New.IsAbsent() && difference.Old.ID == versions[1].ID
	})
	if index < 0 {
		return "", err
	}
	return differences[index].Old.Path, err
}
