package e2e_test

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

// deployment follows the operations guide on one machine.
type deployment struct {
	*testcluster.Shell
	t        *testing.T
	ports    devcluster.PortRange
	replicas map[string]*devcluster.Replica
}

var officeNames = []string{"london", "montreal", "seattle"}

// startDeployment creates a cluster with the repository "game". The shell acts as its admin.
func startDeployment(t *testing.T) *deployment {
	t.Helper()
	ports := testcluster.ReservePorts(t)
	testcluster.BuildProgram(t, "causald")
	d := &deployment{Shell: testcluster.NewShell(t), t: t, ports: ports, replicas: map[string]*devcluster.Replica{}}
	d.Run("causald", d.formatInitArguments("cluster")...)
	for _, name := range officeNames {
		// Each replica's directory is self-contained, so it can move to its machine.
		d.Run("mv", "cluster/"+name, name)
		d.startReplica(name, name+"/causald.toml")
	}
	token := d.Run("causald", "user", "bootstrap", "admin", "--config", "seattle/causald.toml")
	d.waitForReplicas(0, 1, 2)
	d.Environment = append(d.Environment, "CAUSAL_TOKEN="+token, "CAUSAL_SERVER=http://"+ports.GetHTTPAddress(1))
	require.Contains(t, d.Run("causald", "repo", "create", "game"), ports.GetHTTPAddress(1)+"/game.git")
	return d
}

func (d *deployment) formatInitArguments(directory string) []string {
	arguments := []string{"init", directory, "--listen", d.ports.GetHTTPAddress(0)}
	for index, name := range officeNames {
		arguments = append(arguments, name+"="+d.ports.GetPeerAddress(index))
	}
	return arguments
}

func (d *deployment) startReplica(name, configPath string) {
	d.t.Helper()
	replica := &devcluster.Replica{
		Name: name, LogPath: d.GetPath(name + ".log"),
		Command:     []string{testcluster.BuildProgram(d.t, "causald"), "serve", "--config", d.GetPath(configPath)},
		Environment: []string{"RUNTIME_DIRECTORY=" + d.GetPath("run")},
	}
	require.NoError(d.t, replica.Start())
	d.t.Cleanup(func() {
		replica.Kill()
		if d.t.Failed() {
			d.t.Logf("end of the log of replica %s:\n%s", name, replica.ReadLogTail())
		}
	})
	d.replicas[name] = replica
}

// waitForReplicas waits for the replicas that use the ports with these indexes.
func (d *deployment) waitForReplicas(portIndexes ...int) {
	d.t.Helper()
	for _, index := range portIndexes {
		waitForStatus(d.t, "http://"+d.ports.GetHTTPAddress(index)+"/readyz?quorum", http.StatusOK)
	}
}

func TestReplicaMovesToAnotherAddress(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.RunExpectingFailure("already holds a cluster", "causald", d.formatInitArguments("cluster")...)
	d.replicas["seattle"].Kill()
	d.Run("causald", "member", "remove", "seattle")
	d.Run("causald", "member", "add", "cluster", "seattle="+d.ports.GetPeerAddress(3), "--listen", d.ports.GetHTTPAddress(3))
	// A restore takes its voters from the seeds, so they include the replica itself.
	require.Contains(t, d.ReadFile("cluster/seattle/causald.toml"), "seattle = '"+d.ports.GetPeerAddress(3)+"'")
	d.startReplica("seattle", "cluster/seattle/causald.toml")
	d.waitForReplicas(3)

	d.replicas["london"].Kill()
	d.waitForReplicas(1, 3)
	d.Run("causald", "repo", "create", "sequel")
	testcluster.RequireContainsAll(t, d.Run("causald", "repo", "list", "--server", "http://"+d.ports.GetHTTPAddress(3)), "game", "sequel")
}

func TestReadReplicaJoinsASurvivorThatWasRecoveredAtAnotherAddress(t *testing.T) {
	t.Parallel()
	const readerConfigPath, survivorConfigPath = "cluster/tokyo/causald.toml", "seattle/causald.toml"
	d := startDeployment(t)
	d.Run("causald", "member", "add", "cluster", "tokyo="+d.ports.GetPeerAddress(3), "--listen", d.ports.GetHTTPAddress(3), "--read-replica")
	d.startReplica("tokyo", readerConfigPath)
	d.waitForReplicas(3)
	d.replicas["tokyo"].Kill()
	// This write gives the survivor every entry that the read replica has.
	d.Run("causald", "repo", "create", "sequel", "--server", "http://"+d.ports.GetHTTPAddress(2))
	require.NoError(t, d.replicas["seattle"].Stop())
	d.replicas["london"].Kill()
	d.replicas["montreal"].Kill()

	newAddress := d.ports.GetPeerAddress(4)
	d.WriteFile(survivorConfigPath, strings.ReplaceAll(d.ReadFile(survivorConfigPath), d.ports.GetPeerAddress(2), newAddress))
	d.startReplica("tokyo", readerConfigPath)
	waitForStatus(t, "http://"+d.ports.GetHTTPAddress(3)+"/readyz?quorum", http.StatusServiceUnavailable)
	d.Run("causald", "recover", "--keep-tokens", "--config", survivorConfigPath, "seattle="+newAddress, "--lost", "london,montreal")
	d.startReplica("seattle", survivorConfigPath)
	d.waitForReplicas(2, 3)
	require.Contains(t, d.Run("causald", "repo", "list", "--server", "http://"+d.ports.GetHTTPAddress(3)), "sequel")
}

func TestNewAuthorityKeepsTheDataAndLocksOutOldKeys(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.Run("causald", d.formatInitArguments("renewed")...)
	d.Run("sh", "-c", "mkdir leaked && cp london/*.* leaked/")
	for _, name := range officeNames {
		d.replicas[name].Kill()
		d.Run("cp", "renewed/"+name+"/authority.crt", "renewed/"+name+"/peer.crt", "renewed/"+name+"/peer.key", name)
		d.startReplica(name, name+"/causald.toml")
	}
	d.waitForReplicas(0, 1, 2)
	require.Contains(t, d.Run("causald", "repo", "list"), "game")
	d.RunExpectingFailure("certificate", "causald", "user", "bootstrap", "admin", "--config", "leaked/causald.toml")
}

func TestInvalidCommandLinesNameTheirCause(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "causald")
	shell := testcluster.NewShell(t)
	for expected, arguments := range map[string][]string{
		"NAME=HOST:PORT, such as":  {"init", "cluster", "london"},
		"repeats the name":         {"init", "cluster", "a=127.0.0.1:1", "a=127.0.0.1:2"},
		"plain text":               {"init", "cluster", "a=127.0.0.1:1", "--listen", ":7400"},
		"as in a-b=66ms":           {"dev", "--rtt", "a-b=66"},
		"unknown replica":          {"dev", "--rtt", "a-z=66ms"},
		"1 to 7 replicas":          {"dev", "--replicas", "8"},
		"base port 65500":          {"dev", "--base-port", "65500"},
		"read the configuration":   {"serve"},
		"set CAUSAL_TOKEN":         {"user", "list"},
		"usage: causald user add":  {"user", "add"},
		`unknown command "delete"`: {"user", "delete"},
	} {
		shell.RunExpectingFailure(expected, "causald", arguments...)
	}
}

func TestBootstrapWaitsForAStartingReplica(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.replicas["seattle"].Kill()
	// A replica reads this file just after it opens its peer port, so a pipe in its place pauses the start there.
	notesPath := d.GetPath("seattle/data/objectsync/objectsync.json")
	d.Run("sh", "-c", `touch "$0" && mv "$0" "$0.saved" && mkfifo "$0"`, notesPath)
	d.startReplica("seattle", "seattle/causald.toml")
	var pipe *os.File
	testcluster.WaitUntil(t, "the replica opens the pipe", func() bool {
		pipe, _ = os.OpenFile(notesPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return pipe != nil
	})
	require.NoError(t, os.Rename(notesPath+".saved", notesPath))
	_, err := pipe.WriteString(d.ReadFile(notesPath))
	require.NoError(t, err)
	time.AfterFunc(time.Second, func() { pipe.Close() })

	d.Run("causald", "user", "bootstrap", "root", "--config", "seattle/causald.toml")
}
