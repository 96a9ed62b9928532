package objectscrub_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/objectsync/objectsynctest"
	"causal.example/causal/internal/testing/objecttest"
)

func TestUnreadableCopyIsReplacedFromAPeer(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	a, checked, downloaded := cluster.A, cluster.StoreObject(cluster.Replicas...), cluster.StoreObject(cluster.Replicas...)
	a.RecordObjects(checked, downloaded)
	objecttest.FlipByte(t, a.Store.GetPath(objecttest.Repository, checked.ID))
	objecttest.FlipByte(t, a.Store.GetPath(objecttest.Repository, downloaded.ID))
	a.Store.IsUnreadable.Store(true)

	_, err := a.Download(downloaded.ID, 0)
	require.Error(t, err)
	objecttest.WaitUntil(t, "the download replaces the copy", func() bool { return a.HasValidCopy(downloaded) })
	_, err = a.Scrubber.CheckObjects(t.Context(), objecttest.Repository, true)
	require.NoError(t, err)
	require.True(t, a.HasValidCopy(checked), "the check replaces the copy")
}

func TestOnlyCopyIsServedAgainOnceItIsReadable(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	a, object := cluster.A, cluster.StoreObject(cluster.A)
	a.Store.IsUnreadable.Store(true)
	a.RecordObjects(object)
	report, err := a.Scrubber.CheckObjects(t.Context(), objecttest.Repository, true)
	require.NoError(t, err)
	require.NotEmpty(t, report.Problems)

	a.Store.IsUnreadable.Store(false)
	objecttest.WaitUntil(t, "a serves the object", func() bool {
		content, err := a.Download(object.ID, 0)
		return err == nil && bytes.Equal(content, object.Content)
	})
}
