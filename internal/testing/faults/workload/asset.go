package workload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing/iotest"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// One edit in largeAssetInterval is large. It travels as a delta, and its first attempt is cut.
	largeAssetInterval = 64
	// All large assets start with the same sharedSize bytes, and end with ownSize of their own.
	sharedSize, ownSize = 1 << 20, 128 << 10
	// cutDistance is how many bytes before its end a transfer is cut. The receiver then has the shared part.
	cutDistance = ownSize / 2
	// largeUploadTimeout limits all attempts of one large asset's upload.
	largeUploadTimeout = 5 * time.Second
)

// asset is an LFS object with its pointer file. Its content follows from text and isLarge.
type asset struct {
	text    string
	isLarge bool
	object  client.Object
	pointer []byte
	// base, unless it is nil, is an earlier large asset. A replica may lack it, or have collected it.
	base *asset
}

func newAsset(text string) asset { return asset{text: text}.withIdentity() }

// newEditedAsset returns the asset of the edit called id.
func (w *Workload) newEditedAsset(id string) asset {
	if sha256.Sum256([]byte(id))[0]%largeAssetInterval != 0 {
		return newAsset(id)
	}
	return asset{text: id, isLarge: true, base: w.lastLargeAsset.Load()}.withIdentity()
}

func (a asset) withIdentity() asset {
	a.object = client.HashObject(a.generateContent())
	a.pointer = lfspointer.Pointer(a.object).Encode()
	return a
}

func (a asset) generateContent() []byte {
	if !a.isLarge {
		return []byte(a.text + "\n")
	}
	content := make([]byte, sharedSize+ownSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[:sharedSize]) // It never fails.
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(a.text))).Read(content[sharedSize:])
	return content
}

// newCutTransfer returns the transfer of a large asset, the context that cuts it once, and its observer.
func (a asset) newCutTransfer(ctx context.Context) (context.Context, client.Transfer, *cutTransfer) {
	transfer := client.Transfer{Object: a.object}
	if a.base != nil {
		transfer.Base, transfer.BaseContent = a.base.object, bytes.NewReader(a.base.generateContent())
	}
	observer := &cutTransfer{}
	return context.WithValue(ctx, cutKey{}, observer), transfer, observer
}

func (a asset) upload(ctx context.Context, replicaClient *client.Client) error {
	content := bytes.NewReader(a.generateContent())
	if !a.isLarge {
		return replicaClient.UploadObject(ctx, a.object, content)
	}
	ctx, transfer, observer := a.newCutTransfer(ctx)
	return observer.checkResult(replicaClient.Upload(ctx, transfer, content))
}

// uploadAhead sends a large asset before its push, as an operation of its own, whose code the checker judges. The encoding
// and the pause after the cut are the client's time, which must not count toward the replica's refusal of the push.
func (s *session) uploadAhead(large asset) *history.Operation {
	defer func(timeout time.Duration) { s.attemptTimeout = timeout }(s.attemptTimeout)
	s.attemptTimeout = largeUploadTimeout
	return s.attempt(context.Background(), request{history.Operation{Kind: history.KindUpload}, func(ctx context.Context, _ *history.Operation) error {
		err := large.upload(ctx, s.getClient())
		if err == nil {
			s.lastLargeAsset.Store(&asset{text: large.text, isLarge: true, object: large.object})
		} else if ctx.Err() != nil && !errors.Is(err, errWrongTransfer) {
			// err may be the valid refusal of a base or a prefix, after which the client had no time for another format.
			return &client.TransportError{Cause: ctx.Err()}
		}
		return err
	}})
}

// download verifies the replica's copy of the asset.
func (a asset) download(ctx context.Context, replicaClient *client.Client, scratchDirectory string) error {
	if err := replicaClient.DownloadObject(ctx, a.object, io.Discard); err != nil || !a.isLarge {
		return err
	}
	file, err := os.CreateTemp(scratchDirectory, "download-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	ctx, transfer, observer := a.newCutTransfer(ctx)
	if err := observer.checkResult(replicaClient.Download(ctx, transfer, file)); err != nil {
		return err
	}
	content, err := os.ReadFile(file.Name())
	if err == nil && !bytes.Equal(content, a.generateContent()) {
		return errors.New("the resumed download of LFS object " + a.object.OID + " has wrong bytes")
	}
	return err
}

// cutKey is the context key of a *cutTransfer.
type cutKey struct{}

// cutTransfer observes the attempts of one transfer. The client hides a replica's wrong answer by repeating the
// transfer in a simpler format, and the history must have it.
type cutTransfer struct {
	attemptCount int
	// format has the encoding and the base of the last attempt, and status its response's status, or 0.
	format string
	status int
	// violation is the first wrong answer.
	violation error
}

// errWrongTransfer wraps the violation of a cutTransfer.
var errWrongTransfer = errors.New("wrong answer to a transfer")

// checkResult returns the transfer's violation, or else err, its result.
func (c *cutTransfer) checkResult(err error) error {
	if c.violation != nil {
		return fmt.Errorf("%w: %w", errWrongTransfer, c.violation)
	}
	return err
}

// cuttingTransport breaks the first attempt of a transfer under a context with cutKey.
type cuttingTransport struct{ http.RoundTripper }

// CloseIdleConnections is called by the method of http.Client with that name.
func (t cuttingTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}

func (t cuttingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transfer, isSelected := request.Context().Value(cutKey{}).(*cutTransfer)
	if !isSelected || strings.HasSuffix(request.URL.Path, "/batch") {
		return t.RoundTripper.RoundTrip(request)
	}
	query := request.URL.Query()
	format, isCut := query.Get(api.TransferEncodingParameter)+" "+query.Get(api.TransferBaseParameter), transfer.attemptCount == 0
	if transfer.status == http.StatusOK && format != transfer.format {
		transfer.violation = cmp.Or(transfer.violation, fmt.Errorf("GET %s in format %q gave wrong bytes", request.URL.Path, transfer.format))
	}
	transfer.attemptCount, transfer.format, transfer.status = transfer.attemptCount+1, format, 0
	if isCut && request.Method == http.MethodPut {
		request = request.Clone(request.Context())
		request.Body = cutBody(request.Body)
		return t.RoundTripper.RoundTrip(request)
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	switch transfer.status = response.StatusCode; {
	case !isValidStatus(request.Method, query, transfer.status):
		transfer.violation = cmp.Or(transfer.violation, fmt.Errorf("%s %s has status %d", request.Method, request.URL.RequestURI(), transfer.status))
	case transfer.status == http.StatusOK && isCut:
		response.Body = cutBody(response.Body)
	}
	return response, nil
}

// isValidStatus reports whether a replica may answer a correct transfer with status. It may lack an upload's base or
// prefix, or the memory for its decoder. A download falls back to a plain body by itself.
func isValidStatus(method string, query url.Values, status int) bool {
	switch isUpload := method == http.MethodPut; status {
	case http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return true
	case http.StatusNotFound:
		return isUpload && query.Has(api.TransferBaseParameter)
	case http.StatusConflict:
		return isUpload && (query.Get(api.TransferOffsetParameter) != "0" || query.Has(api.TransferEncodingParameter))
	default:
		return false
	}
}

// cutBody consumes body, and returns one that fails cutDistance bytes before its end.
func cutBody(body io.ReadCloser) io.ReadCloser {
	defer body.Close()
	content, _ := io.ReadAll(body) // The result fails in any case.
	return io.NopCloser(io.MultiReader(bytes.NewReader(content[:max(len(content)-cutDistance, 0)]), iotest.ErrReader(errors.New("cut by the workload"))))
}
