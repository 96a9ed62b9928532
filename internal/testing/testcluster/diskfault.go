package testcluster

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
)

// DiskFaults makes the disks of a cluster's replicas slow, hung or full. Set Options.GetEnvironment to its GetEnvironment.
type DiskFaults struct {
	// Directory holds the files through which the replicas read their faults.
	Directory string
}

// GetEnvironment returns the variables that make a replica read its faults.
func (d DiskFaults) GetEnvironment(replicaName string) []string {
	return []string{
		"CAUSAL_TEST_DISK_FAULT_FILE=" + filepath.Join(d.Directory, replicaName+".fault"),
		"CAUSAL_TEST_DISK_SIZE_FILE=" + filepath.Join(d.Directory, replicaName+".size"),
	}
}

// DelaySyncs replaces the fault of replica by a delay of each sync below subdirectory of its data directory, which may be "".
func (d DiskFaults) DelaySyncs(replica *devcluster.Replica, subdirectory string, delay time.Duration) error {
	return d.writeFile(replica.Name+".fault", fmt.Sprint(delay, " ", filepath.Join(replica.DataDirectory, subdirectory)))
}

// FillDisk replaces the fault of replica by a disk without a free byte.
func (d DiskFaults) FillDisk(replica *devcluster.Replica) error {
	if err := d.writeFile(replica.Name+".size", fmt.Sprint(1<<30, 0)); err != nil {
		return err
	}
	return d.writeFile(replica.Name+".fault", "full "+replica.DataDirectory)
}

// ClearFault makes the disk of replica work again, also for the syncs that wait.
func (d DiskFaults) ClearFault(replica *devcluster.Replica) error {
	if err := d.writeFile(replica.Name+".fault", ""); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(d.Directory, replica.Name+".size"))
}

func (d DiskFaults) writeFile(name, content string) error {
	return renameio.WriteFile(filepath.Join(d.Directory, name), []byte(content), 0o600)
}

// StarveReplica lets a replica's process run for only a few milliseconds after each pause, until the result is called.
func (c *Cluster) StarveReplica(replicaName string, pause time.Duration) (stop func()) {
	const runDuration = 15 * time.Millisecond
	replica, stopRequested, stopped := c.GetReplica(replicaName), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			replica.Pause()
			time.Sleep(pause)
			replica.Resume()
			select {
			case <-stopRequested:
				return
			case <-time.After(runDuration):
			}
		}
	}()
	stop = sync.OnceFunc(func() { close(stopRequested); <-stopped })
	c.t.Cleanup(stop)
	return stop
}

// ReadMetric returns the value of series, which is a metric's name with its labels, at a replica that serves plain HTTP.
func (c *Cluster) ReadMetric(replicaName, series string) float64 {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetReplica(replicaName).URL+"/metrics", nil)
	require.NoError(c.t, err)
	request.SetBasicAuth(devcluster.AdminName, c.Tokens[devcluster.AdminName])
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindSubmatch(text)
	require.NotNil(c.t, match, "series %s in:\n%s", series, text)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}
