package lfstransfer_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/lfstransfer"
	"causal.example/causal/internal/git/lfspointer"
)

// distantBucketReplica is a transport without sockets. Like a replica, it is silent while it looks up
// the objects of a batch, 16 at a time, in a bucket 140 ms away. It offers no download.
type distantBucketReplica struct{}

func (distantBucketReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	const parallelStatCount, roundTrip = 16, 140 * time.Millisecond
	if !strings.HasSuffix(request.URL.Path, "/objects/batch") {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	defer request.Body.Close()
	var batch struct {
		Objects []json.RawMessage `json:"objects"`
	}
	if err := json.NewDecoder(request.Body).Decode(&batch); err != nil {
		return nil, err
	}
	select {
	case <-time.After(time.Duration(len(batch.Objects)/parallelStatCount) * roundTrip):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	reply, err := json.Marshal(batch)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(reply))}, nil
}

// With a fix in the client, it splits the batch that timed out, and both downloads succeed.
// A fix by keepalives must also change distantBucketReplica.
func TestKnownIssueDownloadBatchTimesOutAtADistantBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The timeouts are those of package remote.
		server, err := client.New(client.Config{
			ReplicaURLs: []string{"http://replica.invalid"}, Repository: "game", User: "alice", Token: "token",
			HTTPClient: &http.Client{Transport: distantBucketReplica{}}, AttemptTimeout: 20 * time.Second, ProbeTimeout: 2 * time.Second,
		})
		require.NoError(t, err)
		transfers := lfstransfer.Transfers{Store: lfsstore.Store{Directory: t.TempDir()}, Server: server}
		requests := make([]lfstransfer.Request, 2800)
		for index := range requests {
			requests[index].Pointer = lfspointer.Pointer{OID: fmt.Sprintf("%064x", index), Size: 1}
		}
		_, err = transfers.Download(t.Context(), requests[:2000])
		require.NoError(t, err)

		_, err = transfers.Download(t.Context(), requests)

		require.Error(t, err, "fixed: make this a regression test and remove the known issue")
		t.Log(err)
	})
}
