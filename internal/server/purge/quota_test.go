package purge_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/blobstore"
)

func TestAPurgedUploadLeavesItsUsersQuota(t *testing.T) {
	const content = "never pushed"
	f := startFixture(t)
	object, lfs := describeContent(content), f.Objects.LFS
	require.NoError(t, lfs.ChargeUpload(repotest.Repository, "alice", object, func() error {
		return lfs.UploadLFS(t.Context(), repotest.Repository, "alice", object, strings.NewReader(content))
	}))
	wholeQuota := []blobstore.Object{{ID: blobstore.ID{1}, Size: repotest.UploadQuota}}
	require.Error(t, lfs.CheckUploadQuota(repotest.Repository, "alice", wholeQuota))
	_, err := f.purgeContents(content)
	require.NoError(t, err)
	require.NoError(t, lfs.CheckUploadQuota(repotest.Repository, "alice", wholeQuota))
}
