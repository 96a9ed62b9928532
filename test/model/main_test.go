// Package model_test is a seeded model test of whole clones. Simulated users run
// git, git-lfs and git-causal against real replicas, and follow the advice that the
// messages print. After every command an oracle checks five invariants:
//
//  1. No tip loses an edit, unless the new bytes descend from it or a user chose that.
//  2. No asset forks or vanishes through a move that has evidence, and no git-causal
//     command or advice makes a second copy unasked.
//  3. Taking or releasing a lock changes no shared branch.
//  4. Advice makes progress, and every file can be locked again.
//  5. Harmless work is neither refused nor questioned, and nothing is published
//     that the user did not edit, need or choose.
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
	"time"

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
	shrinkTimeout    = flag.Duration("shrink-timeout", 2*time.Minute, "the time after which -shrink starts no replay")
	failureDirectory = flag.String("failures", "", "the `directory` that gets a script and a log of each failure")
	hasSquash        = flag.Bool("squash", true, "generate \"git causal merge --squash\", which older programs lack")
	scriptPattern    = flag.String("scripts", "testdata/*.steps", "the `glob` of the scripts that TestScripts replays")
	isTracing        = flag.Bool("trace", false, "print every command with its output")
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// TestSeeds runs each seed in a repository of its own, on one cluster.
func TestSeeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	totals := newStatistics()
	t.Cleanup(func() { t.Log("\n" + totals.format()) })
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			reportRun(t, runSteps(cluster, totals, newGenerator(seed, *stepCount).generateStep))
		})
	}
}

// TestScripts replays the scripts of past failures.
func TestScripts(t *testing.T) {
	t.Parallel()
	replayScripts(t, *scriptPattern, func(t *testing.T, _ string, run *world) { reportRun(t, run) })
}

// replayScripts calls checkRun in a subtest for each script that matches the glob pattern.
func replayScripts(t *testing.T, pattern string, checkRun func(t *testing.T, script string, run *world)) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no script matches %s", pattern)
	cluster := startCluster(t)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".steps"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			steps, err := parseScript(string(text))
			require.NoError(t, err)
			checkRun(t, string(text), replaySteps(cluster, steps))
		})
	}
}

func isRuleSelected(broken rule) bool {
	return regexp.MustCompile(*rulePattern).MatchString(broken.name)
}
