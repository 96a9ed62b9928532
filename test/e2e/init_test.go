package e2e_test

import (
	"net/http"
	"testing"

	"causal.example/causal/internal/devcluster"
	"causal.example/causal/internal/testcluster"
)

func TestInitServeAndBootstrapGiveAWorkingCluster(t *testing.T) {
	t.Parallel()
	executable := testcluster.BuildProgram(t, "causald")
	ports, guard, err := devcluster.ReservePorts(0)
	requireCode(t, err, "")
	defer guard.Close()
	names := []string{"london", "montreal", "seattle"}
	arguments := []string{"init", "cluster", "--listen", ports.GetHTTPAddress(0)}
	for index, name := range names {
		arguments = append(arguments, name+"="+ports.GetPeerAddress(index))
	}
	shell := testcluster.NewShell(t)
	shell.Run("causald", arguments...)
	shell.RunExpectingFailure("already holds a cluster", "causald", arguments...)

	for _, name := range names {
		// Each replica's directory is self-contained, so it can move to its machine.
		shell.Run("mv", "cluster/"+name, name)
		replica := &devcluster.Replica{
			Name: name, LogPath: shell.GetPath(name + ".log"), Command: []string{executable, "serve", "--config", shell.GetPath(name + "/causald.toml")},
		}
		requireCode(t, replica.Start(), "")
		defer replica.Kill()
	}
	for index := range names {
		waitForStatus(t, "http://"+ports.GetHTTPAddress(index)+"/readyz?quorum", http.StatusOK)
	}
	token := shell.Run("causald", "user", "bootstrap", "admin", "--config", "seattle/causald.toml")
	shell.Environment = append(shell.Environment, "CAUSAL_TOKEN="+token, "CAUSAL_SERVER=http://"+ports.GetHTTPAddress(1))
	requireContains(t, shell.Run("causald", "repo", "create", "game"), ports.GetHTTPAddress(1)+"/game.git")
	shell.RunGit("clone", "http://admin:"+token+"@"+ports.GetHTTPAddress(0)+"/game.git")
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
		"1 to 9 replicas":          {"dev", "--replicas", "10"},
		"base port 65500":          {"dev", "--base-port", "65500"},
		"read the configuration":   {"serve"},
		"set CAUSAL_TOKEN":         {"user", "list"},
		"usage: causald user add":  {"user", "add"},
		`unknown command "delete"`: {"user", "delete"},
	} {
		shell.RunExpectingFailure(expected, "causald", arguments...)
	}
}
