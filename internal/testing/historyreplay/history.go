package historyreplay

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
)

// configurationFiles are omitted from a history, because the replay supplies its own configuration.
var configurationFiles = []string{".gitattributes", ".gitignore", ".gitmodules", ".lfsconfig"}

// fileChange is one file's change in a source commit. A blob id is empty where the file is absent.
type fileChange struct {
	path             string
	oldBlob, newBlob string
}

type sourceCommit struct {
	id      string
	changes []fileChange
}

// readHistory returns the first-parent history of revision, oldest first, with regular files only.
func readHistory(ctx context.Context, git gitcli.Runner, revision string) ([]sourceCommit, error) {
	output, err := git.Read(ctx, "log", "--first-parent", "--diff-merges=first-parent", "--root", "--reverse", "--raw",
		"--no-abbrev", "--no-renames", "--no-show-signature", "-z", "--format=%H", "--end-of-options", revision, "--")
	if err != nil {
		return nil, err
	}
	var commits []sourceCommit
	for fields := gitcli.SplitFields(output); len(fields) > 0; fields = fields[1:] {
		header, isChange := strings.CutPrefix(strings.TrimSpace(fields[0]), ":")
		if !isChange {
			commits = append(commits, sourceCommit{id: header})
			continue
		}
		fields = fields[1:]
		change, err := parseChange(header, fields[0])
		if err != nil {
			return nil, err
		}
		if change.oldBlob != change.newBlob && isReplayedPath(change.path) {
			last := &commits[len(commits)-1]
			last.changes = append(last.changes, change)
		}
	}
	return commits, nil
}

func parseChange(header, path string) (fileChange, error) {
	const regularFileModePrefix = "100"
	change := fileChange{path: path}
	var oldMode, newMode string
	if _, err := fmt.Sscan(header, &oldMode, &newMode, &change.oldBlob, &change.newBlob); err != nil {
		return change, fmt.Errorf("parse the change %q of %q: %w", header, path, err)
	}
	if !strings.HasPrefix(oldMode, regularFileModePrefix) {
		change.oldBlob = ""
	}
	if !strings.HasPrefix(newMode, regularFileModePrefix) {
		change.newBlob = ""
	}
	return change, nil
}

// isReplayedPath also excludes the paths that Git would refuse to check out.
func isReplayedPath(path string) bool {
	return !slices.ContainsFunc(strings.Split(strings.ToLower(path), "/"), func(component string) bool {
		return component == ".." || component == ".git" || slices.Contains(configurationFiles, component)
	})
}

// combineCommits merges each commit that changes no lockable file into the next one that does, or else into the last.
func combineCommits(commits []sourceCommit, isLockable func(path string) bool) []sourceCommit {
	var combined []sourceCommit
	var pending []fileChange
	for index, commit := range commits {
		pending = append(pending, commit.changes...)
		changesAsset := slices.ContainsFunc(commit.changes, func(change fileChange) bool { return isLockable(change.path) })
		if !changesAsset && index < len(commits)-1 {
			continue
		}
		if changes := combineChanges(pending); len(changes) > 0 {
			combined = append(combined, sourceCommit{id: commit.id, changes: changes})
		}
		pending = nil
	}
	return combined
}

// combineChanges returns the net effect of consecutive changes.
func combineChanges(changes []fileChange) []fileChange {
	var combined []fileChange
	indexes := map[string]int{}
	for _, change := range changes {
		if index, ok := indexes[change.path]; ok {
			combined[index].newBlob = change.newBlob
			continue
		}
		indexes[change.path] = len(combined)
		combined = append(combined, change)
	}
	return slices.DeleteFunc(combined, func(change fileChange) bool { return change.oldBlob == change.newBlob })
}
