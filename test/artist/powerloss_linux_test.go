package artist_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

var (
	descriptorCallPattern = regexp.MustCompile(`^\d+ +(write|pwrite64|fsync|fdatasync|syncfs)\(\d+<([^>]+)>`)
	copyCallPattern       = regexp.MustCompile(`^\d+ +copy_file_range\(\d+<[^>]+>, NULL, \d+<([^>]+)>`)
	namingCallPattern     = regexp.MustCompile(`^\d+ +(?:rename|link)(?:at2?)?\([^"]*"([^"]+)", [^"]*"([^"]+)"`)
)

// findSyncedPaths replays trace, and returns the paths whose last write a sync has followed. Relative paths start at root.
func findSyncedPaths(trace, root string) map[string]bool {
	isSynced := map[string]bool{}
	resolvePath := func(path string) string {
		if filepath.IsAbs(path) {
			return filepath.Clean(path)
		}
		return filepath.Join(root, path)
	}
	for line := range strings.Lines(trace) {
		if match := copyCallPattern.FindStringSubmatch(line); match != nil {
			isSynced[match[1]] = false
		}
		if match := namingCallPattern.FindStringSubmatch(line); match != nil {
			source, destination := resolvePath(match[1]), resolvePath(match[2])
			isSynced[destination] = isSynced[source]
			for path, isPathSynced := range maps.Clone(isSynced) {
				if name, isBelow := strings.CutPrefix(path, source+"/"); isBelow {
					isSynced[filepath.Join(destination, name)] = isPathSynced
				}
			}
		}
		match := descriptorCallPattern.FindStringSubmatch(line)
		if match != nil && match[1] == "syncfs" {
			for path := range isSynced {
				isSynced[path] = true
			}
		} else if match != nil {
			isSynced[match[2]] = strings.HasSuffix(match[1], "sync")
		}
	}
	return isSynced
}

func statRegularFiles(t *testing.T, root string) map[string]fs.FileInfo {
	t.Helper()
	infos := map[string]fs.FileInfo{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			infos[path], err = entry.Info()
		}
		return err
	}))
	return infos
}

// runWithPowerLoss runs "git causal", and then leaves of the clone at root what a journaling file system with delayed
// allocation does: every name, but no unsynced content. Git never syncs its configuration, so that is exempt.
func (a artist) runWithPowerLoss(root string, arguments ...string) {
	a.t.Helper()
	testcluster.RequireProgram(a.t, "strace", "apt-get install strace")
	root, err := filepath.EvalSymlinks(root)
	require.NoError(a.t, err)
	oldInfos := statRegularFiles(a.t, root)
	tracePath := filepath.Join(a.t.TempDir(), "trace")
	calls := "trace=/^(write|pwrite64|copy_file_range|fsync|fdatasync|syncfs|(rename|link)(at2?)?)$"
	options := []string{"-f", "--seccomp-bpf", "-y", "-qq", "-s", "0", "-e", "signal=none", "-e", calls, "-o", tracePath, "git", "causal"}
	a.Run("strace", append(options, arguments...)...)
	trace, err := os.ReadFile(tracePath)
	require.NoError(a.t, err)

	isSynced := findSyncedPaths(string(trace), root)
	for path, info := range statRegularFiles(a.t, root) {
		if isSynced[path] || path == filepath.Join(root, ".git", "config") {
			continue
		}
		var durableSize int64
		if old := oldInfos[path]; old != nil && os.SameFile(old, info) {
			if old.ModTime().Equal(info.ModTime()) || old.Size() == info.Size() {
				continue
			}
			durableSize = min(old.Size(), info.Size())
		}
		require.NoError(a.t, os.Chmod(path, 0o600))
		require.NoError(a.t, os.Truncate(path, durableSize))
		require.NoError(a.t, os.Chmod(path, info.Mode()))
	}
}

func TestPowerLossAfterEachCommandLosesNothing(t *testing.T) {
	t.Parallel()
	// Above 64 files, an update syncs them in one call.
	for _, textFileCount := range []int{1, 70} {
		t.Run(fmt.Sprint(textFileCount), func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.join("bob", "a")
			writeTextFiles := func(content string) {
				for index := range textFileCount {
					bob.WriteFile(fmt.Sprintf("Notes/%d.txt", index), content)
				}
			}
			writeTextFiles("notes v0")
			bob.runCausal("submit", "-m", "Add notes")
			root := t.TempDir()
			alice := artist{studio.cluster.NewUserShell("alice"), t}
			alice.runWithPowerLoss(root, "clone", studio.GetURL("a"), root)
			alice = alice.enter(root)
			alice.expectChanges()

			writeTextFiles("notes v1")
			bob.runCausal("submit", "-m", "Edit notes")
			bob.edit(harbor, "harbor v1")
			alice.runWithPowerLoss(root, "lock", "--sync", harbor)
			alice.expectFile(harbor, "harbor v1")
			alice.expectFile("Notes/0.txt", "notes v1")
			alice.expectChanges()

			alice.WriteFile(harbor, "harbor v2")
			alice.runWithPowerLoss(root, "submit", "-m", "Edit the harbor")
			studio.expectPushed("main", harbor, "harbor v2")
			alice.expectChanges()

			bob.edit(harbor, "harbor v3")
			alice.runWithPowerLoss(root, "merge")
			alice.expectFile(harbor, "harbor v3")
			alice.runCausal("lock", harbor)
			alice.WriteFile(harbor, "harbor v4")
			alice.runWithPowerLoss(root, "rescue", harbor)
			alice.expectFile(harbor, "harbor v3")
			alice.expectChanges()
			alice.RunGit("fsck", "--connectivity-only")
			alice.RunGit("fetch")
		})
	}
}
