// Package model_test is a seeded model test of whole clones. Simulated users run
// git, git-lfs and git-causal against real replicas, and follow the advice that the
// messages print. After every command an oracle checks four invariants:
//
//  1. No tip loses an edit, unless the new bytes descend from it or a user chose that.
//  2. No asset forks, and none vanishes unless a user deleted it.
//  3. Taking or releasing a lock changes no shared branch.
//  4. Advice makes progress, and every file can be locked again.
//
// The oracle imports nothing from the product. Every edit adds a unique line to the
// bytes that it started from, so a file's content lists the edits that it contains.
package model_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

var (
	firstSeed        = flag.Uint64("seed", 1, "the first seed")
	seedCount        = flag.Uint64("seeds", 4, "the number of seeds")
	stepCount        = flag.Int("steps", 30, "the number of random steps of each seed")
	programDirectory = flag.String("programs", "", "the `directory` of causald and git-causal; default: build them")
	rulePattern      = flag.String("rules", "", "report only the rules that match this `regexp`")
	isKeepingGoing   = flag.Bool("keep-going", false, "continue after a violation, and list the first of each rule")
	isShrinking      = flag.Bool("shrink", false, "remove the steps that a violation does not need")
	scriptPattern    = flag.String("scripts", "testdata/*.steps", "the `glob` of the scripts that TestScripts replays")
	isTracing        = flag.Bool("trace", false, "print every command with its output")
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// TestSeeds runs each seed in a repository of its own, on one cluster.
func TestSeeds(t *testing.T) {
	cluster := startCluster(t)
	totals := newStatistics()
	t.Cleanup(func() { t.Log("\n" + totals.format()) })
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			reportRun(t, cluster, runSteps(cluster, totals, newGenerator(seed, *stepCount).generateStep))
		})
	}
}

// TestScripts replays the scripts of past failures.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob(*scriptPattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no script matches %s", *scriptPattern)
	cluster := startCluster(t)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".steps"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			steps, err := parseScript(string(text))
			require.NoError(t, err)
			reportRun(t, cluster, replaySteps(cluster, steps))
		})
	}
}

func isRuleSelected(rule string) bool {
	return rule == ruleHarness || regexp.MustCompile(*rulePattern).MatchString(rule)
}

// reportRun fails the test with a run's violations, its script and its last commands.
func reportRun(t *testing.T, cluster *cluster, run *world) {
	if *isShrinking && len(run.violations) > 0 {
		run = shrinkRun(cluster, run)
	}
	if *isTracing {
		t.Log("\n" + run.formatTranscript(len(run.transcript)))
	}
	for _, found := range run.violations {
		t.Errorf("%s: VIOLATION %s at step %d: %s", t.Name(), found.rule, found.stepID, found.detail)
	}
	if len(run.violations) > 0 && !*isKeepingGoing {
		const detailedCommandCount = 8
		t.Logf("To replay, save these steps and pass -run TestScripts -args -scripts FILE:\n%s\nCommands:\n%s",
			formatScript(run.steps), run.formatTranscript(detailedCommandCount))
	}
}
