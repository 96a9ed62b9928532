//go:build unix

package interrupt

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitindex"
)

const (
	indexPathVariable = "CAUSAL_TEST_LOCKED_INDEX"
	nohupVariable     = "CAUSAL_TEST_IGNORE_SIGHUP"
)

func TestMain(m *testing.M) {
	if indexPath := os.Getenv(indexPathVariable); indexPath != "" {
		holdIndexLock(indexPath)
		return
	}
	// A child inherits an ignored signal, but gets the default action of a handled one. The tests may run under nohup.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	m.Run()
}

// holdIndexLock is a step that ignores its context. It ends with the standard input.
func holdIndexLock(indexPath string) {
	if os.Getenv(nohupVariable) != "" {
		signal.Ignore(syscall.SIGHUP)
	}
	ctx := HandleSignals()
	_, err := gitindex.NewFile(indexPath).Lock(ctx, 0)
	fmt.Printf("error %v, SIGHUP ignored %t\n", err, signal.Ignored(syscall.SIGHUP))
	context.AfterFunc(ctx, func() { fmt.Println("canceled") })
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func startLockHolder(t *testing.T, indexPath string, environment ...string) (*exec.Cmd, *bufio.Scanner) {
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(append(os.Environ(), indexPathVariable+"="+indexPath), environment...)
	_, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command, bufio.NewScanner(output)
}

func readLine(lines *bufio.Scanner) string {
	lines.Scan()
	return lines.Text()
}

func TestFirstSignalCancelsAndALaterOneRemovesTheIndexLock(t *testing.T) {
	for _, sent := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(sent.String(), func(t *testing.T) {
			t.Parallel()
			indexPath := filepath.Join(t.TempDir(), "index")
			command, lines := startLockHolder(t, indexPath)
			require.Equal(t, "error <nil>, SIGHUP ignored false", readLine(lines))
			require.NoError(t, command.Process.Signal(sent))
			require.Equal(t, "canceled", readLine(lines))
			require.FileExists(t, indexPath+".lock")

			go func() {
				for command.Process.Signal(sent) == nil {
					time.Sleep(duplicateInterval / 10)
				}
			}()
			require.Error(t, command.Wait())
			require.Equal(t, signalExitBase+int(sent), command.ProcessState.ExitCode())
			require.NoFileExists(t, indexPath+".lock")
		})
	}
}

func TestIgnoredHangupStaysIgnored(t *testing.T) {
	_, lines := startLockHolder(t, filepath.Join(t.TempDir(), "index"), nohupVariable+"=1")
	require.Equal(t, "error <nil>, SIGHUP ignored true", readLine(lines))
}

func TestSignalThatGitForwardsIsNoSecondSignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signals, cancelCount := make(chan os.Signal), 0
		go func() {
			signals <- syscall.SIGINT
			signals <- syscall.SIGINT
			time.Sleep(duplicateInterval)
			signals <- syscall.SIGTERM
		}()
		require.Equal(t, syscall.SIGTERM, waitForSecondSignal(signals, func() { cancelCount++ }))
		require.Equal(t, 1, cancelCount)
	})
}
