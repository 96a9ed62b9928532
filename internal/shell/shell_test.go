package shell

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"al.essio.dev/pkg/shellescape"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/internal/testing/cmdmodel"
)

var specialArguments = []string{
	"Maps/Old Town.umap", "Bob's.psd", "R&D.umap", "a && b", "&&", "100%.png", "%OS%.png", "%OS:a=b%", "%%", "$HOME.fbx", "a`b", "Wow!.wav", "a^b",
	"a,b", "a;b", "@2x.png", "#1", "(1)", "{a}", "[a]*?", "<a>|b", `say "hi" now`, `"`, `a\b`, `a b\`, `a\"b`, "Bob’s $1", "“a”", "港.umap", "",
	":(top,literal)a b", "HEAD~", "HEAD^{tree}", "--", "-m", "-a.b", "--file=C:/a.b", "./-a", "1e3", "0x10", "1kb", "007", "a:  git b",
}

func TestRenderAdviceChangesOnlyCommands(t *testing.T) {
	for name, test := range map[string]struct {
		dialect           Dialect
		message, expected string
	}{
		"POSIX":      {POSIX, "Lock it:  git lock 'a b'", "Lock it:  git lock 'a b'"},
		"cmd":        {Cmd, "'a b' is Bob's.\nLock it:   git lock 'a b' && git push\n", "'a b' is Bob's.\nLock it:   git lock \"a b\" && git push\n"},
		"PowerShell": {PowerShell, "Run:  git a && git b '$1' && git c", "Run:  git a; if ($?) { git b '$1'; if ($?) { git c } }"},
		"one syntax": {Windows, `  next:  git lock 'Bob'"'"'s map' -m "Describe it"`, `  next:  git lock "Bob's map" -m "Describe it"`},
		"two syntaxes": {
			Windows, "  next:  git pull && git lock 'a b'",
			"  next:\n    in cmd.exe or Git Bash:  git pull && git lock \"a b\"\n    in PowerShell:  git pull; if ($?) { git lock \"a b\" }",
		},
		"command in a name": {Cmd, "Lock a:  git it's (1):  git lock 'a b'", `Lock a:  git it's (1):  git lock "a b"`},
	} {
		require.Equal(t, test.expected, RenderAdvice(test.message, test.dialect), name)
	}
}

func TestSelectDialectPrefersTheVariable(t *testing.T) {
	require.Equal(t, PowerShell, SelectDialect("PowerShell ", "linux"))
	require.Equal(t, POSIX, SelectDialect("posix", "windows"))
	require.Equal(t, Windows, SelectDialect("", "windows"))
	require.Equal(t, POSIX, SelectDialect("other", "darwin"))
}

func TestCmdSplitsARenderedCommandIntoItsArguments(t *testing.T) {
	checkArguments := func(t require.TestingT, arguments []string) {
		command := append([]string{"git"}, arguments...)
		text := shellescape.QuoteCommand(command)
		line := strings.TrimPrefix(RenderAdvice("Run:  "+text+" && "+text, Cmd), "Run:  ")
		commands, err := cmdmodel.SplitLine(line, map[string]string{"OS": "Windows_NT", "A": "value"})
		require.NoError(t, err)
		require.Equal(t, [][]string{command, command}, commands, line)
	}
	checkArguments(t, specialArguments)
	rapid.Check(t, func(t *rapid.T) {
		checkArguments(t, rapid.SliceOfN(rapid.StringOf(rapid.RuneFrom([]rune(`a %%"\'^&|<(:=é`))), 1, 4).Draw(t, "arguments"))
	})
}

func TestShellRunsRenderedCommandsUntilOneFails(t *testing.T) {
	directory := t.TempDir()
	const fakeGit = "#!/bin/sh\nprintf '%s\\n' \"$@\"\ntest \"$1\" != fail\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "git"), []byte(fakeGit), 0o777))
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	commands := [][]string{append([]string{"git", "first"}, specialArguments...), {"git", "fail"}, {"git", "third"}, {"git", "fourth"}}
	for dialect, program := range map[Dialect]string{POSIX: "bash", PowerShell: "pwsh"} {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			command := exec.Command(program, "-c", formatCommands(commands, dialect))
			command.Env = append(command.Environ(), "POWERSHELL_TELEMETRY_OPTOUT=1", "POWERSHELL_UPDATECHECK=Off")

			output, _ := command.CombinedOutput() // The second command fails.

			require.Equal(t, "first\n"+strings.Join(specialArguments, "\n")+"\nfail\n", string(output))
		})
	}
}
