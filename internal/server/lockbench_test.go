package server_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const benchmarkFileCount = 20_000

func getAssetPath(index int) string {
	index = index * 7919 % benchmarkFileCount
	return fmt.Sprintf("Content/Environments/Zone%02d/Props%02d/SM_Asset_%06d.bin", index%20, index/20%20, index)
}

// localReplica is a cluster of one replica that runs in this process, so that profiles and allocation counts cover it.
type localReplica struct {
	address, repository, revision, authorization string
	lastRequestID                                atomic.Int64
}

func startLocalReplica(b *testing.B) *localReplica {
	cluster := testcluster.Start(b, testcluster.Options{VoterCount: 1})
	repository, files := cluster.NewRepository(), map[string]string{".gitattributes": "*.bin lockable\n"}
	for index := range benchmarkFileCount {
		files[getAssetPath(index)] = "content"
	}
	revision := repository.Seed(files)
	_, err := repository.NewClient("admin", "a").SetQuota(b.Context(), "alice", api.Quota{RequestsPerSecond: 1_000_000})
	require.NoError(b, err)
	require.NoError(b, cluster.Replicas[0].Stop())

	settings, err := config.Load(cluster.Replicas[0].ConfigPath)
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- server.Run(ctx, settings, slog.New(slog.DiscardHandler)) }()
	b.Cleanup(func() {
		cancel()
		require.NoError(b, <-stopped)
	})
	client := repository.NewClient("alice", "a")
	testcluster.WaitUntil(b, "the replica has a majority", func() bool {
		status, err := client.GetStatus(ctx)
		return err == nil && status.HasQuorum
	})
	return &localReplica{
		address: settings.HTTP.Listen, repository: repository.Name, revision: revision,
		authorization: base64.StdEncoding.EncodeToString([]byte("alice:" + cluster.Tokens["alice"])),
	}
}

// rawClient speaks just enough HTTP to add almost nothing to the replica's time and allocations.
type rawClient struct {
	*localReplica
	connection     net.Conn
	reader         *bufio.Reader
	request, reply bytes.Buffer
}

func (r *localReplica) connect(b *testing.B) *rawClient {
	connection, err := net.Dial("tcp", r.address)
	require.NoError(b, err)
	b.Cleanup(func() { connection.Close() })
	return &rawClient{localReplica: r, connection: connection, reader: bufio.NewReader(connection)}
}

// post returns the body of a successful reply, which is valid until the next call.
func (c *rawClient) post(path string, body []byte) []byte {
	c.request.Reset()
	fmt.Fprintf(&c.request, "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n%s: %d\r\nContent-Length: %d\r\n\r\n%s",
		path, c.authorization, api.RequestIDHeader, c.lastRequestID.Add(1), len(body), body)
	_, err := c.request.WriteTo(c.connection)
	isSuccess, length := false, 0
	for line := []byte{}; err == nil && string(line) != "\r\n"; {
		line, err = c.reader.ReadSlice('\n')
		isSuccess = isSuccess || bytes.HasPrefix(line, []byte("HTTP/1.1 20"))
		if value, isLength := bytes.CutPrefix(line, []byte("Content-Length: ")); isLength {
			length, err = strconv.Atoi(string(bytes.TrimSpace(value)))
		}
	}
	c.reply.Reset()
	if err == nil {
		_, err = io.CopyN(&c.reply, c.reader, int64(length))
	}
	if err != nil || !isSuccess {
		panic(fmt.Sprintf("POST %s: %v: %.300s", path, err, c.reply.Bytes()))
	}
	return c.reply.Bytes()
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPU reports the CPU time of the process, which includes the clients, for each of the itemCount items of an iteration.
func measureCPU(b *testing.B, itemCount int, unit string, run func()) {
	b.ReportAllocs()
	startTime := getCPUTime(b)
	run()
	b.ReportMetric(float64((getCPUTime(b)-startTime).Microseconds())/float64(b.N*itemCount), "cpu-µs/"+unit)
}

func listLockIDs(reply []byte) (ids []string) {
	for _, part := range bytes.Split(reply, []byte(`{"id":"`))[1:] {
		ids = append(ids, string(part[:bytes.IndexByte(part, '"')]))
	}
	return ids
}

// BenchmarkLocks covers everything from the socket to the state, except for peers.
func BenchmarkLocks(b *testing.B) {
	replica := startLocalReplica(b)
	b.Run("lock and release through the Git LFS API", replica.benchmarkStockLocks)
	for _, fileCount := range []int{100, 10_000} {
		b.Run(fmt.Sprintf("lock and release %d files", fileCount), func(b *testing.B) {
			replica.benchmarkBatches(b, fileCount, "locks")
		})
		b.Run(fmt.Sprintf("check %d files", fileCount), func(b *testing.B) {
			replica.benchmarkBatches(b, fileCount, "files/check")
		})
	}
}

func (r *localReplica) benchmarkStockLocks(b *testing.B) {
	const clientsPerCore = 16
	bodies := make(chan []byte, benchmarkFileCount)
	for index := range benchmarkFileCount {
		bodies <- fmt.Appendf(nil, `{"path":%q,"ref":{"name":"refs/heads/main"},"base_revision":%q}`, getAssetPath(index), r.revision)
	}
	path := "/" + r.repository + ".git/info/lfs/locks"
	b.SetParallelism(clientsPerCore)
	b.ResetTimer()
	measureCPU(b, 1, "pair", func() {
		b.RunParallel(func(iterations *testing.PB) {
			for client := r.connect(b); iterations.Next(); {
				body := <-bodies
				client.post(path+"/"+listLockIDs(client.post(path, body))[0]+"/unlock", []byte("{}"))
				bodies <- body
			}
		})
	})
}

func (r *localReplica) benchmarkBatches(b *testing.B, fileCount int, route string) {
	var bodies [][]byte
	for start := 0; start < benchmarkFileCount; start += fileCount {
		request := api.CheckRequest{Branch: "main", BaseRevision: r.revision}
		for index := range fileCount {
			request.Paths = append(request.Paths, getAssetPath(start+index))
		}
		body, err := json.Marshal(request)
		require.NoError(b, err)
		bodies = append(bodies, body)
	}
	client, path := r.connect(b), "/api/v1/repos/"+r.repository+"/"+route
	measureCPU(b, fileCount, "file", func() {
		for index := 0; b.Loop(); index++ {
			if reply := client.post(path, bodies[index%len(bodies)]); route == "locks" {
				client.post(path+"/release", []byte(`{"lock_ids":["`+strings.Join(listLockIDs(reply), `","`)+`"]}`))
			}
		}
	})
}
