package carry

import (
	"maps"
	"slices"

	"causal.example/causal/internal/git/filekey"
)

// JoinGroups makes the files with equal groups need each other. groups is in the order of files.
func JoinGroups(files []File, groups []int) {
	firstIndexes := map[int]int{}
	for index := range files {
		first, isKnown := firstIndexes[groups[index]]
		if !isKnown {
			first, firstIndexes[groups[index]] = index, index
		}
		// Edges to and from one member keep the record linear in its files.
		files[index].Dependencies = append(files[index].Dependencies, files[first].GetKey())
		if isKnown {
			files[first].Dependencies = append(files[first].Dependencies, files[index].GetKey())
		}
	}
}

// addMissingDependencies upgrades a record from before File.Dependencies. Any file that came along may serve any other.
func addMissingDependencies(files []File) {
	hasDependencies := slices.ContainsFunc(files, func(file File) bool { return len(file.Dependencies) > 0 })
	hasCompanion := slices.ContainsFunc(files, func(file File) bool { return !file.IsRequested || file.IsAbsent() })
	if !hasDependencies && hasCompanion {
		JoinGroups(files, make([]int, len(files)))
	}
}

// FindNeeded returns the carried files that isSelected accepts, and all that those or amended files need.
func (h *History) FindNeeded(isSelected func(filekey.Key) bool) map[filekey.Key]bool {
	queue := slices.Clone(h.amended)
	for key := range h.Files {
		if isSelected(key) {
			queue = append(queue, key)
		}
	}
	isNeeded := map[filekey.Key]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		if key := queue[0]; !isNeeded[key] {
			isNeeded[key], queue = true, append(queue, h.dependencies[key]...)
		}
	}
	maps.DeleteFunc(isNeeded, func(key filekey.Key, _ bool) bool { return h.Files[key].Path == "" })
	return isNeeded
}

// ForgetDependencies removes the dependencies of the files in isDecided, for which a new carry records a later choice.
// Another file may have reached its own dependencies through one of them, so it inherits those. Remove stores the result.
func (h *History) ForgetDependencies(isDecided map[filekey.Key]bool) {
	var forgotten []filekey.Key
	for key := range isDecided {
		forgotten = append(forgotten, h.dependencies[key]...)
		delete(h.dependencies, key)
	}
	forgotten = slices.DeleteFunc(forgotten, func(key filekey.Key) bool { return isDecided[key] })
	if len(forgotten) == 0 {
		return
	}
	for key, dependencies := range h.dependencies {
		if slices.ContainsFunc(dependencies, func(dependency filekey.Key) bool { return isDecided[dependency] }) {
			h.dependencies[key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(dependencies, forgotten))))
		}
	}
	for _, files := range h.filesByCommit {
		for index := range files {
			files[index].Dependencies = h.dependencies[files[index].GetKey()]
			if len(files[index].Dependencies) == 0 { // A record without any is taken for one of an earlier release.
				files[index].Dependencies = []filekey.Key{files[index].GetKey()}
			}
		}
	}
	h.hasNewDependencies = true
}
