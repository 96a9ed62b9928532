package worktree

import (
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/git/object"
)

// ListUnindexedPaths returns at most maxCount paths at or below which is every file on disk that index lacks, ignored
// ones too. The path "." is the whole tree. It reads, concurrently, only the directories that have entries in index.
func (w Worktree) ListUnindexedPaths(index *gitindex.Index, maxCount int) []string {
	var mutex sync.Mutex
	var unindexed []string
	for directories := []string{"."}; len(directories) > 0; {
		var subdirectories []string
		RunInParallel(len(directories), func(number int) {
			indexedDirectories, others := w.classifyChildren(index, directories[number])
			mutex.Lock()
			defer mutex.Unlock()
			subdirectories, unindexed = append(subdirectories, indexedDirectories...), append(unindexed, others...)
		})
		directories = subdirectories
	}
	slices.Sort(unindexed)
	for len(unindexed) > maxCount {
		unindexed = replaceDeepestByParents(unindexed)
	}
	return unindexed
}

// classifyChildren returns the subdirectories of directory that have entries in index, and the children that index lacks.
func (w Worktree) classifyChildren(index *gitindex.Index, directory string) (indexedDirectories, unindexed []string) {
	file, err := os.Open(w.getFilePath(directory))
	if err != nil {
		return nil, []string{directory}
	}
	defer file.Close()
	children, err := file.ReadDir(0)
	if err != nil {
		return nil, []string{directory}
	}
	prefix := directory + "/"
	if directory == "." {
		prefix = ""
	}
	for _, child := range children {
		childPath := prefix + child.Name()
		switch mode := index.Find(childPath).Mode; {
		case child.Name() == ".git", mode == object.ModeGitlink && child.IsDir(), mode.IsBlob() && child.Type()&^os.ModeSymlink == 0:
		case child.IsDir() && len(index.ListBelow(childPath)) > 0:
			indexedDirectories = append(indexedDirectories, childPath)
		default:
			unindexed = append(unindexed, childPath)
		}
	}
	return indexedDirectories, unindexed
}

// replaceDeepestByParents returns sorted, distinct paths.
func replaceDeepestByParents(paths []string) []string {
	maxDepth := 0
	for _, filePath := range paths {
		maxDepth = max(maxDepth, strings.Count(filePath, "/"))
	}
	for index, filePath := range paths {
		if strings.Count(filePath, "/") == maxDepth {
			paths[index] = path.Dir(filePath)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
