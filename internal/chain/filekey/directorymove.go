package filekey

import "path"

// MinMovedFileCount is the number of files that must have left a directory before a submit treats it as moved.
// A move of a directory's only file is usually no move of the directory.
const MinMovedFileCount = 2

// FindMoveSources selects the directories above at least minFileCount of movedPaths, not counting the sidecars of
// those files. One file suffices if its key is in isAdded, which means that only the spelling of its path has changed.
func FindMoveSources(movedPaths []string, isAdded map[Key]bool, minFileCount int) map[string]bool {
	isMoved := make(map[Key]bool, len(movedPaths))
	for _, movedPath := range movedPaths {
		isMoved[FromPath(movedPath)] = true
	}
	fileCounts, isSource := map[string]int{}, map[string]bool{}
	for _, movedPath := range movedPaths {
		key := FromPath(movedPath)
		if owner, isSidecar := GetSidecarOwner(key); isSidecar && isMoved[owner] {
			continue
		}
		for directory := path.Dir(movedPath); directory != "."; directory = path.Dir(directory) {
			if fileCounts[directory]++; fileCounts[directory] >= minFileCount || isAdded[key] {
				isSource[directory] = true
			}
		}
	}
	return isSource
}
