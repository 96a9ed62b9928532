package objectsync

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableCopyIsReplacedFromAPeer(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	a, checked, downloaded := cluster.a, cluster.storeObject(cluster.replicas...), cluster.storeObject(cluster.replicas...)
	a.recordObjects(checked, downloaded)
	flipByte(t, a.store.GetPath(testRepository, checked.ID))
	flipByte(t, a.store.GetPath(testRepository, downloaded.ID))
	a.store.isUnreadable.Store(true)

	_, err := a.download(downloaded.ID, 0)
	require.Error(t, err)
	waitUntil(t, "the download replaces the copy", func() bool { return a.hasValidCopy(downloaded) })
	_, err = a.CheckObjects(t.Context(), testRepository, true)
	require.NoError(t, err)
	require.True(t, a.hasValidCopy(checked), "the check replaces the copy")
}

func TestOnlyCopyIsServedAgainOnceItIsReadable(t *testing.T) {
	cluster := startTestCluster(t, "xyz")
	a, object := cluster.a, cluster.storeObject(cluster.a)
	a.store.isUnreadable.Store(true)
	a.recordObjects(object)
	report, err := a.CheckObjects(t.Context(), testRepository, true)
	require.NoError(t, err)
	require.NotEmpty(t, report.Problems)

	a.store.isUnreadable.Store(false)
	waitUntil(t, "a serves the object", func() bool {
		content, err := a.download(object.ID, 0)
		return err == nil && bytes.Equal(content, object.content)
	})
}
