package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/hashcopy"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
	"causal.example/causal/internal/timing"
)

const (
	// minEncodedSize is the size below which an object fits in one packet anyway.
	minEncodedSize = 1024
	// maxFailureCount is the number of consecutive attempts without progress at which a transfer fails, after about 12 s.
	maxFailureCount      = 7
	initialTransferDelay = 200 * time.Millisecond
	// stallTimeout ends an attempt during which no byte moves.
	stallTimeout = time.Minute
	// minRebuildRate, in bytes per second, extends stallTimeout in an upload: the replica reads nothing while it
	// copies from the prefix or the base, and passes those bytes to its peers.
	minRebuildRate = 16 << 20
)

// Transfer describes an upload or a download that is compressed, sends only the differences from a base, and resumes
// after a cut connection. A wrong base or prefix costs a second attempt, since the receiver verifies the object's hash.
type Transfer struct {
	Object Object
	// Base, if BaseContent is set, is an object of the repository that the replica probably has, such as the file's previous version.
	Base        Object
	BaseContent io.ReaderAt
	// Action, if set, is from the caller's RequestBatch, and saves the first attempt a request.
	Action Action
	// OnProgress, if set, is told how many of the object's bytes are done. A retry can lower that number.
	OnProgress func(offset int64)
}

// PartialFile is the destination of a download, such as an *os.File.
type PartialFile interface {
	io.ReadWriteSeeker
	Truncate(size int64) error
}

// attempt is one request of a Transfer.
type attempt struct {
	Transfer
	isEncoded bool
	// startOffset is where the request begins, and endOffset how far the receiver is known to have come.
	startOffset, endOffset int64
}

// Upload stores the object that content has, unless the server has it.
func (c *Client) Upload(ctx context.Context, transfer Transfer, content io.ReaderAt) error {
	return c.repeatAttempts(ctx, OperationUpload, transfer, func(current *attempt) error {
		if current.Action.Href == "" {
			return nil
		}
		current.startOffset = min(max(current.Action.Offset, 0), current.Object.Size)
		current.endOffset = current.startOffset
		return c.sendAttempt(ctx, current, content)
	})
}

// Download appends to file what it lacks of the object, and verifies all of it. After an error, file has a prefix
// from which another call can resume.
func (c *Client) Download(ctx context.Context, transfer Transfer, file PartialFile) error {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	digest := sha256.New()
	offset, err := hashcopy.Copy(io.Discard, digest, transfer.trackProgress(ctx, file, 0), transfer.Object.Size+1)
	if err != nil || checkDownload(transfer.Object, digest, nil) == nil {
		return err
	}
	isPrefixWrong := offset >= transfer.Object.Size
	return c.repeatAttempts(ctx, OperationDownload, transfer, func(current *attempt) error {
		if isPrefixWrong {
			digest.Reset()
			if _, err := file.Seek(0, io.SeekStart); err != nil {
				return err
			}
			if err := file.Truncate(0); err != nil {
				return err
			}
			offset = 0
		}
		current.startOffset, current.endOffset = offset, offset
		err := c.receiveAttempt(ctx, current, file, digest)
		offset, isPrefixWrong = current.endOffset, current.endOffset >= current.Object.Size
		return err
	})
}

// repeatAttempts calls run until it succeeds. After a failure of the network or the replica it waits and resumes.
// After a refusal that the base, the encoding or the prefix may have caused, it gives them up in that order.
func (c *Client) repeatAttempts(ctx context.Context, operation Operation, transfer Transfer, run func(*attempt) error) (err error) {
	current := &attempt{Transfer: transfer, isEncoded: transfer.Object.Size >= minEncodedSize}
	var highestOffset int64
	for failureCount, start := 0, time.Now(); ; current.Action = (Action{}) {
		isStarted := current.Action.Href != "" || err != nil
		current.startOffset, current.endOffset = 0, 0
		if err = nil; current.Action.Href == "" {
			if current.Action, err = c.requestAction(ctx, operation, current.Object); err != nil && (!isStarted || !IsRetryable(err)) {
				return err
			}
		}
		if err == nil {
			err = run(current)
		}
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil || isLocal || ctx.Err() != nil || api.IsDiskFull(err) {
			return err
		}
		if current.endOffset > highestOffset {
			highestOffset, failureCount, start = current.endOffset, 0, time.Now()
		}
		if retryDelay := api.GetRetryDelay(err); retryDelay > 0 && time.Since(start) < c.config.OverloadTimeout && timing.Sleep(ctx, retryDelay) {
			continue
		}
		if failureCount++; failureCount == maxFailureCount {
			return err
		}
		if IsRetryable(err) && timing.Sleep(ctx, max(initialTransferDelay<<(failureCount-1), api.GetRetryDelay(err))) {
			continue
		}
		if !current.simplifyAfter(err) {
			return err
		}
	}
}

// simplifyAfter gives up what may have caused refusal, and reports whether there was anything.
func (a *attempt) simplifyAfter(refusal error) bool {
	switch code := api.GetCode(refusal); {
	case code != api.CodeInvalid && code != api.CodeNotFound && code != api.CodeConflict && code != api.CodeInternal:
		return false
	case a.isEncoded && a.BaseContent != nil:
		a.BaseContent = nil
	case a.isEncoded:
		a.isEncoded = false
	default:
		return a.startOffset > 0
	}
	return true
}

func (a *attempt) getBase() blobcodec.Base {
	if !a.isEncoded || a.BaseContent == nil {
		return blobcodec.Base{}
	}
	return blobcodec.Base{Content: io.NewSectionReader(a.BaseContent, 0, a.Base.Size), Size: a.Base.Size}
}

func (c *Client) newAttemptRequest(ctx context.Context, method string, current *attempt, body io.Reader) (*http.Request, error) {
	request, err := c.newTransferRequest(ctx, method, current.Action, body)
	if err != nil {
		return nil, err
	}
	query := request.URL.Query()
	query.Set(api.TransferOffsetParameter, strconv.FormatInt(current.startOffset, 10))
	if current.isEncoded {
		query.Set(api.TransferEncodingParameter, api.TransferEncoding)
	}
	if current.getBase().Size > 0 {
		query.Set(api.TransferBaseParameter, current.Base.OID)
	}
	request.URL.RawQuery = query.Encode()
	return request, nil
}

func (c *Client) sendAttempt(ctx context.Context, current *attempt, content io.ReaderAt) error {
	offset, size, base := current.startOffset, current.Object.Size, current.getBase()
	rebuiltSize := offset + min(base.Size, size)
	ctx, watch, stop := startStallTimer(ctx, stallTimeout+time.Duration(rebuiltSize/minRebuildRate)*time.Second)
	defer stop()
	rest := current.trackProgress(ctx, io.NewSectionReader(content, offset, size-offset), offset)
	// The pipe also ends all reads of content with this call, which net/http does not promise.
	body, bodyWriter := io.Pipe()
	var writing sync.WaitGroup
	var writeError error
	writing.Go(func() {
		if current.isEncoded {
			writeError = blobcodec.Encode(bodyWriter, rest, base, offset, size)
		} else {
			_, writeError = io.CopyN(bodyWriter, rest, size-offset)
		}
		bodyWriter.CloseWithError(writeError)
	})
	// net/http closes the body of a failed request, and may wait for a Read of it to return.
	request, err := c.newAttemptRequest(ctx, http.MethodPut, current, struct {
		io.Reader
		io.Closer
	}{watch(body), body})
	if err == nil {
		if !current.isEncoded {
			request.ContentLength = size - offset
		}
		err = c.sendOnce(c.GetReplicaURL(), request, false, 0, func(response *http.Response) error { return response.Body.Close() })
	}
	_ = body.Close() // It returns nil.
	writing.Wait()
	if errors.Is(writeError, io.EOF) || errors.Is(writeError, io.ErrUnexpectedEOF) {
		return &fs.PathError{Op: "read LFS object", Path: current.Object.OID, Err: fmt.Errorf("the content has under %d bytes", size)}
	}
	return err
}

// receiveAttempt appends to file and digest, and advances current.endOffset with them.
func (c *Client) receiveAttempt(ctx context.Context, current *attempt, file io.Writer, digest hash.Hash) error {
	ctx, watch, stop := startStallTimer(ctx, stallTimeout)
	defer stop()
	request, err := c.newAttemptRequest(ctx, http.MethodGet, current, nil)
	if err != nil {
		return err
	}
	return c.sendOnce(c.GetReplicaURL(), request, false, 0, func(response *http.Response) error {
		defer func() { _ = response.Body.Close() }()
		offset, size, content := current.startOffset, current.Object.Size, watch(response.Body)
		if response.Header.Get("Content-Type") == api.TransferMediaType {
			content = blobcodec.NewReader(ctx, content, current.getBase(), offset, size)
		}
		byteCount, err := hashcopy.Copy(file, digest, current.trackProgress(ctx, content, offset), size-offset+1)
		if current.endOffset += byteCount; err == nil && current.endOffset < size {
			err = io.ErrUnexpectedEOF
		}
		return checkDownload(current.Object, digest, err)
	})
}

// observedReader calls observe after each Read, and returns its error, if any.
type observedReader struct {
	source  io.Reader
	observe func(byteCount int) error
}

func (r observedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	return byteCount, cmp.Or(err, r.observe(byteCount))
}

// trackProgress returns content, which starts at offset in the object, as a reader that calls OnProgress and ends with ctx.
func (t Transfer) trackProgress(ctx context.Context, content io.Reader, offset int64) io.Reader {
	return observedReader{content, func(byteCount int) error {
		if offset += int64(byteCount); t.OnProgress != nil {
			t.OnProgress(offset)
		}
		return context.Cause(ctx)
	}}
}

// startStallTimer returns a context that ends once no Read of a reader from watch has returned for timeout.
func startStallTimer(ctx context.Context, timeout time.Duration) (_ context.Context, watch func(io.Reader) io.Reader, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no byte was transferred for %v", timeout)) })
	watch = func(source io.Reader) io.Reader {
		return observedReader{source, func(int) error {
			timer.Reset(timeout)
			return nil
		}}
	}
	return ctx, watch, func() {
		timer.Stop()
		cancel(nil)
	}
}
