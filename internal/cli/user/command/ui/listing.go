package ui

import (
	"context"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
)

const (
	listingPageSize = 100
	// checkTimeout limits the server's check of a listing, which then has the states of the clone's view.
	checkTimeout = 5 * time.Second
)

type listingQuery struct {
	// directory applies without search and onlyLocked. Each word of search must be in a file's path.
	directory, search string
	onlyLocked        bool
	offset            int
	// isLocal answers from the clone's view, without a round trip.
	isLocal bool
}

// listing is one page of the files and directories of HEAD. Its reports ignore local changes, which the status has.
type listing struct {
	Entries  []listingEntry `json:"entries"`
	PageSize int            `json:"page_size"`
	HasMore  bool           `json:"has_more"`
	// IsBranchBehind reports that the server's branch has commits that HEAD lacks.
	IsBranchBehind bool `json:"is_branch_behind"`
}

type listingEntry struct {
	filestate.FileReport
	IsDirectory bool `json:"is_directory"`
	// IsOmitted reports that the sparse checkout lacks the file, or all of the directory. IsPartial reports that it lacks subdirectories.
	IsOmitted bool `json:"is_omitted"`
	IsPartial bool `json:"is_partial"`
}

// listFiles subscribes to the listed paths before it reads their states, so that no change is missed.
func (m *monitor) listFiles(ctx context.Context, query listingQuery) (listing, error) {
	if query.onlyLocked {
		m.subscribeToPaths([]string{everyPath})
	}
	clone := m.getClone()
	found, err := m.findFiles(ctx, clone, query, query.offset+listingPageSize+1)
	if err != nil {
		return listing{}, err
	}
	found = found[min(query.offset, len(found)):]
	result := listing{Entries: []listingEntry{}, PageSize: listingPageSize, HasMore: len(found) > listingPageSize}
	found = found[:min(listingPageSize, len(found))]
	cone, err := pathspec.ReadCone(clone.Repo)
	if err != nil {
		cone = pathspec.Cone{""} // No directory can be added to a sparse checkout with patterns.
	}
	files := changeset.LocalFiles{}
	for _, file := range found {
		if file.Mode != object.ModeTree {
			files.Add(file.Path)
		}
	}
	m.subscribeToPaths(files.ListPaths())
	var reports []filestate.FileReport
	if !query.isLocal {
		reports, result.IsBranchBehind, err = checkOnline(ctx, clone, files)
	}
	if query.isLocal || err != nil {
		if reports, err = m.view.checkFiles(ctx, clone, files); err != nil {
			return result, err
		}
	}
	reportsByKey := map[filekey.Key]filestate.FileReport{}
	for _, report := range reports {
		reportsByKey[filekey.FromPath(report.Path)] = report
	}
	for _, file := range found {
		entry := listingEntry{FileReport: reportsByKey[filekey.FromPath(file.Path)], IsOmitted: !cone.HasFile(file.Path)}
		if entry.Path = file.Path; file.Mode == object.ModeTree {
			entry.IsDirectory, entry.IsOmitted = true, !cone.HasDirectory(file.Path)
			entry.IsPartial = !slices.ContainsFunc(cone, func(listed string) bool { return strings.HasPrefix(file.Path+"/", listed) })
		}
		result.Entries = append(result.Entries, entry)
	}
	return result, nil
}

// findFiles returns the matches of query, of a search at most maxCount. Directories precede files.
func (m *monitor) findFiles(ctx context.Context, clone *workspace.Workspace, query listingQuery, maxCount int) (found []trees.File, _ error) {
	repo, words := clone.Repo, strings.Fields(string(filekey.FromPath(strings.ReplaceAll(query.search, `\`, "/"))))
	isMatch := func(path string) bool {
		key := string(filekey.FromPath(path))
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(key, word) })
	}
	if query.onlyLocked {
		view, err := m.view.read(ctx, clone, nil)
		for _, lock := range view.Locks {
			if isMatch(lock.Path + " " + lock.Owner.Name) {
				found = append(found, trees.File{Path: lock.Path})
			}
		}
		slices.SortFunc(found, func(left, right trees.File) int { return strings.Compare(left.Path, right.Path) })
		return found, err
	}
	if len(words) == 0 {
		return listDirectory(repo, query.directory)
	}
	ctx, stopWalk := context.WithCancel(ctx)
	defer stopWalk()
	err := repo.Trees.WalkFiles(repo.Head, "", func(file trees.File) error {
		if isMatch(file.Path) {
			if found = append(found, file); len(found) == maxCount {
				stopWalk()
			}
		}
		return ctx.Err()
	})
	if len(found) == maxCount {
		return found, nil
	}
	return found, err
}

func listDirectory(repo *gitrepo.Repository, path string) ([]trees.File, error) {
	root, err := repo.Trees.GetRoot(repo.Head)
	if err != nil {
		return nil, err
	}
	directory, err := repo.Trees.LookUpExact(root, path)
	if err != nil || directory.Mode != object.ModeTree {
		return nil, err
	}
	entries, err := repo.Trees.ListEntries(directory.ID)
	var directories, files []trees.File
	for _, entry := range entries {
		if entry.Mode == object.ModeTree {
			directories = append(directories, trees.NewChild(directory, entry))
		} else if entry.Mode.IsBlob() {
			files = append(files, trees.NewChild(directory, entry))
		}
	}
	return append(directories, files...), err
}

func checkOnline(ctx context.Context, clone *workspace.Workspace, files changeset.LocalFiles) (_ []filestate.FileReport, isBranchBehind bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	branch, err := branches.FindOperationBranch(ctx, clone.Repo, clone.Server)
	if err != nil {
		return nil, false, err
	}
	hasTip, _ := positions.ContainsRevision(clone.Repo, clone.Repo.Head, branch.Tip) // The clone may lack that commit.
	reports, err := filestate.NewChecker(clone.Repo, clone.Server, clone.Store, clone.Reporter).CheckOnline(ctx, branch, files)
	return reports, !hasTip && branch.Tip != "" && branch.Name == clone.Repo.Branch, err
}
