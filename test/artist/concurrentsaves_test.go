package artist_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// saveFile writes content as an editor does: in place, or by a rename from temporaryPath if that is set.
// It replaces a read-only file by a rename, since only root can write it in place.
func saveFile(path, temporaryPath, content string) error {
	if temporaryPath == "" {
		if err := os.WriteFile(path, []byte(content), 0o666); !errors.Is(err, os.ErrPermission) {
			return err
		}
		temporaryPath = path + ".save"
	}
	return errors.Join(os.WriteFile(temporaryPath, []byte(content), 0o666), os.Rename(temporaryPath, path))
}

// expectTruthfulIndex compares Git's status with that for an index without stat data, which makes Git read every file.
func (a artist) expectTruthfulIndex() {
	a.t.Helper()
	status := a.RunGit("--no-optional-locks", "status", "--short")
	unrecorded := a.withEnvironment("GIT_INDEX_FILE=" + filepath.Join(a.t.TempDir(), "index"))
	unrecorded.Run("sh", "-c", "env -u GIT_INDEX_FILE git ls-files --stage | git update-index --index-info")
	require.Equal(a.t, unrecorded.RunGit("status", "--short"), status)
	require.Equal(a.t, unrecorded.RunGit("write-tree"), a.RunGit("write-tree"))
}

// Every version of a file has the same size, so only its times and its content can reveal a save.
func TestSavesDuringEachMainCommandAreNeitherLostNorHidden(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStudio(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			random, versionCount := rand.New(rand.NewPCG(seed, 38)), 0
			newVersion := func() string { versionCount++; return fmt.Sprintf("v%08d\n", versionCount) }
			pushChanges := func() {
				alice.runCausal("lock", "--sync", harbor)
				alice.WriteFile(harbor, newVersion())
				alice.WriteFile(notes, newVersion())
				alice.runCausal("submit", "-m", "Edit")
			}
			lock := func() { bob.runCausal("lock", "--sync", harbor) }
			edit := func() { lock(); bob.WriteFile(harbor, newVersion()) }
			for _, step := range []struct {
				prepare   func()
				arguments []string
			}{
				{pushChanges, []string{"lock", "--sync", harbor}},
				{pushChanges, []string{"merge"}},
				{edit, []string{"status"}},
				{edit, []string{"submit", "-m", "Edit", harbor}},
				{lock, []string{"unlock", harbor}},
			} {
				// The first run has no saves, and measures the time over which those of the others are spread.
				var duration time.Duration
				for run := range 3 {
					step.prepare()
					saved, failures := map[string]string{}, make([]error, 3)
					var savers sync.WaitGroup
					for number, path := range []string{harbor, notes, readme} {
						if run == 0 || random.IntN(4) == 0 {
							continue
						}
						content, delay := newVersion(), time.Duration(random.Int64N(int64(duration)))
						temporaryPath := []string{"", bob.GetPath(fmt.Sprint(".git/save-", number))}[random.IntN(2)]
						saved[path] = content
						savers.Go(func() { time.Sleep(delay); failures[number] = saveFile(bob.GetPath(path), temporaryPath, content) })
					}
					start := time.Now()
					output, err := bob.TryRun("git-causal", step.arguments...) // A save may block the command.
					if run == 0 {
						require.NoError(t, err, output)
						duration = time.Since(start)
					}
					savers.Wait()

					require.NoError(t, errors.Join(failures...))
					for path, content := range saved {
						require.Equal(t, content, bob.ReadFile(path), "%s after %q:\n%s", path, step.arguments, output)
					}
					bob.expectTruthfulIndex()
					bob.RunGit("reset", "--hard", "origin/main")
					_, _ = bob.TryRun("git-causal", "unlock", harbor) // It may not be locked.
					s.expectLocks()
				}
			}
		})
	}
}
