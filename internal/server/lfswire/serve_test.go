package lfswire_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/storage/blobstore"
)

const servedSize = 100

var servedText = strings.Repeat("0123456789", servedSize/10)

// serveRange reports whether the response to byteRange is complete.
func serveRange(content io.ReadSeeker, byteRange string) (_ *httptest.ResponseRecorder, isComplete bool) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Range", byteRange)
	response := httptest.NewRecorder()
	response.Header().Set("Content-Type", "application/octet-stream")
	err := lfswire.ServeContent(response, request, content)
	return response, err == nil && response.Header().Get("Content-Length") == strconv.Itoa(response.Body.Len())
}

// openText ends with failure in place of the last byte, unless failure is nil.
func openText(failure error) io.ReadSeekCloser {
	return blobstore.NewRangeReader(servedSize, func(offset int64) (io.ReadCloser, error) {
		if failure == nil {
			return io.NopCloser(strings.NewReader(servedText[offset:])), nil
		}
		return io.NopCloser(io.MultiReader(strings.NewReader(servedText[offset:servedSize-1]), iotest.ErrReader(failure))), nil
	})
}

func TestNoRangeOfCorruptContentIsComplete(t *testing.T) {
	for byteRange, expected := range map[string]string{
		"bytes=10-": servedText[10:], "bytes=10-99": servedText[10:], "bytes=-5": servedText[95:],
		"bytes=0-0": servedText[:1], "bytes=10-98": servedText[10:99], "bytes=0-99": servedText,
	} {
		for _, failure := range []error{nil, blobstore.ErrInvalidContent} {
			stored := lfswire.StoredContent{ReadSeekCloser: openText(nil), Verify: func() error { return failure }}
			for kind, content := range map[string]io.ReadSeeker{"stored": stored, "arriving": openText(failure)} {
				response, isComplete := serveRange(content, byteRange)
				require.Equal(t, failure == nil, isComplete, "%s of %s content", byteRange, kind)
				if isComplete {
					require.Equal(t, expected, response.Body.String())
				}
			}
		}
	}
}

// For a multipart response, net/http would read the content on another goroutine, also after the handler has closed it.
func TestSeveralRangesGetTheWholeContent(t *testing.T) {
	for _, byteRange := range []string{"bytes=0-9,90-99", "bytes=90-,0-9", "bytes=0-9, -5"} {
		response, _ := serveRange(openText(nil), byteRange)
		require.Equal(t, http.StatusOK, response.Code)
		require.Equal(t, servedText, response.Body.String())
		_, isComplete := serveRange(openText(blobstore.ErrInvalidContent), byteRange)
		require.False(t, isComplete)
	}
}
