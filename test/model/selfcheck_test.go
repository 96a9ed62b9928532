package model_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// parseSnapshot reads files of the form "PATH=EDIT,EDIT", which all belong to the asset a.bin.
func parseSnapshot(text string) snapshot {
	files := snapshot{}
	for field := range strings.FieldsSeq(text) {
		path, edits, _ := strings.Cut(field, "=")
		files[path] = version{digest: edits, asset: "a.bin", edits: set{}}
		for edit := range strings.SplitSeq(edits, ",") {
			files[path].edits[edit] = true
		}
	}
	return files
}

// findBrokenRule returns the rule that a branch breaks by moving through tips.
func findBrokenRule(recordChoice func(*oracle), tips ...string) (broken rule) {
	w := &world{
		steps: []step{{}}, transcript: []transcriptEntry{{}}, observer: &observer{commits: map[string]*commit{}},
	}
	defer func() {
		if recover() != nil {
			broken = w.violations[0].rule
		}
	}()
	checker := newOracle(w)
	checker.consents.clone = "alice"
	recordChoice(checker)
	previous := ""
	for index, tip := range tips {
		id := strings.Repeat("c", index+1)
		w.observer.commits[id] = &commit{id: id, parents: strings.Fields(previous), files: parseSnapshot(tip)}
		checker.checkTip(trunkBranch, previous, id)
		previous = id
	}
	return rule{}
}

func TestOracleAcceptsOnlyWhatAUserChose(t *testing.T) {
	change := func(states ...string) func(*oracle) {
		return func(o *oracle) {
			for index, after := range states[1:] {
				o.consents.addChange(parseSnapshot(states[index]), parseSnapshot(after))
			}
		}
	}
	nothing, deleteV1, revertV1 := change(""), change("f=0,1", ""), change("f=0,1", "f=0")
	revertAndRestore := change("f=0,1", "f=0", "f=0,1")
	restoreDelete := func(historyEdits set) func(*oracle) {
		return func(o *oracle) {
			deleteV1(o)
			o.consents.clone = "bob"
			o.recordRestoredLosses(parseSnapshot("f=0,1"), nil, historyEdits)
		}
	}
	deleteElsewhere := func(o *oracle) {
		deleteV1(o)
		o.consents.clone = "bob"
	}
	rescueDelete := func(o *oracle) {
		deleteV1(o)
		o.consents.withdraw(set{"0": true, "1": true})
	}
	rescueOtherBranch := func(o *oracle) {
		deleteV1(o)
		o.consents.branch = "props"
		o.consents.withdraw(set{"0": true, "1": true})
	}
	// rescueAndMerge has edit 1 in the working tree during the merge. If endFiles is empty, the merge stays unfinished.
	rescueAndMerge := func(headFiles, endFiles string) func(*oracle) {
		return func(o *oracle) {
			revertV1(o)
			o.world.observer.commits["head"] = &commit{id: "head", files: parseSnapshot(headFiles)}
			actor := &workingCopy{regainedEdits: set{"1": true}}
			actor.state = localState{head: "head", operation: "merge", files: parseSnapshot("f=0,1")}
			o.withdrawRescuedConsents(actor)
			if endFiles != "" {
				actor.state = localState{files: parseSnapshot(endFiles)}
				o.withdrawRescuedConsents(actor)
			}
		}
	}
	copyToG := func(o *oracle) { o.copies.addCopy(parseSnapshot("g=0"), "g", 1) }
	for _, test := range []struct {
		name         string
		recordChoice func(*oracle)
		tips         []string
		expectedRule rule
	}{
		{"edits and a move", nothing, []string{"f=0", "f=0,1", "g=0,1,2"}, rule{}},
		{"a stale edit", nothing, []string{"f=0,1", "f=0,2"}, ruleEditLost},
		{"half of a move", nothing, []string{"f=0", ""}, ruleVanished},
		{"two moves", nothing, []string{"f=0", "g=0", "g=0 h=0"}, ruleForked},
		{"a delete", deleteV1, []string{"f=0,1", ""}, rule{}},
		{"a delete of an older version", deleteV1, []string{"f=0,1,2", ""}, ruleVanished},
		{"another clone's unpushed delete", deleteElsewhere, []string{"f=0,1", ""}, ruleVanished},
		{"a rescued delete", rescueDelete, []string{"f=0,1", ""}, ruleVanished},
		{"a delete and a rescue of another branch", rescueOtherBranch, []string{"f=0,1", ""}, rule{}},
		{"a stale move beside a delete", deleteV1, []string{"f=0,1", "g=0,2"}, ruleEditLost},
		{"a stale move after a delete", deleteV1, []string{"f=0,1", "", "g=0,2"}, ruleUndoLost},
		{"a restored delete", restoreDelete(set{"0": true, "1": true}), []string{"f=0,1", ""}, rule{}},
		{"a restored delete of an older version", restoreDelete(set{"0": true}), []string{"f=0,1", ""}, ruleVanished},
		{"a revert", revertV1, []string{"f=0,1", "f=0"}, rule{}},
		{"a revert, a rescue of another file and an aborted merge", rescueAndMerge("f=0", "f=0"), []string{"f=0,1", "f=0"}, rule{}},
		{"a revert, a rescue and a merge that undoes it", rescueAndMerge("f=0", "f=0,1"), []string{"f=0,1", "f=0"}, ruleEditLost},
		{"a rescued revert and an unfinished merge", rescueAndMerge("f=0,1", ""), []string{"f=0,1", "f=0"}, ruleEditLost},
		{"a rescued revert and an aborted merge that loses it", rescueAndMerge("f=0,1", "f=0"), []string{"f=0,1", "f=0"}, ruleEditLost},
		{"a revert that drops a later edit", revertV1, []string{"f=0,1,2", "f=0"}, ruleEditLost},
		{"a merge that drops a revert", revertV1, []string{"f=0,1", "f=0", "f=0,1"}, ruleUndoLost},
		{"a restored edit", revertAndRestore, []string{"f=0,1", "f=0", "f=0,1"}, rule{}},
		{"a second loss", revertAndRestore, []string{"f=0,1", "f=0", "f=0,1", "f=0"}, ruleEditLost},
		{"a copy", copyToG, []string{"f=0", "f=0 g=0", "f=0,1 g=0"}, rule{}},
		{"a fork beside a copy", copyToG, []string{"f=0 g=0", "f=0 g=0 h=0"}, ruleForked},
		{"a stale edit beside a copy", copyToG, []string{"f=0,1 g=0", "f=0,2 g=0"}, ruleEditLost},
		{"a copy that vanishes", copyToG, []string{"f=0 g=0", "f=0"}, ruleVanished},
	} {
		require.Equal(t, test.expectedRule, findBrokenRule(test.recordChoice, test.tips...), test.name)
	}
}

func TestConflictResolutionKeepsEachSidesOccurrences(t *testing.T) {
	for _, test := range []struct{ conflict, expected string }{
		{"a <<<<<<< b ======= c >>>>>>> d", "a b c d"},
		{"<<<<<<< a b ======= b a >>>>>>>", "a b"},
		{"a b <<<<<<< ======= a >>>>>>>", "a b a"},
		{"<<<<<<< b ======= a b a >>>>>>>", "b a a"},
		{"<<<<<<< a ======= >>>>>>> b <<<<<<< ======= a >>>>>>>", "a b"},
	} {
		resolved := resolveConflicts(strings.ReplaceAll(test.conflict, " ", "\n") + "\n")
		require.Equal(t, strings.Fields(test.expected), strings.Fields(resolved), test.conflict)
	}
}

func TestScriptWithoutActionsIsAnError(t *testing.T) {
	for _, script := range []string{"", "# A comment\n", "0 admin setup\n", "1 alice status\n2 bob status\n"} {
		_, err := parseScript(script)
		require.ErrorContains(t, err, "it needs a setup step and at least one more", script)
	}
}

// faultyProgramFormat is a git-causal that runs the shell commands %[3]s in place of the subcommand %[2]s.
const faultyProgramFormat = `#!/bin/sh
real() { '%[1]s' "$@"; }
if [ "$1" = %[2]s ]; then %[3]s; else real "$@"; fi
`

func TestEachInvariantFindsAFaultyProgram(t *testing.T) {
	t.Parallel()
	const (
		editA        = "1 alice edit finish=submit lock=plain path=Art/a.uasset\n"
		lockA        = "3 alice lock lock=sync path=Art/a.uasset\n"
		editOnProps  = "1 bob switch branch=props\n2 bob edit finish=submit lock=plain path=Art/a.uasset also=game.cpp\n"
		askToConfirm = `echo "` + confirmChangesLabel + `:  git add -- ':(top,literal)`
		commitAll    = " && git add --all && git commit -m fault"
		// mergeUndoneCode merges a branch that has deleted a text file after a squash copied it.
		mergeUndoneCode = "1 bob switch branch=props\n2 bob create finish=submit path=Code/new.cs\n" +
			"3 alice squash branch=props finish=submit kind=git\n4 bob delete finish=submit lock=none path=Code/new.cs\n" +
			"5 alice merge branch=props finish=submit kind=causal\n"
		// dropAutostash stops a rebase that has an autostash, and deletes that in the advised command.
		dropAutostash = `[ "$2" != x ] || exec rm .git/rebase-merge/autostash; ` +
			`git commit --allow-empty -m fault; git rebase --autostash --exec false HEAD~; echo 'Try this:  git causal rescue x'; exit 5`
		// failSecondCommand lacks the exit code of the second advised command.
		failSecondCommand = `[ "$2" = x ] || { echo 'Try this:  git fetch && git causal rescue x'; exit 5; }; exit `
	)
	healthy := startCluster(t)
	for _, test := range []struct {
		expectedRule               rule
		subcommand, fault, actions string
	}{
		{ruleEditLost, "submit", `real "$@" && real lock Art/a.uasset && git checkout HEAD~ Art && real "$@"`, editA},
		{ruleEditDestroyed, "submit", "git reset --hard", editA},
		{ruleEditDestroyed, "rescue", dropAutostash, "1 alice edit finish=none lock=none path=game.cpp\n2 alice rescue seed=1\n"},
		{ruleUndoLost, "submit", `real "$@" && git checkout HEAD~ Art && real "$@"`, "1 alice delete finish=submit lock=plain path=Art/a.uasset\n"},
		{ruleSubmitCopied, "submit", `git commit --amend -m copy && real "$@"`, "1 alice edit finish=commit lock=plain path=Art/a.uasset\n2 alice edit finish=submit lock=plain path=Art/b.uasset\n"},
		{ruleHarmlessRefused, "merge", "exit 6", mergeUndoneCode},
		{ruleForked, "submit", `cp Art/b.uasset Art/z.uasset && real "$@"`, editA},
		{ruleVanished, "submit", `real lock Art/c.bin && git rm --quiet Art/c.bin && real "$@"`, editA},
		{ruleCopiedUnasked, "lock", `real "$@" && cp Art/b.uasset Art/z.uasset`, lockA},
		{ruleSidecarSeparated, "lock", `real "$@" && mv Tex/tree.png.meta Art`, lockA},
		{ruleMoveUntold, "lock", `real "$@" && mv Art/a.uasset Art/z.uasset`, lockA},
		{ruleLockChangedBranch, "lock", `git commit --allow-empty -m fault && git push && real "$@"`, lockA},
		{ruleNoAdvice, "rescue", "exit 5", "1 alice rescue\n"},
		{ruleNoProgress, "rescue", "echo 'Try this:  git fetch'; exit 5", "1 alice rescue\n"},
		{ruleCrash, "rescue", failSecondCommand + "1", "1 alice rescue seed=1\n"},
		{ruleNoAdvice, "rescue", failSecondCommand + "5", "1 alice rescue seed=1\n"},
		{ruleHarmlessRefused, "lock", "exit 4", lockA},
		{ruleHarmlessRefused, "submit", "true", editA},
		{ruleQuestionUnneeded, "lock", `echo "` + joinBranchLabel + `:  git fetch"; exit 2`, lockA},
		{ruleQuestionUnneeded, "submit", askToConfirm + `Art/a.uasset'"; exit 6`, editA},
		{ruleQuestionUnneeded, "rescue", "rm Art/b.uasset; " + askToConfirm + `Art/b.uasset'"; exit 6`, "1 alice rescue\n"},
		{
			ruleCarriedUnneeded, "lock",
			`real "$@" && if [ "$2" = --sync ]; then git fetch && git checkout origin/props game.cpp` + commitAll + "; fi",
			editOnProps + lockA,
		},
		{
			rulePublishedUnasked, "submit", `real "$@" --land`,
			editOnProps + lockA + "4 alice edit finish=submit lock=plain path=Art/b.uasset\n",
		},
	} {
		t.Run(test.expectedRule.name+"-by-"+test.subcommand, func(t *testing.T) {
			t.Parallel()
			faulty := *healthy
			faulty.programDirectory = t.TempDir()
			realPath := filepath.Join(healthy.programDirectory, "git-causal")
			testcluster.WriteProgram(t, filepath.Join(faulty.programDirectory, "git-causal"),
				fmt.Sprintf(faultyProgramFormat, realPath, test.subcommand, test.fault))
			steps, err := parseScript("0 admin setup\n" + test.actions)
			require.NoError(t, err)
			run := replaySteps(&faulty, steps)
			account := run.formatAccount(len(run.transcript))
			require.NotEmpty(t, run.violations, account)
			require.Equal(t, test.expectedRule, run.violations[0].rule, account)
		})
	}
}
