package blobstore

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A purge calls only Delete. With a fix, it also aborts the multipart uploads of the object's key.
func TestKnownIssueDeleteKeepsAnUnfinishedMultipartUpload(t *testing.T) {
	const listingFormat = "<ListMultipartUploadsResult><Upload><Key>%s</Key><UploadId>crashed</UploadId>" +
		"<Initiated>1999-12-31T23:00:00Z</Initiated></Upload></ListMultipartUploadsResult>"
	runWithFakeBucket(t, "after a crash", func(t *testing.T, store *S3, bucket *fakeBucket) {
		var isAborted atomic.Bool
		bucket.setResponders(respondManifest, func(request *http.Request) (*http.Response, error) {
			query := request.URL.Query()
			if query.Has("uploads") {
				return respondWith(http.StatusOK, fmt.Sprintf(listingFormat, store.formatKey("game", ID{})))(request)
			}
			if request.Method == http.MethodDelete && query.Has("uploadId") {
				isAborted.Store(true)
			}
			return respondWith(http.StatusNoContent, "")(request)
		})

		require.NoError(t, store.Delete(t.Context(), "game", ID{}))

		require.False(t, isAborted.Load(), "fixed: make this a regression test and remove the known issue")
		_, err := store.DeleteAbandonedUploads(t.Context(), time.Now())
		require.NoError(t, err)
		require.True(t, isAborted.Load(), "a collection aborts the upload")
	})
}
