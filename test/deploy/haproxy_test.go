package deploy_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func (d *deployment) startLoadBalancer() {
	pemPath := d.files.GetPath("tls.pem")
	d.installFile("haproxy.cfg", ":443", d.address, "/etc/haproxy/office.pem", pemPath, "/etc/ssl/certs/ca-certificates.crt", pemPath)
	d.startProgram("haproxy", "-f", "haproxy.cfg")
}

// getServingReplica returns the name of the replica that answers through the load balancer, or "".
func (d *deployment) getServingReplica() string {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, "https://"+d.address+"/api/v1/status", nil)
	require.NoError(d.t, err)
	request.SetBasicAuth("alice", d.Tokens["alice"])
	response, err := d.httpClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	var status api.Status
	_ = json.NewDecoder(response.Body).Decode(&status) // An error page leaves Name empty.
	return status.Name
}

func (d *deployment) waitForServingReplica(expected string) {
	testcluster.WaitUntil(d.t, "the load balancer uses replica "+expected, func() bool { return d.getServingReplica() == expected })
}

// requireServingReplica outlasts the checks after which a replica counts as up or down.
func (d *deployment) requireServingReplica(expected string) {
	for start := time.Now(); time.Since(start) < 7*time.Second; time.Sleep(200 * time.Millisecond) {
		require.Equal(d.t, expected, d.getServingReplica())
	}
}

func TestLoadBalancerSwitchesOnlyToAReplicaWithAMajority(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startLoadBalancer()
	d.waitForServingReplica("a")

	repository := d.NewRepository()
	repository.Seed(map[string]string{"Harbor.umap": "v0"})
	alice := d.NewUserShell("alice")
	alice.RunGit("clone", "https://alice:"+d.Tokens["alice"]+"@"+d.address+"/"+repository.Name+".git", "clone")
	alice = alice.ChangeDirectory(alice.GetPath("clone"))
	editHarbor := func(content string) {
		alice.RunGit("lfs", "lock", "Harbor.umap")
		alice.CommitFile("Harbor.umap", content)
		alice.RunGit("push", "-o", "unlock")
	}
	editHarbor("v1")

	// Stock clients keep working while their office's replica is down.
	d.GetReplica("a").Kill()
	d.WaitForReplicas("b", "c")
	d.waitForServingReplica("b")
	editHarbor("v2")

	// The replica returns cut off, and lacks v2. It is not chosen, even when no other one has a majority.
	d.Partition("a")
	require.NoError(t, d.GetReplica("a").Start())
	d.requireServingReplica("b")
	d.GetReplica("c").Kill()
	d.WaitForQuorumLoss("b")
	d.requireServingReplica("b")
	alice.RunGit("pull", "--rebase")
	require.Equal(t, "v2", alice.ReadFile("Harbor.umap"))

	d.Heal()
	d.WaitForReplicas("a", "b")
	d.waitForServingReplica("a")
	editHarbor("v3")

	// An office that loses all peers keeps its replica, for reads.
	d.GetReplica("b").Kill()
	d.WaitForQuorumLoss("a")
	alice.RunGit("fetch")
	d.requireServingReplica("a")
}

// The office's replica reports a lost majority at once, while the checks of the unreachable ones take until their timeout.
// A switch in between would leave the office with an unreachable replica for the whole partition.
func TestLoadBalancerOfACutOffOfficeKeepsItsReplica(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startLoadBalancer()
	d.waitForServingReplica("a")
	d.requireServingReplica("a") // All checks pass meanwhile.
	d.GetReplica("b").Pause()
	d.GetReplica("c").Pause()
	d.WaitForQuorumLoss("a")
	d.requireServingReplica("a")
}

// HAProxy counts every replica as up until its first check has failed.
func TestLoadBalancerThatStartsInACutOffOfficeKeepsItsReplica(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.GetReplica("b").Pause()
	d.GetReplica("c").Pause()
	d.WaitForQuorumLoss("a")
	d.startLoadBalancer()
	d.waitForServingReplica("a")
	d.requireServingReplica("a")
}
