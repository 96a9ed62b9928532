package model_test

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// ruleSubmitCopied: a submit did not land its own commits on the first-parent line of the branch, or as the second parent of a merge there.
var ruleSubmitCopied = rule{"submit-copied", 5}

// checkLanding checks the history that a harmless submit has left on its branch. submitted are the commits that it had to publish.
func (w *world) checkLanding(submitted []*commit, change transition) {
	branch := change.actor.state.branch
	oldTip, tip := change.oldTips[branch], w.tips[branch]
	ancestors := w.observer.listAncestors(tip)
	for _, made := range submitted {
		if !ancestors[made.id] {
			w.report(ruleSubmitCopied, "%s lacks the submitted commit %.8s as an ancestor", branch, made.id)
		}
	}
	for id := tip; oldTip != "" && id != oldTip; {
		parents := w.observer.readCommit(id).parents
		if len(parents) == 0 {
			w.report(ruleSubmitCopied, "the old tip of %s is not on its first-parent line", branch)
			return
		}
		id = parents[0]
	}
}

// hasDirectoryConflict reports whether one of ours and theirs has added a file to a directory of base that the other
// no longer has. If that directory was renamed, Git reports a conflict.
func hasDirectoryConflict(base, ours, theirs snapshot) bool {
	for _, sides := range [][2]snapshot{{ours, theirs}, {theirs, ours}} {
		for added := range sides[0] {
			directory := path.Dir(added)
			if base[added].digest == "" && base.hasDirectory(directory) && !sides[1].hasDirectory(directory) {
				return true
			}
		}
	}
	return false
}

func (s snapshot) hasDirectory(directory string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(file string) bool { return strings.HasPrefix(file, directory+"/") })
}
