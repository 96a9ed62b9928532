package datadir

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"causal.example/causal/internal/storage/durable"
)

// A log outside the data directory can be lost, restored or mounted without it. Package consensus handles a log that
// is missing or old, and a state that is old. But it would apply a log to the state of another cluster. So the log's
// directory has a random name that only its data directory records, and no log is ever deleted for a mismatch.

const (
	// logLocationFileName holds the last path of a log outside the data directory.
	logLocationFileName = "RAFT_LOCATION"
	externalLogPrefix   = string(PartLog) + "-"
	// recoveriesFileName has one byte per RecordRecovery, in both the data directory and the log's directory.
	recoveriesFileName = "RECOVERIES"
)

// locateLog sets logPath. It fails if the log is still where an earlier logRoot has put it, because the replica would
// otherwise rejoin, and a cluster whose replicas all did so would have no log.
func (d *Directory) locateLog(logRoot string) error {
	locationPath, internalPath := filepath.Join(d.root, logLocationFileName), filepath.Join(d.root, string(PartLog))
	text, err := os.ReadFile(locationPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	recordedPath := strings.TrimSuffix(string(text), "\n")
	d.logPath = internalPath
	if logRoot != "" {
		name := filepath.Base(recordedPath)
		if !strings.HasPrefix(name, externalLogPrefix) {
			name, recordedPath = externalLogPrefix+rand.Text(), ""
		}
		if d.logPath, err = filepath.Abs(filepath.Join(logRoot, name)); err != nil {
			return err
		}
		if err := d.lockLog(); err != nil {
			return err
		}
	}
	// A new name is recorded first, so that the refusal below names the path that the next start uses.
	if logRoot != "" && recordedPath == "" {
		if err := d.recordLogPath(locationPath); err != nil {
			return err
		}
	}
	for _, formerPath := range []string{internalPath, recordedPath} {
		if err := d.checkFormerLog(formerPath); err != nil {
			return err
		}
	}
	if logRoot != "" && recordedPath != "" && recordedPath != d.logPath {
		return d.recordLogPath(locationPath)
	}
	return nil
}

func (d *Directory) recordLogPath(locationPath string) error {
	return replaceFile(locationPath, fmt.Appendln(nil, d.logPath))
}

func replaceFile(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	return durable.SyncPaths(filepath.Dir(path))
}

// RecordRecovery makes Open refuse the log to earlier copies of the data directory. A recovery changes the state
// without an entry and at the same index, so replaying the new log on such a copy would give another state.
func (d *Directory) RecordRecovery() error {
	if d.logLock == nil {
		return nil
	}
	content := bytes.Repeat([]byte{'\n'}, countRecoveries(d.root)+1)
	// After a crash between the two writes, the data directory must not have the lower count.
	if err := replaceFile(filepath.Join(d.root, recoveriesFileName), content); err != nil {
		return err
	}
	return replaceFile(filepath.Join(d.logPath, recoveriesFileName), content)
}

func countRecoveries(directory string) int {
	content, _ := os.ReadFile(filepath.Join(directory, recoveriesFileName)) // The file is missing before the first.
	return len(content)
}

func (d *Directory) checkRecoveries() error {
	if countRecoveries(d.logPath) <= countRecoveries(d.root) {
		return nil
	}
	return fmt.Errorf("the data directory %s is a copy from before \"causald recover\", and the log %s is from after it. "+
		"Nothing was changed: restore a later copy, or move that log away, and start again", d.root, d.logPath)
}

// lockLog keeps a copy of the data directory from using the log at the same time.
func (d *Directory) lockLog() error {
	if err := durable.CreateDirectory(filepath.Dir(d.logPath), 0o700); err != nil {
		return fmt.Errorf("create raft_dir: %w", err)
	}
	d.logLock = flock.New(d.logPath + ".lock")
	isLocked, err := d.logLock.TryLock()
	if err != nil {
		return fmt.Errorf("lock the log %s: %w", d.logPath, err)
	}
	if !isLocked {
		return fmt.Errorf("the log %s is in use by another process: stop that replica first", d.logPath)
	}
	return nil
}

// checkFormerLog fails if formerPath holds a log and is not logPath.
func (d *Directory) checkFormerLog(formerPath string) error {
	if !hasFiles(formerPath) || isSameFile(formerPath, d.logPath) {
		return nil
	}
	if hasFiles(d.logPath) {
		return fmt.Errorf("both %s and %s hold a Raft log, and nothing was changed: "+
			"remove the one that is older or an incomplete copy, and start again", formerPath, d.logPath)
	}
	return fmt.Errorf("raft_dir has changed, and the Raft log is still at its former path. Run this and start again:\n"+
		"  mv -T %q %q", formerPath, d.logPath)
}

// hasFiles is false for a directory that cannot be read, such as one on a failed disk.
func hasFiles(path string) bool {
	entries, _ := os.ReadDir(path)
	return len(entries) > 0
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
