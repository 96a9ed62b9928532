package reference

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
)

// ChangeKind says how a file of another branch differs from the carry's parent.
type ChangeKind int

// Kinds of a Change.
const (
	// Added marks a file that the branch has added and the parent lacks.
	Added ChangeKind = iota
	// Modified marks a file that the branch has changed and the parent has in another version.
	Modified
	// Deleted marks a file that the branch has deleted and the parent has.
	Deleted
)

// Change is a file of the other branch that the carry's parent lacks in that version.
type Change struct {
	Path string
	Kind ChangeKind
	// OwnerPath is set for a sidecar. Assets refer to its owner.
	OwnerPath string
}

// Branch is the work from the merge base up to the revision that some files are carried from.
type Branch struct {
	Changes []Change
	// Commits has the paths that each of its commits has changed.
	Commits [][]string
	// MovedTo has, by path, the current paths of a file that a stored move took from there.
	MovedTo map[string][]string
	// TransientPaths are those that the branch has added and removed again. A carry has no stored move of them.
	TransientPaths []string
}

// Referrer is a carried file and the result of its search.
type Referrer struct {
	Path string
	Result
}

// Decision is the result of Decide. Its paths are those of changes.
type Decision struct {
	// Needed maps the path of a referrer to the files that the carry takes for it.
	Needed map[string][]string
	// Related maps each file that a referrer of an unknown format may need, although its search did not find it, to
	// the index of one such referrer. The user must choose whether the carry takes it.
	Related map[string]int
}

// ListTargets returns the paths to search for in the files at referrerPaths: those that have a candidate among their changes.
func (b Branch) ListTargets(referrerPaths []string) (targets []string) {
	commitsByGroup, isShared := b.groupCommits(), map[int]bool{}
	for _, referrerPath := range referrerPaths {
		for _, commit := range commitsByGroup[getGroupKey(referrerPath)] {
			isShared[commit] = true
		}
	}
	for target, changes := range b.groupChanges() {
		if slices.ContainsFunc(changes, func(change Change) bool { return change.Kind == Added }) ||
			slices.ContainsFunc(commitsByGroup[getGroupKey(target)], func(commit int) bool { return isShared[commit] }) {
			targets = append(targets, target)
		}
	}
	slices.Sort(targets)
	return targets
}

// groupCommits returns, by getGroupKey, the ascending indexes of the commits that change a file or its sidecars,
// also at a path that the file was moved from.
func (b Branch) groupCommits() map[filekey.Key][]int {
	commitsByGroup, destinations := map[filekey.Key][]int{}, map[filekey.Key][]string{}
	for source, paths := range b.MovedTo {
		destinations[getGroupKey(source)] = append(destinations[getGroupKey(source)], paths...)
	}
	for commit, paths := range b.Commits {
		for _, changedPath := range paths {
			group := getGroupKey(changedPath)
			commitsByGroup[group] = append(commitsByGroup[group], commit)
			for _, destination := range destinations[group] {
				commitsByGroup[getGroupKey(destination)] = append(commitsByGroup[getGroupKey(destination)], commit)
			}
		}
	}
	b.addTransientCommits(commitsByGroup)
	return commitsByGroup
}

// addTransientCommits gives each added file the commits of the transient paths that share a commit with it, directly
// or through other such paths. Any of them may be an earlier path of that file.
func (b Branch) addTransientCommits(commitsByGroup map[filekey.Key][]int) {
	if len(b.TransientPaths) == 0 {
		return
	}
	// components has one label per commit. Commits that change the same transient path have the same label.
	components := make([]int, len(b.Commits))
	for commit := range components {
		components[commit] = commit
	}
	for _, transientPath := range b.TransientPaths {
		commits := commitsByGroup[getGroupKey(transientPath)]
		for _, commit := range commits {
			oldLabel, newLabel := components[commit], components[commits[0]]
			for index := 0; oldLabel != newLabel && index < len(components); index++ {
				if components[index] == oldLabel {
					components[index] = newLabel
				}
			}
		}
	}
	commitsByLabel := map[int][]int{}
	for commit, label := range components {
		commitsByLabel[label] = append(commitsByLabel[label], commit)
	}
	for _, change := range b.Changes {
		if change.Kind != Added || change.OwnerPath != "" {
			continue
		}
		group, commits := getGroupKey(change.Path), []int(nil)
		for _, commit := range commitsByGroup[group] {
			commits = append(commits, commitsByLabel[components[commit]]...)
		}
		slices.Sort(commits)
		commitsByGroup[group] = slices.Compact(commits)
	}
}

// groupChanges returns, by target, the changes that a reference to it needs. The carry of an owner includes its
// sidecars. No asset needs a delete, except that a map consists of the packages in its external directories.
func (b Branch) groupChanges() map[string][]Change {
	changesByTarget := map[string][]Change{}
	for _, change := range b.Changes {
		if _, isExternal := getExternalOwner(change.Path); change.OwnerPath == "" && (change.Kind != Deleted || isExternal) {
			changesByTarget[change.Path] = []Change{change}
		}
	}
	for _, change := range b.Changes {
		changes := changesByTarget[change.OwnerPath]
		if change.OwnerPath != "" && change.Kind != Deleted && (len(changes) == 0 || changes[0].OwnerPath != "") {
			changesByTarget[change.OwnerPath] = append(changes, change)
		}
	}
	return changesByTarget
}

// CanNeedChoice reports whether r may refer to files that its search did not find. A sidecar does not count.
func (r Referrer) CanNeedChoice() bool {
	_, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(r.Path))
	return !r.IsComplete && !isSidecar
}

// Decide selects among the candidates of each referrer: the files that b has added, and those that one commit has
// changed together with the referrer. A file and its sidecars count as one in that comparison.
func (b Branch) Decide(referrers []Referrer) Decision {
	commitsByGroup := b.groupCommits()
	decision, changesByTarget := Decision{Needed: map[string][]string{}, Related: map[string]int{}}, b.groupChanges()
	// opaque has the indexes of the referrers that can need a choice, and opaqueByCommit those that each commit changed.
	var opaque []int
	opaqueByCommit := map[int][]int{}
	for index, referrer := range referrers {
		commits := commitsByGroup[getGroupKey(referrer.Path)]
		isShared := func(commit int) bool { _, isFound := slices.BinarySearch(commits, commit); return isFound }
		for _, target := range referrer.Paths {
			for _, change := range changesByTarget[target] {
				group := getGroupKey(change.Path)
				if group != getGroupKey(referrer.Path) && (change.Kind == Added || slices.ContainsFunc(commitsByGroup[group], isShared)) {
					decision.Needed[referrer.Path] = append(decision.Needed[referrer.Path], change.Path)
				}
			}
		}
		if referrer.CanNeedChoice() {
			opaque = append(opaque, index)
			for _, commit := range commits {
				opaqueByCommit[commit] = append(opaqueByCommit[commit], index)
			}
		}
	}
	for _, change := range b.Changes {
		if change.OwnerPath != "" || change.Kind == Deleted {
			continue
		}
		if change.Kind == Added {
			decision.addRelated(change.Path, referrers, opaque)
			continue
		}
		for _, commit := range commitsByGroup[getGroupKey(change.Path)] {
			decision.addRelated(change.Path, referrers, opaqueByCommit[commit])
		}
	}
	return decision
}

// addRelated adds candidatePath if the search of another file among the referrers at indexes did not find it.
func (d Decision) addRelated(candidatePath string, referrers []Referrer, indexes []int) {
	for _, index := range indexes {
		if _, isFound := slices.BinarySearch(referrers[index].Paths, candidatePath); !isFound && referrers[index].Path != candidatePath {
			d.Related[candidatePath] = index
			return
		}
	}
}

func getGroupKey(filePath string) filekey.Key { return filekey.GetGroupKey(filekey.FromPath(filePath)) }
