package install_test

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// Each guide's shell blocks run in order, as printed, against a new "causald dev". Every line must succeed.
func TestGuidesRunAsPrinted(t *testing.T) {
	for name, guide := range map[string]struct{ finalCommand, expectedOutput string }{
		"programmers":     {"git causal lock --sync Props/Door.uasset && cat Props/Door.uasset", "sliding door"},
		"build-engineers": {"git -C forge.git show main:door.cpp", "speed = 1"},
		"operators":       {"ls backup/snapshots", ".state"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RequireProgram(t, "git-lfs", "apt-get install git-lfs")
			testcluster.BuildProgram(t, "git-causal")
			shell := testcluster.NewShell(t)
			command := shell.NewCommand(t.Context(), testcluster.BuildProgram(t, "causald"), "dev", "--base-port", "0")
			manifest := startDev(t, shell, command)
			var script strings.Builder
			for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(shell.ReadFile(getSourcePath(t, "docs/"+name+".md")), -1) {
				for line := range strings.Lines(block[1]) {
					if strings.TrimSpace(line) != "" {
						script.WriteString(line + "[ $? = 0 ] || exit 1\n")
					}
				}
			}
			shell.Environment = append(shell.Environment, "TMPDIR="+t.TempDir())
			output := shell.Run("sh", "-xc", script.String()+"set +x; echo FINAL; "+guide.finalCommand)
			require.Contains(t, output[strings.LastIndex(output, "FINAL"):], guide.expectedOutput)
			stopDev(t, command, manifest, syscall.SIGTERM)
		})
	}
}
