package model_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// reportRun prints one line about a run. If it broke a rule, reportRun fails the test with an account of that.
func reportRun(t *testing.T, run *world) {
	name := filepath.Base(t.Name())
	if len(run.violations) == 0 {
		fmt.Printf("RESULT %s passed steps=%d commands=%d seconds=%.0f\n",
			name, len(run.steps), len(run.transcript), time.Since(run.startTime).Seconds())
		if *isTracing {
			t.Log("\n" + run.formatTranscript(len(run.transcript)))
		}
		return
	}
	for _, found := range run.violations {
		fmt.Printf("RESULT %s FAILED %s step=%d: %.300s\n",
			name, found.rule.name, found.stepID, strings.ReplaceAll(found.detail, "\n", " "))
	}
	saveRun(t, name, run)
	if *isShrinking {
		run = shrinkRun(run, time.Now().Add(*shrinkTimeout))
		saveRun(t, name, run)
	}
	const detailedCommandCount = 4
	if *isTracing {
		t.Error("\n" + run.formatAccount(len(run.transcript)))
	} else {
		t.Error("\n" + run.formatAccount(detailedCommandCount))
	}
}

// saveRun writes the script and the full account of a failed run to failureDirectory, if that is set.
func saveRun(t *testing.T, name string, run *world) {
	if *failureDirectory == "" {
		return
	}
	first := run.violations[0]
	prefix := filepath.Join(*failureDirectory, first.rule.name+"-"+name)
	script := first.formatHeader() + "\n" + formatScript(run.steps)
	require.NoError(t, os.MkdirAll(*failureDirectory, 0o750))
	require.NoError(t, os.WriteFile(prefix+".steps", []byte(script), 0o600))
	require.NoError(t, os.WriteFile(prefix+".log", []byte(run.formatAccount(len(run.transcript))), 0o600))
}

// formatAccount describes the violations, the steps and the commands, with the output of the last detailedCount.
func (w *world) formatAccount(detailedCount int) string {
	var text strings.Builder
	for _, found := range w.violations {
		fmt.Fprintf(&text, "VIOLATION %s at step %d: %s\nInvariant %d: %s\n",
			found.rule.name, found.stepID, found.detail, found.rule.invariant, invariantTexts[found.rule.invariant])
		if found.commandCount > 0 {
			text.WriteString("Offending command:\n" + w.transcript[found.commandCount-1].format(true))
		}
	}
	fmt.Fprintf(&text, "\nSteps, which -run TestScripts -args -scripts FILE replays:\n%s\nCommands:\n%s",
		formatScript(w.steps), w.formatTranscript(detailedCount))
	return text.String()
}

// formatTranscript lists all commands, with the output of the last detailedCount.
func (w *world) formatTranscript(detailedCount int) string {
	var text strings.Builder
	for index, entry := range w.transcript {
		text.WriteString(entry.format(index >= len(w.transcript)-detailedCount))
	}
	return text.String()
}

func (e transcriptEntry) format(hasOutput bool) string {
	text := fmt.Sprintf("%d %s (%s)$ %s", e.stepID, e.copyName, e.branch, e.command)
	if e.exitCode != 0 {
		text += fmt.Sprintf("  # exit code %d", e.exitCode)
	}
	if hasOutput && e.output != "" {
		text += "\n    | " + strings.ReplaceAll(e.output, "\n", "\n    | ")
	}
	return text + "\n"
}
