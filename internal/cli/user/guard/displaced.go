package guard

import (
	"slices"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/sets"
)

// displacement has the untracked files whose commit would delete entries that no scan reports as missing, such as those
// outside the sparse checkout. A new file displaces the entries below its path, and a new directory the file at its own.
type displacement struct {
	newPaths []string
	// collidingPaths are the names that a file and a directory would share.
	collidingPaths []string
}

func findDisplacement(repo *gitrepo.Repository, changes []snapshot.Change, isSelected func(path string) bool) (displacement, error) {
	var found displacement
	paths := snapshot.ListChangedPaths(changes, func(change snapshot.Change) bool {
		return change.IsUnstaged && !change.IsUnstagedDelete && isSelected(change.Path) && !strings.HasSuffix(change.Path, "/")
	})
	if len(paths) == 0 {
		return found, nil
	}
	index, err := repo.Index.Read()
	if err != nil {
		return found, err
	}
	if index, err = index.Expand(paths, repo.Objects.ReadTree); err != nil {
		return found, err
	}
	isChanged := sets.FromSlice(sliceutil.MapSlice(changes, GetChangedPath))
	isHidden := func(entry gitindex.Entry) bool { return entry.Mode != 0 && !isChanged[entry.Path] }
	for _, path := range paths {
		collidingPath := path
		if !slices.ContainsFunc(index.ListBelow(path), isHidden) {
			collidingPath = gitrepo.GetParent(path)
			for collidingPath != "" && !isHidden(index.Find(collidingPath)) {
				collidingPath = gitrepo.GetParent(collidingPath)
			}
		}
		if collidingPath != "" {
			found.newPaths = append(found.newPaths, path)
			found.collidingPaths = append(found.collidingPaths, collidingPath)
		}
	}
	found.collidingPaths = sliceutil.ListDistinct(found.collidingPaths)
	return found, nil
}

func (d displacement) describe(repo *gitrepo.Repository, consequence string) advice.Message {
	return advice.Message{
		"A commit of " + refusal.SummarizePaths(d.newPaths) + " would delete what the branch has at " +
			refusal.SummarizePaths(d.collidingPaths) + ", which is not checked out here." + consequence,
		"Rename your file or directory, or list it in .git/info/exclude.",
		advice.NewRemedy("Or, to delete the branch's files on purpose, stage that", buildGitCommand(repo, "git rm -r --quiet --cached --sparse", d.collidingPaths)),
	}
}

// RefuseDisplacingChanges refuses to commit a file in place of entries that the user has never seen as deleted.
func RefuseDisplacingChanges(repo *gitrepo.Repository, changes []snapshot.Change, selectors []pathspec.Selector) error {
	found, err := findDisplacement(repo, changes, pathspec.NewFilter(selectors).Match)
	if err != nil || len(found.newPaths) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits, found.describe(repo, " Nothing was committed."))
}

// markDisplacingChanges corrects the reports of the files that RefuseDisplacingChanges refuses.
func markDisplacingChanges(repo *gitrepo.Repository, reporter notice.Reporter, changes []snapshot.Change, reports []filestate.FileReport) error {
	found, err := findDisplacement(repo, changes, func(string) bool { return true })
	if err != nil || len(found.newPaths) == 0 {
		return err
	}
	isDisplacing := pathspec.MatchFiles(found.newPaths)
	for index := range reports {
		if isDisplacing(reports[index].Path) {
			reports[index].IsSafeToPush = false
		}
	}
	notice.NotifyInfo(reporter, found.describe(repo, ""))
	return nil
}
