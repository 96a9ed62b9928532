package model_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
)

// ruleHarness is a failure of a command or request that the test itself needs.
const ruleHarness = "harness"

type violation struct {
	rule   string
	stepID int
	detail string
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

	steps []step
	// random is seeded by the current step.
	random *rand.Rand
	// commandCount counts the commands of the current step.
	commandCount int
	transcript   []transcriptEntry
	violations   []violation
}

type transcriptEntry struct {
	stepID   int
	copyName string
	command  string
	result
}

// runSteps runs the steps that getStep returns, until it has no more or a rule is broken.
func runSteps(cluster *cluster, totals *statistics, getStep func(*world) (step, bool)) (w *world) {
	w = &world{
		cluster: cluster, statistics: totals, copies: map[string]*workingCopy{},
		contents: contentStore{byDigest: map[string]string{}}, observer: &observer{},
	}
	defer func() {
		w.observer.stopReader()
		os.RemoveAll(w.directory)
		switch stop := recover().(type) {
		case nil:
		case stopRun:
			if stop.err != nil {
				w.violations = append(w.violations, violation{ruleHarness, w.getStepID(), stop.err.Error()})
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
	isSuccess := actions[next.action](w, actor, next.arguments)
	w.statistics.record(strings.TrimSpace("action: "+next.action+" "+next.arguments["kind"]), isSuccess)
	if actor != nil {
		w.abortOperation(actor)
		clear(actor.resolvedPaths)
	}
}

func (w *world) getStepID() int { return w.steps[len(w.steps)-1].id }

func (w *world) decide(probability float64) bool { return w.random.Float64() < probability }

// report records the first violation of a selected rule, and usually ends the run.
func (w *world) report(rule, format string, arguments ...any) {
	isKnown := slices.ContainsFunc(w.violations, func(known violation) bool { return known.rule == rule })
	if isKnown || !isRuleSelected(rule) {
		return
	}
	last := w.transcript[len(w.transcript)-1]
	detail := fmt.Sprintf(format, arguments...) + fmt.Sprintf(", after %s ran %q", last.copyName, last.command)
	w.violations = append(w.violations, violation{rule, w.getStepID(), detail})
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
	change.result = actor.run(advised.command, environment...)
	w.transcript = append(w.transcript, transcriptEntry{w.getStepID(), actor.name, advised.command, change.result})
	w.tips = w.observer.readTips()
	for _, other := range w.copies {
		if other.commonDirectory == actor.commonDirectory {
			other.state = other.readState(w.contents)
		}
	}
	if advised.label != "" {
		w.statistics.record("advice: "+summarizeCommand(advised.command), change.result.exitCode == 0)
	}
	w.oracle.checkTransition(change)
	return change.result
}

// recordNote adds to the transcript what a user did without a command.
func (w *world) recordNote(actor *workingCopy, format string, arguments ...any) {
	note := "# " + fmt.Sprintf(format, arguments...)
	w.transcript = append(w.transcript, transcriptEntry{stepID: w.getStepID(), copyName: actor.name, command: note})
	actor.state.files = actor.readFiles(w.contents)
}

// listKeptEdits returns the edits on any branch, in any stash and in any working tree.
func (w *world) listKeptEdits() set {
	edits := set{}
	addCommit := func(id string) { edits.add(w.observer.readCommit(id).files.listEdits()) }
	for _, tip := range w.tips {
		addCommit(tip)
	}
	for _, current := range w.copies {
		edits.add(current.state.files.listEdits())
		for _, tip := range current.state.tips {
			addCommit(tip)
		}
		for _, stash := range current.state.stashes {
			addCommit(stash)
			// The other parents are the index and the untracked files.
			for _, parent := range w.observer.readCommit(stash).parents[1:] {
				addCommit(parent)
			}
		}
	}
	return edits
}

// formatTranscript lists all commands, with the output of the last detailedCount.
func (w *world) formatTranscript(detailedCount int) string {
	var text strings.Builder
	for index, entry := range w.transcript {
		fmt.Fprintf(&text, "%d %s$ %s", entry.stepID, entry.copyName, entry.command)
		if entry.exitCode != 0 {
			fmt.Fprintf(&text, "  # exit code %d", entry.exitCode)
		}
		text.WriteString("\n")
		if index >= len(w.transcript)-detailedCount && entry.output != "" {
			text.WriteString("    | " + strings.ReplaceAll(entry.output, "\n", "\n    | ") + "\n")
		}
	}
	return text.String()
}
