package e2e_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// meteredClient counts the bytes on its connections, and can cut one.
type meteredClient struct {
	*client.Client
	byteCount atomic.Int64
	// cutCount, unless it is 0, is the byteCount at which a connection is closed.
	cutCount atomic.Int64
}

type meteredConnection struct {
	net.Conn
	meter *meteredClient
}

func (c meteredConnection) count(byteCount int, err error) (int, error) {
	total, cutCount := c.meter.byteCount.Add(int64(byteCount)), c.meter.cutCount.Load()
	if cutCount > 0 && total >= cutCount && c.meter.cutCount.CompareAndSwap(cutCount, 0) {
		return byteCount, errors.Join(errors.New("cut by the test"), c.Close())
	}
	return byteCount, err
}

func (c meteredConnection) Read(buffer []byte) (int, error) { return c.count(c.Conn.Read(buffer)) }
func (c meteredConnection) Write(data []byte) (int, error)  { return c.count(c.Conn.Write(data)) }

func newMeteredClient(t *testing.T, cluster *testcluster.Cluster, repository *testcluster.Repository) *meteredClient {
	meter, transport := &meteredClient{}, client.NewTransport()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return meteredConnection{connection, meter}, err
	}
	t.Cleanup(transport.CloseIdleConnections)
	config := cluster.NewClientConfig("a", repository.Name, "alice")
	config.HTTPClient = &http.Client{Transport: transport}
	var err error
	meter.Client, err = client.New(config)
	require.NoError(t, err)
	return meter
}

// newTransfer returns a transfer of content that names base, but reads baseContent in its place.
func newTransfer(content, base, baseContent string) client.Transfer {
	return client.Transfer{Object: client.HashObject([]byte(content)), Base: client.HashObject([]byte(base)), BaseContent: strings.NewReader(baseContent)}
}

// requireRoundTrip uploads content, downloads it onto prefix, and returns the bytes that each took.
// Each is cut once after cutSize bytes, unless that is 0.
func (m *meteredClient) requireRoundTrip(t *testing.T, transfer client.Transfer, content, prefix string, cutSize int64) (uploadedSize, downloadedSize int) {
	t.Helper()
	measure := func(run func() error) int {
		m.byteCount.Store(0)
		m.cutCount.Store(cutSize)
		require.NoError(t, run())
		require.Zero(t, m.cutCount.Load(), "the transfer was not cut")
		return int(m.byteCount.Load())
	}
	uploadedSize = measure(func() error { return m.Upload(t.Context(), transfer, strings.NewReader(content)) })
	path := filepath.Join(t.TempDir(), "download")
	require.NoError(t, os.WriteFile(path, []byte(prefix), 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	downloadedSize = measure(func() error { return m.Download(t.Context(), transfer, file) })
	downloaded, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, string(downloaded) == content, "the download differs")
	return uploadedSize, downloadedSize
}

func TestClientTransfersAreCompressedDeltasAndSurviveWrongBases(t *testing.T) {
	t.Parallel()
	const size = 3 << 20
	cluster := testcluster.GetShared(t)
	meter := newMeteredClient(t, cluster, cluster.NewRepository())
	base := generateBytes(1, size)
	require.NoError(t, meter.Upload(t.Context(), newTransfer(base, "", ""), strings.NewReader(base)))
	foreign := generateBytes(2, size)
	require.NoError(t, cluster.NewRepository().NewClient("alice", "a").UploadObject(t.Context(), client.HashObject([]byte(foreign)), strings.NewReader(foreign)))

	for name, testCase := range map[string]struct {
		content, base, baseContent, prefix string
		minSize, maxSize                   int
	}{
		"edit of 1%":                 {base[:size/2] + generateBytes(3, size/100) + base[size/2:], base, base, "", 0, size / 50},
		"text":                       {strings.Repeat("vertex 1.0 2.0 3.0\n", size/19), "", "", "", 0, size / 50},
		"empty":                      {"", base, base, "", 0, size / 50},
		"base of another repository": {foreign + "more", foreign, foreign, "", size, 2 * size},
		"corrupt base":               {foreign + "other", base, foreign, "", size, 3 * size},
		"corrupt prefix":             {base + "more", base, base, "wrong", 0, 2 * size},
		"overlong prefix":            {base + "other", base, base, base + "other text", 0, size / 50},
	} {
		transfer := newTransfer(testCase.content, testCase.base, testCase.baseContent)
		uploadedSize, downloadedSize := meter.requireRoundTrip(t, transfer, testCase.content, testCase.prefix, 0)
		require.GreaterOrEqual(t, min(uploadedSize, downloadedSize), testCase.minSize, name)
		require.Less(t, max(uploadedSize, downloadedSize), testCase.maxSize, name)
	}
}

func TestCutTransfersRepeatAtMost16MiB(t *testing.T) {
	t.Parallel()
	const size = 48 << 20
	// With the race detector, a transfer of this size can stall its replica for longer than the quorum timeout.
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	meter, content := newMeteredClient(t, cluster, cluster.NewRepository()), generateBytes(1, size)
	uploadedSize, downloadedSize := meter.requireRoundTrip(t, newTransfer(content, "", ""), content, "", size*9/10)
	t.Logf("repeated %d bytes of the upload and %d of the download", uploadedSize-size, downloadedSize-size)
	require.Less(t, max(uploadedSize, downloadedSize), size+16<<20)
}

func TestPartialUploadBelongsToItsUserAndBadParametersAreRefused(t *testing.T) {
	t.Parallel()
	const size, sentSize = 2 << 20, 1 << 20
	repository := testcluster.GetShared(t).NewRepository()
	alice, bob, content := repository.NewClient("alice", "a"), repository.NewClient("bob", "a"), []byte(generateBytes(1, size))
	object := client.HashObject(content)
	getAction := func(user *client.Client) client.Action {
		results, err := user.RequestBatch(t.Context(), client.OperationUpload, []client.Object{object})
		require.NoError(t, err)
		return results[0].Actions[client.OperationUpload]
	}
	send := func(user *client.Client, query string, declaredSize int64, body io.Reader) error {
		action := getAction(user)
		action.Href += query
		return user.SendObject(t.Context(), action, client.Object{OID: object.OID, Size: declaredSize}, body)
	}
	require.Error(t, send(alice, "&offset=0", size, bytes.NewReader(content[:sentSize])))
	testcluster.WaitUntil(t, "the replica has a prefix", func() bool { return getAction(alice).Offset > 0 })
	offset := getAction(alice).Offset
	resumeQuery := "&offset=" + strconv.FormatInt(offset, 10)
	require.Zero(t, getAction(bob).Offset)
	testcluster.RequireCode(t, send(bob, resumeQuery, size-offset, bytes.NewReader(content[offset:])), api.CodeConflict)
	for _, query := range []string{"&offset=-1", "&offset=x", "&encoding=gzip", "&base=" + object.OID, "&encoding=delta-zstd&base=x", "&encoding=delta-zstd"} {
		testcluster.RequireCode(t, send(alice, query, 4, strings.NewReader("\x00bad")), api.CodeInvalid)
	}
	require.NoError(t, send(alice, resumeQuery, size-offset, bytes.NewReader(content[offset:])))
	require.NoError(t, bob.DownloadObject(t.Context(), object, io.Discard))
}
