package model_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
)

// weights maps each choice to its relative frequency.
type weights map[string]int

var (
	actionWeights = weights{
		"edit": 28, "create": 3, "move": 14, "move-directory": 2, "delete": 6, "attributes": 3,
		"lock": 5, "unlock": 5, "finish": 6,
		"status": 3, "rescue": 2, "retract": 3, "offline": 2, "online": 20, "switch": 8, "delete-branch": 2, "pull": 6,
		"stash": 8, "pop": 14, "revert": 7, "cherry-pick": 5, "rebase": 5, "squash": 8, "merge": 12,
	}
	lockWeights   = weights{"sync": 8, "plain": 3, "wait": 1, "lfs": 2, "none": 4}
	finishWeights = weights{"submit": 10, "keep": 1, "push": 4, "commit": 3, "none": 3}
	// stockLockWeights and stockFinishWeights are for a user who prefers stock commands.
	stockLockWeights   = weights{"sync": 1, "lfs": 6, "none": 2}
	stockFinishWeights = weights{"submit": 1, "push": 6, "commit": 1, "none": 1}
)

// generator draws steps that suit the current state. Each seed scales the weights of the
// actions and the files differently, so that some seeds repeat a few actions on one file.
type generator struct {
	random        *rand.Rand
	stepCount     int
	actionWeights weights
	assetWeights  weights
	branchWeights weights
	// mixedTenths is the share of the steps on files that also create or delete unrelated ones.
	mixedTenths int
}

func newGenerator(seed uint64, stepCount int) *generator {
	g := &generator{random: rand.New(rand.NewPCG(seed, 1)), stepCount: stepCount}
	g.actionWeights = g.scaleWeights(actionWeights, 0, 1, 1, 1, 3)
	g.actionWeights["edit"], g.actionWeights["online"] = actionWeights["edit"], actionWeights["online"]
	g.assetWeights = g.scaleWeights(weights{
		initialAssets[0]: 10, initialAssets[1]: 3, initialAssets[2]: 2, initialAssets[3]: 4, scenePath: 4, codePath: 1,
	}, 1, 1, 4)
	g.branchWeights = weights{trunkBranch: 4, featureBranches[0]: 4, featureBranches[1]: 2}
	g.mixedTenths = 2 * g.random.IntN(4)
	if g.random.IntN(4) == 0 {
		g.branchWeights[releaseBranch] = 3
	}
	return g
}

func (g *generator) scaleWeights(base weights, factors ...int) weights {
	scaled := weights{}
	for _, name := range slices.Sorted(maps.Keys(base)) {
		scaled[name] = base[name] * factors[g.random.IntN(len(factors))]
	}
	return scaled
}

// drawWeighted returns "" if no choice has a weight.
func (g *generator) drawWeighted(choices weights) string {
	var expanded []string
	for _, name := range slices.Sorted(maps.Keys(choices)) {
		expanded = append(expanded, slices.Repeat([]string{name}, choices[name])...)
	}
	return g.drawOne(expanded...)
}

func (g *generator) drawOne(choices ...string) string {
	if len(choices) == 0 {
		return ""
	}
	return choices[g.random.IntN(len(choices))]
}

func (g *generator) generateStep(w *world) (step, bool) {
	next := step{id: len(w.steps), copyName: adminName, arguments: map[string]string{}}
	switch {
	case next.id == 0:
		next.action, next.arguments = "setup", map[string]string{
			"scene":  g.drawOne("mergeable", "mergeable", "lockable"),
			"carol":  g.drawOne("stock", "configured"),
			"laptop": g.drawOne("clone", "worktree"),
		}
		return next, true
	case next.id <= 2:
		// Two users start on any branch.
		next.copyName, next.action = copyNames[next.id], "switch"
		next.arguments = map[string]string{"branch": g.drawWeighted(g.branchWeights), "finish": g.drawOne("push", "none")}
	case next.id <= g.stepCount:
		for !g.drawStep(w, &next) {
			clear(next.arguments)
		}
	case next.id == g.stepCount+1:
		next.action = "settle"
	default:
		return next, false
	}
	next.arguments["seed"] = fmt.Sprint(g.random.IntN(1000))
	return next, true
}

// drawStep fills next, and reports whether the step is possible.
func (g *generator) drawStep(w *world, next *step) bool {
	next.copyName, next.action = g.drawOne(copyNames...), g.drawWeighted(g.actionWeights)
	if previous := w.steps[next.id-1].copyName; previous != adminName && g.random.IntN(3) == 0 {
		next.copyName = previous
	}
	actor, arguments := w.copies[next.copyName], next.arguments
	switch next.action {
	case "edit", "create", "move", "delete", "lock":
		return g.drawFileArguments(w, actor, next)
	case "move-directory":
		return g.drawDirectoryArguments(actor, next)
	case "switch", "delete-branch", "revert", "cherry-pick", "rebase", "squash", "merge":
		return g.drawBranchArguments(w, actor, next)
	case "attributes":
		next.copyName, arguments["kind"] = adminName, "lockable"
		if readOptionalFile(w.copies[adminName].getPath(attributesPath)) == lfsAttributes+lockableAttribute {
			arguments["kind"] = "mergeable"
			return g.random.IntN(3) == 0
		}
	case "unlock":
		arguments["kind"], arguments["path"] = g.drawOne("causal", "causal", "lfs", "all"), g.drawHeldPath(w, actor)
		return arguments["path"] != ""
	case "finish":
		arguments["finish"] = g.drawOne("submit", "submit", "push")
		return actor.state.head != w.tips[actor.state.branch] || w.hasChanges(actor)
	case "status":
		arguments["path"] = g.drawOne("", g.drawPath(actor, false))
	case "retract":
		if g.random.IntN(2) == 0 {
			arguments["path"] = g.drawPath(actor, true)
			return actor.state.branch != trunkBranch && arguments["path"] != ""
		}
		next.copyName, arguments["branch"] = g.drawOne(adminName, next.copyName), g.drawOne(featureBranches...)
	case "offline", "online":
		return actor.isOffline == (next.action == "online")
	case "pull":
		arguments["kind"] = g.drawOne("merge", "rebase")
		return !actor.isOffline && !w.observer.listAncestors(actor.state.head)[w.tips[actor.state.branch]]
	case "stash":
		return w.hasChanges(actor)
	case "pop":
		return len(actor.state.stashes) > 0
	}
	return true
}

func (g *generator) drawPath(actor *workingCopy, isBinaryRequired bool) string {
	choices := weights{}
	for path, file := range actor.state.files {
		switch {
		case file.asset == "" || (isBinaryRequired && !isBinaryPath(path)):
		case file.redirectTarget != "":
			choices[path] = 1
		default:
			choices[path] = max(g.assetWeights[file.asset], 3)
		}
	}
	return g.drawWeighted(choices)
}

func (g *generator) drawHeldPath(w *world, actor *workingCopy) string {
	paths := set{}
	for _, lock := range w.locks {
		if lock.Owner.Name == actor.user {
			paths[lock.Path] = true
		}
	}
	return g.drawOne(paths.listSorted()...)
}

func (g *generator) drawFinish(actor *workingCopy) string {
	if actor.isStock {
		return g.drawWeighted(stockFinishWeights)
	}
	return g.drawWeighted(finishWeights)
}

func (g *generator) drawLock(actor *workingCopy) string {
	if actor.isStock {
		return g.drawWeighted(stockLockWeights)
	}
	return g.drawWeighted(lockWeights)
}

func (g *generator) drawFileArguments(w *world, actor *workingCopy, next *step) bool {
	arguments := next.arguments
	source := g.drawPath(actor, next.action == "move" || next.action == "delete")
	arguments["path"], arguments["lock"], arguments["finish"] = source, g.drawLock(actor), g.drawFinish(actor)
	if !isBinaryPath(source) && (source != scenePath || g.random.IntN(2) == 0) {
		arguments["lock"] = "none"
	}
	switch next.action {
	case "edit":
		if path.Ext(source) == textureExtension && g.random.IntN(2) == 0 {
			arguments["sidecar"] = g.drawOne("also", "also", "only")
		}
		if g.random.IntN(3) == 0 {
			arguments["also"] = g.drawOne(codePath, codePath, g.drawPath(actor, false))
		}
	case "create":
		arguments["path"] = g.drawNewPath(w, actor, next.id)
		delete(arguments, "lock")
		return true
	case "move":
		arguments["kind"] = g.drawMoveKind(source)
		arguments["to"] = g.drawDestination(w, actor, source, next.id)
	case "lock":
		delete(arguments, "finish")
		if arguments["lock"] != "lfs" && g.random.IntN(4) == 0 {
			arguments["path"] = path.Dir(source)
		}
		return source != "" && arguments["lock"] != "none" && arguments["path"] != "."
	}
	if g.random.IntN(10) < g.mixedTenths {
		g.drawUnrelatedChanges(w, actor, next)
	}
	if arguments["finish"] == "submit" && path.Dir(source) != "." && g.random.IntN(12) == 0 {
		arguments["finish"] = "directory"
	}
	return source != "" && (next.action == "delete" || actor.isEditable(source))
}

// drawUnrelatedChanges adds a created file, a deleted one or both to a step.
func (g *generator) drawUnrelatedChanges(w *world, actor *workingCopy, next *step) {
	arguments := next.arguments
	if next.action != "delete" && g.random.IntN(2) == 0 {
		arguments["delete"] = g.drawPath(actor, false)
		if arguments["delete"] == scenePath || arguments["delete"] == codePath {
			delete(arguments, "delete")
		}
	}
	if arguments["delete"] == "" || g.random.IntN(4) > 0 {
		arguments["create"] = g.drawNewPath(w, actor, next.id)
		if next.action == "edit" && g.random.IntN(2) == 0 {
			arguments["refer"] = "yes"
		}
	}
}

// listVacantPaths returns the binary paths that some asset has had, and that the working tree lacks.
func listVacantPaths(w *world, actor *workingCopy) []string {
	return slices.DeleteFunc(w.oracle.listKnownPaths(), func(known string) bool {
		return !isBinaryPath(known) || actor.state.files[known].digest != ""
	})
}

// drawNewPath returns a path for a new asset: an unused name, a vacant path, or another file's name in a new directory.
func (g *generator) drawNewPath(w *world, actor *workingCopy, stepID int) string {
	drawn := ""
	switch g.random.IntN(8) {
	case 0:
		drawn = g.drawOne(listVacantPaths(w, actor)...)
	case 1:
		if other := g.drawPath(actor, true); other != "" {
			drawn = fmt.Sprintf("New%d/%s", stepID, path.Base(other))
		}
	}
	format := g.drawOne("Art/new%03d.uasset", "Art/new%03d.uasset", "Tex/new%03d.png", "Code/new%03d.cs")
	return cmp.Or(drawn, fmt.Sprintf(format, stepID))
}

func (g *generator) drawMoveKind(source string) string {
	if path.Ext(source) == packageExtension {
		return g.drawOne("plain", "rewritten", "redirector", "redirector")
	}
	return g.drawOne("plain", "rewritten")
}

// drawDestination returns a new name, a new directory, a former path of the asset, or another existing or vacant path.
func (g *generator) drawDestination(w *world, actor *workingCopy, source string, stepID int) string {
	var formerPaths, otherPaths []string
	for _, known := range w.oracle.listKnownPaths() {
		switch {
		case known == source || path.Ext(known) != path.Ext(source):
		case w.oracle.assetsByPath[known][actor.state.files[source].asset]:
			formerPaths = append(formerPaths, known)
		default:
			otherPaths = append(otherPaths, known)
		}
	}
	newName := fmt.Sprintf("%s/moved%03d%s", path.Dir(source), stepID, path.Ext(source))
	newDirectory := fmt.Sprintf("Set%d/%s", stepID, path.Base(source))
	formerPath := cmp.Or(g.drawOne(formerPaths...), newDirectory)
	return g.drawOne(newName, newName, newDirectory, newDirectory, formerPath, formerPath,
		cmp.Or(g.drawOne(otherPaths...), newName))
}

func (g *generator) drawDirectoryArguments(actor *workingCopy, next *step) bool {
	arguments, source := next.arguments, g.drawPath(actor, true)
	arguments["path"], arguments["kind"] = path.Dir(source), g.drawMoveKind(source)
	arguments["to"] = g.drawOne(fmt.Sprintf("Set%d", next.id), fmt.Sprintf("Set%d", next.id), "Art", "Tex")
	arguments["lock"], arguments["finish"] = g.drawOne("sync", "sync", "plain", "none"), g.drawFinish(actor)
	return source != "" && arguments["to"] != arguments["path"]
}

func (g *generator) drawBranchArguments(w *world, actor *workingCopy, next *step) bool {
	arguments, branch := next.arguments, g.drawWeighted(g.branchWeights)
	arguments["branch"], arguments["finish"] = branch, g.drawFinish(actor)
	own := w.observer.listAncestors(actor.state.head)
	isAhead := w.tips[branch] != "" && !own[w.tips[branch]]
	switch next.action {
	case "switch":
		return branch != actor.state.branch
	case "delete-branch":
		delete(arguments, "finish")
		return w.tips[branch] != "" && slices.Contains(featureBranches, branch)
	case "revert":
		delete(arguments, "branch")
		arguments["commit"] = g.drawCommit(w, "HEAD", actor.state.head, nil)
		return arguments["commit"] != ""
	case "cherry-pick":
		arguments["commit"] = g.drawCommit(w, "origin/"+branch, w.tips[branch], own)
		return arguments["commit"] != ""
	case "rebase":
		delete(arguments, "finish")
		return isAhead && branch == trunkBranch && slices.Contains(featureBranches, actor.state.branch)
	case "merge":
		arguments["kind"] = g.drawOne("git", "causal")
		return isAhead
	default:
		arguments["kind"] = g.drawOne("git", "causal")
		if !*hasSquash {
			arguments["kind"] = "git"
		}
		return isAhead && branch != actor.state.branch
	}
}

var stepSubjectPattern = regexp.MustCompile(`^step\d+$`)

// drawCommit names one of the last commits below tip, which is called tipName. A user's
// commit is named by its message, which stays the same when other steps are removed.
func (g *generator) drawCommit(w *world, tipName, tip string, excluded set) string {
	const maxDistance = 4
	var names []string
	for distance := 0; distance < maxDistance && tip != "" && !excluded[tip]; distance++ {
		candidate := w.observer.readCommit(tip)
		switch {
		case len(candidate.parents) == 0:
			return g.drawOne(names...)
		case len(candidate.parents) > 1 || candidate.subject == "attributes":
		case stepSubjectPattern.MatchString(candidate.subject):
			names = append(names, fmt.Sprintf("%s^{/^%s[^0-9]}", tipName, candidate.subject))
		default:
			names = append(names, fmt.Sprintf("%s~%d", tipName, distance))
		}
		tip = candidate.parents[0]
	}
	return g.drawOne(names...)
}
