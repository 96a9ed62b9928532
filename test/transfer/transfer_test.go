// Package transfer_test measures LFS transfers on a cluster of real processes,
// beside the limits that the machine's disk and hash function set.
package transfer_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// writeCopies writes and syncs copyCount files at once, as that many replicas on one disk would.
func writeCopies(directory string, content []byte, copyCount int) error {
	var writes errgroup.Group
	for index := range copyCount {
		writes.Go(func() error {
			file, err := os.Create(filepath.Join(directory, fmt.Sprint(index)))
			if err != nil {
				return err
			}
			_, err = io.Copy(file, bytes.NewReader(content))
			return errors.Join(err, file.Sync(), file.Close())
		})
	}
	return writes.Wait()
}

// BenchmarkTransfer runs the limits and the transfers alternately, so that other
// load on the machine affects them alike.
func BenchmarkTransfer(b *testing.B) {
	for _, voterCount := range []int{1, 3} {
		for _, megabyteCount := range []int{24, 2000} {
			b.Run(fmt.Sprintf("voters=%d/%dMB", voterCount, megabyteCount), func(b *testing.B) {
				measureTransfers(b, voterCount, make([]byte, megabyteCount*1_000_000))
			})
		}
	}
}

func measureTransfers(b *testing.B, voterCount int, content []byte) {
	cluster := testcluster.Start(b, testcluster.Options{VoterCount: voterCount})
	server, directory := cluster.NewClient(devcluster.AdminName, "a", devcluster.RepositoryName), b.TempDir()
	durations := map[string]time.Duration{}
	measure := func(name string, run func() error) {
		startTime := time.Now()
		if err := run(); err != nil {
			b.Fatalf("%s: %v", name, err)
		}
		durations[name] += time.Since(startTime)
	}
	for b.Loop() {
		_, _ = rand.Read(content)
		var object client.Object
		measure("hash", func() error {
			object = client.Object{OID: fmt.Sprintf("%x", sha256.Sum256(content)), Size: int64(len(content))}
			return nil
		})
		measure("disk", func() error { return writeCopies(directory, content, voterCount) })
		measure("upload", func() error { return server.UploadObject(b.Context(), object, bytes.NewReader(content)) })
		measure("download", func() error { return discardObject(b, server, cluster.Tokens[devcluster.AdminName], object) })
		_, err := server.CollectGarbage(b.Context(), api.GCRequest{GraceSeconds: new(uint32(0))})
		if err := errors.Join(err, os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(0, "ns/op")
	for name, duration := range durations {
		b.ReportMetric(float64(len(content)*b.N)/1e6/duration.Seconds(), name+"-MB/s")
	}
}

// discardObject downloads without hashing, so that the server is what limits it.
func discardObject(b *testing.B, server *client.Client, token string, object client.Object) error {
	results, err := server.RequestBatch(b.Context(), client.OperationDownload, []client.Object{object})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, results[0].Actions[client.OperationDownload].Href, nil)
	if err != nil {
		return err
	}
	request.SetBasicAuth(server.GetUser(), token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, 1<<20))
	if err == nil && size != object.Size {
		err = fmt.Errorf("received %d bytes with status %d, expected %d", size, response.StatusCode, object.Size)
	}
	return err
}
