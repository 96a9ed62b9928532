package lfssync

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

func TestABulkUploadReachesASharedStoreThroughAPeer(t *testing.T) {
	cluster := startTestCluster(t, "xxx")
	cluster.A.Store.IsDown.Store(true)
	object := objecttest.GenerateObject(1000)
	require.NoError(t, cluster.A.uploadInBulk(object))
	missing, err := cluster.A.Confirm(object.Object)
	require.NoError(t, err)
	require.Empty(t, missing)
}

// A client repeats an upload without its base after "not found", but unchanged after "unavailable".
func TestTheBaseOfADeltaIsNotFoundWhileTheStoreIsDown(t *testing.T) {
	base := objecttest.GenerateObject(1000)
	codec := lfswire.NewCodec(func(context.Context, string, blobstore.ID) (io.ReadSeekCloser, int64, error) {
		return nil, 0, blobstore.ErrUnavailable
	}, lfswire.MaxCodecMemory)
	format := lfswire.Format{IsEncoded: true, Base: base.ID}
	_, _, err := codec.Decode(t.Context(), objecttest.Repository, base.Object, format, strings.NewReader(""))
	require.ErrorIs(t, err, blobstore.ErrNotFound)
	require.NotErrorIs(t, err, blobstore.ErrUnavailable)
}

func TestAnUploadUnderAReferencedIDWithAnotherSizeIsCharged(t *testing.T) {
	replica, object := startTestCluster(t, "xyz").A, objecttest.GenerateObject(1000)
	replica.quota.maxBytes = 2500
	replica.RecordObjects(object)
	err := replica.ChargeUpload(objecttest.Repository, "alice", blobstore.Object{ID: object.ID, Size: 3000}, func() error { return nil })
	require.Equal(t, api.CodeTooLarge, api.GetCode(err))
}
