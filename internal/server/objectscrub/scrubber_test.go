package objectscrub_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

func TestCheckReplacesCorruptObjectsAndReportsLostOnes(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	c := cluster.C
	damaged, lost := cluster.StoreObject(cluster.Replicas...), cluster.StoreObject(cluster.Replicas...)
	cluster.A.RecordObjects(damaged, lost)
	tip := cluster.A.PushSmall(objecttest.MainRef, cluster.A.PushSmall(objecttest.MainRef, oid.Zero))
	require.Equal(t, tip, c.GetServedTip(objecttest.MainRef), "tip")
	require.NoError(t, c.Git.TrimOutbox(t.Context()))
	require.NoError(t, c.GetGit().Repack(t.Context()))
	packs, _ := filepath.Glob(filepath.Join(c.GetGit().GetDirectory(), "objects", "pack", "*.pack"))
	objecttest.FlipByte(t, packs[0])
	objecttest.FlipByte(t, c.Store.GetPath(objecttest.Repository, damaged.ID))
	for _, replica := range cluster.Replicas {
		objecttest.FlipByte(t, replica.Store.GetPath(objecttest.Repository, lost.ID))
	}

	report, err := c.Scrubber.CheckObjects(t.Context(), objecttest.Repository, true)
	require.NoError(t, err)
	require.Equal(t, 3, report.CorruptCount, "corrupt count")
	if len(report.Problems) != 1 || !strings.Contains(report.Problems[0], lost.ID.String()) {
		t.Fatalf("problems are %q, expected one about %s", report.Problems, lost.ID)
	}
	require.True(t, c.HasValidCopy(damaged), "the LFS object is replaced")
	_, err = c.GetGit().ReadCommit(tip)
	require.NoError(t, err)
	_, err = os.Stat(c.Store.GetPath(objecttest.Repository+"@corrupt", lost.ID))
	require.NoError(t, err)
}

func TestQuickCheckReplacesDeletedPacks(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	c, tip := cluster.C, cluster.A.PushSmall(objecttest.MainRef, oid.Zero)
	require.Equal(t, tip, c.GetServedTip(objecttest.MainRef), "tip")
	require.NoError(t, c.GetGit().Flush())
	pattern := filepath.Join(c.GetGit().GetDirectory(), "objects", "pack", "*.pack")
	paths, _ := filepath.Glob(pattern)
	require.NoError(t, os.Remove(paths[0]))

	report, err := c.Scrubber.CheckObjects(t.Context(), objecttest.Repository, false)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Equal(t, 1, report.CorruptCount, "corrupt count")
	require.NoError(t, exec.CommandContext(t.Context(), "git", "--git-dir", c.GetGit().GetDirectory(), "rev-list", "--objects", tip.String()).Run())
}

func TestBackgroundScrubResumesWhereItStopped(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	low, high := cluster.StoreObject(cluster.Replicas...), cluster.StoreObject(cluster.Replicas...)
	if low.ID.String() > high.ID.String() {
		low, high = high, low
	}
	cluster.A.RecordObjects(low, high)
	objecttest.FlipByte(t, cluster.A.Store.GetPath(objecttest.Repository, low.ID))
	objecttest.FlipByte(t, cluster.A.Store.GetPath(objecttest.Repository, high.ID))
	scrubFrom := func(repository string, id blobstore.ID) {
		cluster.A.Scrubber.GetNotes().Update(func(next *objectnotes.Notes) {
			next.NextScrub, next.ScrubRepository, next.ScrubbedID = time.Time{}, repository, id
		})
		require.NoError(t, cluster.A.Scrubber.ScrubIfDue(t.Context()))
	}
	scrubFrom(objecttest.Repository, low.ID)
	require.Equal(t, [2]bool{false, true}, [2]bool{cluster.A.HasValidCopy(low), cluster.A.HasValidCopy(high)}, "valid copies")
	require.True(t, cluster.A.Scrubber.GetNotes().Get().NextScrub.After(time.Now()), "the next scrub is scheduled")
	scrubFrom("", low.ID)
	require.True(t, cluster.A.HasValidCopy(low), "valid copy")
}
