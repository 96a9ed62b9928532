package lfswire

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"causal.example/causal/internal/panics"
)

// StoredContent is content that comes from a store, where only a read of all bytes would check its hash.
type StoredContent struct {
	io.ReadSeekCloser
	// Verify hashes the stored copy.
	Verify func() error
}

// ServeContent answers a client's download on every route. The caller sets the content type. It honors one range, and
// answers several with the whole content, as RFC 9110 allows. No response is complete before the content is verified:
// after a failure it is shorter than its Content-Length, which the client detects. An error precedes the response.
func ServeContent(writer http.ResponseWriter, request *http.Request, content io.ReadSeeker) error {
	// For several ranges, net/http reads content on a goroutine that outlives the handler and recovers no panic.
	if strings.Contains(request.Header.Get("Range"), ",") {
		request = request.Clone(request.Context())
		request.Header.Del("Range")
	}
	byteRange := request.Header.Get("Range")
	stored, isStored := content.(StoredContent)
	switch {
	case byteRange == "" || byteRange == "bytes=0-" || request.Method == http.MethodHead:
	case isStored:
		verified := make(chan error, 1)
		go func() { verified <- panics.Catch(stored.Verify) }()
		content = &verifiedRange{ReadSeeker: content, header: writer.Header(), verified: verified}
	default:
		if err := verifyBeforePartialRead(content, byteRange); err != nil {
			return err
		}
	}
	http.ServeContent(writer, request, "", time.Time{}, content)
	return nil
}

// verifyBeforePartialRead reads the last byte of content if the response to byteRange could end before it. An object that is
// still arriving withholds that byte until its hash is verified, and only that keeps wrong bytes out of a complete response.
func verifyBeforePartialRead(content io.ReadSeeker, byteRange string) error {
	size, err := content.Seek(0, io.SeekEnd)
	_, end, _ := strings.Cut(byteRange, "-")
	if err != nil || size == 0 || end == "" || end == strconv.FormatInt(size-1, 10) {
		return err
	}
	if _, err := content.Seek(-1, io.SeekEnd); err != nil {
		return err
	}
	_, err = io.ReadFull(content, make([]byte, 1))
	return err
}

// verifiedRange withholds the read that completes a response until verified has a result.
type verifiedRange struct {
	io.ReadSeeker
	// header has the response's Content-Length from the first read on.
	header   http.Header
	verified <-chan error
	readSize int64
}

func (r *verifiedRange) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadSeeker.Read(buffer)
	r.readSize += int64(byteCount)
	if byteCount == 0 || strconv.FormatInt(r.readSize, 10) != r.header.Get("Content-Length") {
		return byteCount, err
	}
	if verifyError := <-r.verified; verifyError != nil {
		return 0, verifyError
	}
	return byteCount, err
}
