package wal

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/wire"
)

// newSavedLog writes a log to the directory "log" of a new directory, which it returns, and copies it to "saved".
// The log then gains one entry, without being opened again.
func newSavedLog(t *testing.T) (root string, options Options) {
	root = t.TempDir()
	options = Options{FS: vfs.Default, Directory: filepath.Join(root, "log"), SegmentBytes: 1024}
	appendRecords(t, options, &wire.LogRecord{Base: &wire.LogBase{Index: 1, Term: 1}})
	log, _, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(filepath.Join(root, "saved"), os.DirFS(options.Directory)))
	require.NoError(t, errors.Join(log.Append(&wire.LogRecord{Entries: buildEntries(1, 2, 2)}), log.Close()))
	return root, options
}

func runScript(t *testing.T, directory, script string) {
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// interruptOpen opens the log on a file system that performs only stepCount operations, as if the process were
// killed after them. It reports whether that was enough.
func interruptOpen(options Options, stepCount int) bool {
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		if stepCount--; stepCount < 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	_, err := readContents(options)
	return err == nil
}

// requireIsCopy runs script on a new log for each step at which Open can be interrupted, and opens the log again.
func requireIsCopy(t *testing.T, script string, expected bool) {
	const maxStepCount = 48
	roots, logs := make([]string, maxStepCount), make([]Options, maxStepCount)
	for index := range logs {
		roots[index], logs[index] = newSavedLog(t)
	}
	// The files' change times must be well after the last write.
	time.Sleep(1100 * time.Millisecond)
	for stepCount, options := range logs {
		runScript(t, roots[stepCount], script)
		isComplete := interruptOpen(options, stepCount)
		contents, err := readContents(options)
		require.NoError(t, err)
		require.Equal(t, expected, contents.State.IsCopy, "IsCopy after an Open of %d steps", stepCount)
		if isComplete {
			return
		}
	}
	t.Fatalf("Open takes more than %d steps", maxStepCount)
}

func TestAdministrationAndInterruptedOpensAreNoRollback(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"nothing":         ":",
		"earlier release": "rm log/end-*",
		"chown":           `chown -R "$(id -u)" log`,
		"chmod":           "chmod -R g+r log",
		"touch":           "touch log/*",
		"hard links":      "mkdir links; ln log/* links",
		"rename":          "mv log other; mv other log",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireIsCopy(t, script, false)
		})
	}
}

func TestOlderCopyIsMarkedAlsoAfterAnInterruptedOpen(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"new directory":                  "rm -r log; cp -pR saved log",
		"into the existing files":        "cp -p saved/* log",
		"only the segment":               "cp -p saved/*.log log",
		"in place, deleting other files": `find log -type f ! -name '*.log' -exec rm {} +; cp -p saved/* log`,
		// A copy of an open log lacks the marker if that was renamed after the directory was listed.
		"in place, without a marker":       "rm log/end-*-* saved/end-*-*; cp -p saved/* log",
		"into the existing files, chmoded": "cp -p saved/* log; chmod -R g+r log",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireIsCopy(t, script, true)
		})
	}
}

func TestEndMarkerFollowsAnOpenLog(t *testing.T) {
	t.Parallel()
	options := writeLog(t, 200, 1)
	log, _, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	for index := uint64(2); index < 20; index++ {
		require.NoError(t, log.Append(&wire.LogRecord{Entries: buildEntries(1, index, index)}))
	}
	require.Eventually(t, func() bool {
		markers, err := listEndMarkers(options)
		return err == nil && len(markers) == 1 && markers[0].logEnd == log.getEnd()
	}, time.Minute, time.Millisecond)
}
