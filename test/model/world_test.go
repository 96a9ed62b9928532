package model_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

type violation struct {
	rule   rule
	stepID int
	detail string
	// commandCount is the length of the transcript up to the offending command.
	commandCount int
}

// stopRun is the panic value that ends a run. err is nil if a violation ended it.
type stopRun struct{ err error }

func abortOnError(err error) {
	if err != nil {
		panic(stopRun{err})
	}
}

// world is one run: a repository, its working copies, and what has happened to them.
type world struct {
	cluster    *cluster
	statistics *statistics
	directory  string
	observer   *observer
	oracle     *oracle
	contents   contentStore
	copies     map[string]*workingCopy
	// tips are the server's branches after the last command.
	tips map[string]string
	// deletedBranches are the shared branches that were ever deleted.
	deletedBranches set
	// branchScopes has the last scope of each shared branch that a step has created.
	branchScopes map[string]string
	// separateBranches were not created from the pushed branch of their name, and their clone has not pushed it.
	separateBranches map[localBranch]bool
	// locks are the server's locks after the last command. lockHolders maps their ids to working copies' names.
	locks       []serverLock
	lockHolders map[string]string

	editIDs set
	// textures are the assets that have a sidecar.
	textures []string
	// references has, for each asset, the stems of the file names that its edits refer to.
	references map[string]set
	// isSceneLockable is the scene's attribute at setup. isSceneToggled reports that it has changed since.
	isSceneLockable, isSceneToggled bool
	// harmlessMerges are the commits that git-causal made for harmless merges.
	harmlessMerges set

	startTime time.Time
	steps     []step
	outcomes  map[int]stepOutcome
	// random is seeded by the current step.
	random *rand.Rand
	// commandCount counts the commands of the current step.
	commandCount int
	transcript   []transcriptEntry
	violations   []violation
}

// stepOutcome helps to guess which steps a failure needs.
type stepOutcome struct{ isSuccess, isIdle, isPublished bool }

type transcriptEntry struct {
	stepID   int
	copyName string
	branch   string
	command  string
	result
}

// runSteps runs the steps that getStep returns, until it has no more or a rule is broken.
func runSteps(cluster *cluster, totals *statistics, getStep func(*world) (step, bool)) (w *world) {
	w = &world{
		cluster: cluster, statistics: totals, copies: map[string]*workingCopy{},
		contents: contentStore{byDigest: map[string]string{}}, observer: &observer{},
		deletedBranches: set{}, lockHolders: map[string]string{}, editIDs: set{}, references: map[string]set{},
		harmlessMerges: set{}, startTime: time.Now(), outcomes: map[int]stepOutcome{},
		separateBranches: map[localBranch]bool{}, branchScopes: map[string]string{},
	}
	defer func() {
		w.observer.stopReader()
		os.RemoveAll(w.directory)
		switch stop := recover().(type) {
		case nil:
		case stopRun:
			if stop.err != nil {
				w.violations = append(w.violations, violation{ruleHarness, w.getStepID(), stop.err.Error(), len(w.transcript)})
			}
		default:
			panic(stop)
		}
	}()
	for next, hasNext := getStep(w); hasNext; next, hasNext = getStep(w) {
		w.runStep(next)
	}
	return w
}

func (w *world) runStep(next step) {
	seed, _ := strconv.ParseUint(next.arguments["seed"], 10, 64) // The default is 0.
	w.steps, w.random, w.commandCount = append(w.steps, next), rand.New(rand.NewPCG(seed, 0)), 0
	actor := w.copies[next.copyName]
	oldTips, oldLength := w.tips, len(w.transcript)
	isSuccess := actions[next.action](w, actor, next.arguments)
	w.outcomes[next.id] = stepOutcome{isSuccess, len(w.transcript) == oldLength, !maps.Equal(oldTips, w.tips)}
	w.statistics.record(strings.TrimSpace("action: "+next.action+" "+next.arguments["kind"]), isSuccess)
	if actor != nil {
		w.abortOperation(actor)
		clear(actor.resolvedPaths)
	}
}

func (w *world) getStepID() int { return w.steps[len(w.steps)-1].id }

func (w *world) decide(probability float64) bool { return w.random.Float64() < probability }

// report records the first violation of a selected rule, and usually ends the run.
func (w *world) report(broken rule, format string, arguments ...any) {
	isKnown := slices.ContainsFunc(w.violations, func(known violation) bool { return known.rule == broken })
	if isKnown || !isRuleSelected(broken) {
		return
	}
	last := w.transcript[len(w.transcript)-1]
	detail := fmt.Sprintf(format, arguments...) + fmt.Sprintf(", after %s ran %q", last.copyName, last.command)
	w.violations = append(w.violations, violation{broken, w.getStepID(), detail, len(w.transcript)})
	if !*isKeepingGoing {
		panic(stopRun{})
	}
}

// run runs a user's command, and has the oracle check its effect.
func (w *world) run(actor *workingCopy, command string) result {
	return w.runAdvice(actor, advice{command: command})
}

func (w *world) tryRun(actor *workingCopy, command string) bool {
	return w.run(actor, command).exitCode == 0
}

func (w *world) runAdvice(actor *workingCopy, advised advice) result {
	// A clock that depends only on the step makes a replay create the same commits.
	const startSeconds, secondsPerStep = 1_750_000_000, 1000
	w.commandCount++
	date := fmt.Sprintf("%d +0000", startSeconds+w.getStepID()*secondsPerStep+w.commandCount)
	environment := []string{"GIT_AUTHOR_DATE=" + date, "GIT_COMMITTER_DATE=" + date}
	if actor.isOffline {
		environment = append(environment,
			"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=http.proxy", "GIT_CONFIG_VALUE_0="+w.cluster.offlineProxyURL)
	}
	actor.state.files = actor.readFiles(w.contents)
	change := transition{
		actor: actor, advice: advised, oldState: actor.state, oldTips: w.tips, oldEdits: w.listKeptEdits(),
	}
	expected := w.findExpectation(actor, advised.command)
	var needlessQuestion string
	accidentalDeletes := maps.Clone(actor.accidentalDeletes)
	change.result, needlessQuestion = w.runJoiningBranch(actor, advised.command, environment...)
	// The user has restored these files before the repeated command.
	for path := range accidentalDeletes.subtract(actor.accidentalDeletes) {
		change.oldState.files[path] = w.observer.readCommit(change.oldState.head).files[path]
	}
	w.transcript = append(w.transcript,
		transcriptEntry{w.getStepID(), actor.name, actor.state.branch, advised.command, change.result})
	w.tips, w.locks = w.observer.readTips(), w.observer.listLocks()
	for _, lock := range w.locks {
		if w.lockHolders[lock.ID] == "" {
			w.lockHolders[lock.ID] = actor.name
		}
	}
	for _, other := range w.copies {
		if other.commonDirectory == actor.commonDirectory {
			other.state = other.readState(w.contents)
		}
	}
	if advised.label != "" {
		w.statistics.record("advice: "+summarizeCommand(advised.command), change.result.exitCode == 0)
	}
	change.advice.command = actor.expandCommand(advised.command)
	if needlessQuestion != "" {
		w.report(ruleQuestionUnneeded, "the command asked %s", needlessQuestion)
	}
	w.recordAnswers(change)
	w.oracle.checkTransition(change)
	w.oracle.recordRecoveredVersions(change)
	w.checkExpectation(expected, change)
	return change.result
}

// recordNote adds to the transcript what a user did without a command.
func (w *world) recordNote(actor *workingCopy, format string, arguments ...any) {
	note := "# " + fmt.Sprintf(format, arguments...)
	w.transcript = append(w.transcript, transcriptEntry{w.getStepID(), actor.name, actor.state.branch, note, result{}})
}

// recordUserChange is recordNote for a change of the working tree, which it shows to the oracle.
func (w *world) recordUserChange(actor *workingCopy, format string, arguments ...any) {
	w.recordNote(actor, format, arguments...)
	oldFiles := actor.state.files
	actor.state.files = actor.readFiles(w.contents)
	w.recordOwnChanges(actor, oldFiles)
	w.oracle.recordUserChange(actor, oldFiles)
}

// hasChanges reports whether the working tree differs from HEAD.
func (w *world) hasChanges(actor *workingCopy) bool {
	return len(w.observer.readCommit(actor.state.head).files.listChangedPaths(actor.state.files)) > 0
}

// listRoots returns the commits of all branches, HEADs and stashes.
func (w *world) listRoots() []string {
	roots := slices.Collect(maps.Values(w.tips))
	for _, current := range w.copies {
		roots = slices.AppendSeq(append(roots, current.state.head), maps.Values(current.state.tips))
		for _, stash := range slices.Concat(current.state.stashes, current.state.autostashes) {
			// The other parents are the index and the untracked files.
			roots = append(append(roots, stash), w.observer.readCommit(stash).parents[1:]...)
		}
	}
	return roots
}

// listTipSnapshots returns the files of the shared branches among tips.
func (w *world) listTipSnapshots(tips map[string]string) []snapshot {
	var snapshots []snapshot
	for _, branch := range sharedBranches {
		if tips[branch] != "" {
			snapshots = append(snapshots, w.observer.readCommit(tips[branch]).files)
		}
	}
	return snapshots
}

// listSnapshots returns the files of every branch, stash and working tree.
func (w *world) listSnapshots() []snapshot {
	var snapshots []snapshot
	for _, id := range w.listRoots() {
		snapshots = append(snapshots, w.observer.readCommit(id).files)
	}
	for _, current := range w.copies {
		snapshots = append(snapshots, current.state.files)
	}
	return snapshots
}

// listKeptEdits returns the edits in any branch's history, in any stash and in any working tree.
func (w *world) listKeptEdits() set {
	edits := w.observer.listHistoryEdits(w.listRoots()...)
	for _, current := range w.copies {
		edits.add(current.state.files.listEdits())
	}
	return edits
}
