package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing/iotest"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
)

const (
	// One edit in largeAssetInterval is large. It travels as a delta, and its first attempt is cut.
	largeAssetInterval = 64
	// All large assets start with the same sharedSize bytes, and end with ownSize of their own.
	sharedSize, ownSize = 1 << 20, 128 << 10
	// cutDistance is how many bytes before its end a transfer is cut. The receiver then has the shared part.
	cutDistance = ownSize / 2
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

// newCutTransfer returns the transfer of a large asset, and the context that cuts it once.
func (a asset) newCutTransfer(ctx context.Context) (context.Context, client.Transfer) {
	transfer := client.Transfer{Object: a.object}
	if a.base != nil {
		transfer.Base, transfer.BaseContent = a.base.object, bytes.NewReader(a.base.generateContent())
	}
	return context.WithValue(ctx, cutKey{}, new(atomic.Bool)), transfer
}

func (a asset) upload(ctx context.Context, replicaClient *client.Client) error {
	content := bytes.NewReader(a.generateContent())
	if !a.isLarge {
		return replicaClient.UploadObject(ctx, a.object, content)
	}
	ctx, transfer := a.newCutTransfer(ctx)
	return replicaClient.Upload(ctx, transfer, content)
}

// download verifies the replica's copy of the asset.
func (a asset) download(ctx context.Context, replicaClient *client.Client, scratchDirectory string) error {
	// Client.Download would repeat a download that gives wrong bytes, which must count as a failure.
	if err := replicaClient.DownloadObject(ctx, a.object, io.Discard); err != nil || !a.isLarge {
		return err
	}
	file, err := os.CreateTemp(scratchDirectory, "download-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	ctx, transfer := a.newCutTransfer(ctx)
	if err := replicaClient.Download(ctx, transfer, file); err != nil {
		return err
	}
	content, err := os.ReadFile(file.Name())
	if err == nil && !bytes.Equal(content, a.generateContent()) {
		return errors.New("the resumed download of LFS object " + a.object.OID + " has wrong bytes")
	}
	return err
}

// cutKey is the context key of an *atomic.Bool that is set once a transfer has been cut.
type cutKey struct{}

// cuttingTransport breaks the first transfer of an LFS object under a context with cutKey.
type cuttingTransport struct{ *http.Transport }

func (t cuttingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isCut, isSelected := request.Context().Value(cutKey{}).(*atomic.Bool)
	if !isSelected || strings.HasSuffix(request.URL.Path, "/batch") || isCut.Swap(true) {
		return t.Transport.RoundTrip(request)
	}
	if request.Method == http.MethodPut {
		request = request.Clone(request.Context())
		request.Body = cutBody(request.Body)
		return t.Transport.RoundTrip(request)
	}
	response, err := t.Transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		response.Body = cutBody(response.Body)
	}
	return response, err
}

// cutBody consumes body, and returns one that fails cutDistance bytes before its end.
func cutBody(body io.ReadCloser) io.ReadCloser {
	defer body.Close()
	content, _ := io.ReadAll(body) // The result fails in any case.
	return io.NopCloser(io.MultiReader(bytes.NewReader(content[:max(len(content)-cutDistance, 0)]), iotest.ErrReader(errors.New("cut by the workload"))))
}
