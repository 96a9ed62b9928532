package model_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// commitIDPattern matches an id in a violation. Those of the server's commits differ between runs.
var commitIDPattern = regexp.MustCompile(`commit [0-9a-f]{8} `)

// formatHeader returns the first line of a script that ends in v. It omits the command, which changes with the advice.
func (v violation) formatHeader() string {
	summary, _, _ := strings.Cut(commitIDPattern.ReplaceAllString(v.detail, "commit "), "\n")
	summary, _, _ = strings.Cut(summary, ", after ")
	return fmt.Sprintf("# %s at step %d: %s", v.rule.name, v.stepID, summary)
}

// TestOpenScriptsFailAsExpected replays the known failures. Each must end in the violation on its first line.
func TestOpenScriptsFailAsExpected(t *testing.T) {
	t.Parallel()
	replayScripts(t, "testdata/open/*.steps", func(t *testing.T, script string, run *world) {
		account := run.formatAccount(len(run.transcript))
		require.NotEmpty(t, run.violations, "if the cause is fixed, move the script to testdata\n%s", account)
		expectedHeader, _, _ := strings.Cut(script, "\n")
		require.Equal(t, expectedHeader, run.violations[0].formatHeader(), account)
	})
}
