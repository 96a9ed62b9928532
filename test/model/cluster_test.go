package model_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

const adminName = "admin"

// cluster is a running "causald dev". The test knows it only through cluster.json
// and HTTP, so it can be of any version.
type cluster struct {
	Tokens   map[string]string `json:"users"`
	Replicas []struct {
		URL string `json:"url"`
	} `json:"replicas"`

	programDirectory string
	directory        string
	// offlineProxyURL refuses connections. An offline working copy uses it as its proxy.
	offlineProxyURL string
	repositoryCount *atomic.Int64
}

func startCluster(t *testing.T) *cluster {
	testcluster.RequireProgram(t, "git-lfs", "apt-get install git-lfs")
	started := &cluster{directory: t.TempDir(), programDirectory: findPrograms(t), offlineProxyURL: bindClosedPort(t)}
	started.repositoryCount = &atomic.Int64{}
	dataDirectory := filepath.Join(started.directory, "cluster")
	command := exec.Command(filepath.Join(started.programDirectory, "causald"),
		"dev", "--base-port", "0", "--data-dir", dataDirectory)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
		requireNoCrash(t, dataDirectory)
	})
	testcluster.WaitUntil(t, "cluster.json exists", func() bool {
		manifest, err := os.ReadFile(filepath.Join(dataDirectory, "cluster.json"))
		return err == nil && json.Unmarshal(manifest, started) == nil
	})
	return started
}

func findPrograms(t *testing.T) string {
	if *programDirectory == "" {
		testcluster.BuildProgram(t, "git-causal")
		return filepath.Dir(testcluster.BuildProgram(t, "causald"))
	}
	directory, err := filepath.Abs(*programDirectory)
	require.NoError(t, err)
	return directory
}

// bindClosedPort returns the URL of a loopback port that is bound and never listens.
func bindClosedPort(t *testing.T) string {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	syscall.CloseOnExec(socket)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	return fmt.Sprintf("http://127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port)
}

func requireNoCrash(t *testing.T, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "logs", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "the replicas' logs were not found")
	for _, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, marker := range []string{"DATA RACE", "panic", "fatal error: "} {
			if _, rest, isFound := strings.Cut(string(log), marker); isFound {
				t.Errorf("%s contains %s%.4000s", filepath.Base(path), marker, rest)
			}
		}
	}
}

// sendRequest returns the body of a successful reply to the admin's request.
func (c *cluster) sendRequest(method, path, body string) []byte {
	request, err := http.NewRequest(method, c.Replicas[0].URL+path, strings.NewReader(body))
	abortOnError(err)
	request.SetBasicAuth(adminName, c.Tokens[adminName])
	response, err := (&http.Client{Timeout: testcluster.Timeout}).Do(request)
	abortOnError(err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	abortOnError(err)
	if response.StatusCode >= http.StatusMultipleChoices {
		abortOnError(fmt.Errorf("%s %s: %s: %s", method, path, response.Status, reply))
	}
	return reply
}

// createRepository returns the name of a new repository that every user can write.
func (c *cluster) createRepository(requiresBase bool) string {
	name := fmt.Sprintf("model-%d", c.repositoryCount.Add(1))
	c.sendRequest(http.MethodPost, "/api/v1/repos", fmt.Sprintf(`{"name": %q, "requires_base": %t}`, name, requiresBase))
	for user := range c.Tokens {
		if user != adminName {
			c.sendRequest(http.MethodPut, "/api/v1/repos/"+name+"/roles/"+user, `{"role": "write"}`)
		}
	}
	return name
}
