package faults_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
	"causal.example/causal/internal/testing/faults/workload"
	"causal.example/causal/internal/testing/testcluster"
)

const readerName = "d"

var (
	voterNames   = []string{"a", "b", "c"}
	replicaNames = append(slices.Clone(voterNames), readerName)
)

// injector has one method per fault. Each leaves every replica running and connected.
type injector struct {
	t       *testing.T
	cluster *testcluster.Cluster
	disks   testcluster.DiskFaults
	clients *workload.Workload
	random  *rand.Rand
	// spare is the replica that stands in during a membership change.
	spare *devcluster.Replica
}

func newInjector(t *testing.T, cluster *testcluster.Cluster, disks testcluster.DiskFaults, clients *workload.Workload) *injector {
	return &injector{t: t, cluster: cluster, disks: disks, clients: clients, random: rand.New(rand.NewPCG(*seedFlag, 0))}
}

// recordFault runs during, in which the replicas in isolated cannot reach a majority.
func (in *injector) recordFault(name string, isolated []string, during func()) {
	fault := &history.Fault{Name: name, Isolated: isolated}
	fault.Start = in.clients.GetTime()
	during()
	fault.End = in.clients.GetTime()
	in.clients.Add(history.Entry{Fault: fault})
}

func (in *injector) sleep(shortest, longest time.Duration) {
	time.Sleep(shortest + time.Duration(in.random.Int64N(int64(longest-shortest))))
}

func (in *injector) waitForRecovery() { in.cluster.WaitForReplicas(replicaNames...) }

func (in *injector) startReplica(name string) {
	require.NoError(in.t, in.cluster.GetReplica(name).Start())
}

// drawReplica returns the leader half of the time.
func (in *injector) drawReplica() string {
	name := replicaNames[in.random.IntN(len(replicaNames))]
	if in.random.IntN(2) == 0 {
		return in.cluster.WaitForLeader(name)
	}
	return name
}

// drawVoters returns the leader, followed by the other voters in random order.
func (in *injector) drawVoters() (leader, second, third string) {
	leader = in.cluster.WaitForLeader("a")
	others, index := slices.DeleteFunc(slices.Clone(voterNames), func(name string) bool { return name == leader }), in.random.IntN(2)
	return leader, others[index], others[1-index]
}

func (in *injector) killReplica() {
	name := in.drawReplica()
	in.recordFault("kill", nil, func() {
		in.cluster.GetReplica(name).Kill()
		in.sleep(0, 1500*time.Millisecond)
		in.startReplica(name)
	})
}

func (in *injector) stopReplica() {
	name := in.drawReplica()
	in.recordFault("graceful stop", nil, func() {
		require.NoError(in.t, in.cluster.GetReplica(name).Stop())
		in.startReplica(name)
	})
}

func (in *injector) killAll() {
	in.recordFault("kill of all", nil, func() {
		for _, name := range replicaNames {
			in.cluster.GetReplica(name).Pause() // All stop at nearly the same instant.
		}
		for _, name := range replicaNames {
			in.cluster.GetReplica(name).Kill()
		}
		for _, index := range in.random.Perm(len(replicaNames)) {
			in.startReplica(replicaNames[index])
			in.sleep(0, 300*time.Millisecond)
		}
	})
}

// pauseReplica often outlasts the clients' timeout, so that the replica resumes with requests that they have repeated.
func (in *injector) pauseReplica() {
	replica := in.cluster.GetReplica(in.drawReplica())
	in.recordFault("pause", nil, func() {
		replica.Pause()
		in.sleep(time.Second, 4*time.Second)
		replica.Resume()
	})
}

// isolateLeader lasts for longer than every time limit of P4 and P5. The read replica may join the minority.
func (in *injector) isolateLeader() {
	minority := []string{in.cluster.WaitForLeader("a"), readerName}[:1+in.random.IntN(2)]
	in.cluster.Partition(minority...)
	in.recordFault("partition", minority, func() {
		in.cluster.WaitForQuorumLoss(minority[0])
		in.sleep(4*time.Second, 5*time.Second)
		in.waitForProvisionalPushes(minority[0], 1)
	})
	in.cluster.Heal()
}

// waitForProvisionalPushes returns a replica's count of provisional pushes once that is at least minCount.
func (in *injector) waitForProvisionalPushes(name string, minCount int) (count int) {
	testcluster.WaitUntil(in.t, fmt.Sprintf("replica %s has %d provisional pushes", name, minCount), func() bool {
		var err error
		count, err = in.clients.CountProvisionalPushes(in.t.Context(), slices.Index(replicaNames, name))
		return err == nil && count >= minCount
	})
	return count
}

// restartWhileCutOff requires a replica that starts without a majority to serve further fetches and pushes of stock git.
func (in *injector) restartWhileCutOff() {
	replica := in.cluster.GetReplica(in.drawReplica())
	in.cluster.Partition(replica.Name)
	in.recordFault("restart while cut off", []string{replica.Name}, func() {
		in.waitForProvisionalPushes(replica.Name, 1)
		replica.Kill()
		in.sleep(time.Second, 1500*time.Millisecond) // The probes must show the gap.
		in.startReplica(replica.Name)
		in.waitForProvisionalPushes(replica.Name, in.waitForProvisionalPushes(replica.Name, 1)+2)
	})
	in.cluster.Heal()
}

// crashDuringReplay kills a replica with provisional pushes just after it reconnects.
func (in *injector) crashDuringReplay() {
	name := in.drawReplica()
	in.cluster.Partition(name)
	in.recordFault("crash during replay", []string{name}, func() {
		in.waitForProvisionalPushes(name, 1)
		in.sleep(time.Second, 2*time.Second)
	})
	in.cluster.Heal()
	in.waitForRecovery()
	in.sleep(0, 50*time.Millisecond)
	in.cluster.Restart(name)
}

// updateLinks edits the links out of one replica, or those into it.
func (in *injector) updateLinks(name string, isOutbound bool, edit func(*netem.Conditions)) {
	for _, other := range replicaNames {
		if link := in.cluster.GetLink(name, other); link != nil && isOutbound {
			link.Update(edit)
		} else if link != nil {
			in.cluster.GetLink(other, name).Update(edit)
		}
	}
}

func (in *injector) cutOneWay() {
	name := in.drawReplica()
	in.updateLinks(name, in.random.IntN(2) == 0, func(conditions *netem.Conditions) { conditions.IsCut = true })
	in.recordFault("one-way partition", []string{name}, func() { in.sleep(2*time.Second, 4*time.Second) })
	in.cluster.Heal()
}

// cutOneLink leaves one voter that reaches both the leader and the follower that lost it.
func (in *injector) cutOneLink() {
	leader, follower, _ := in.drawVoters()
	in.cluster.GetLink(leader, follower).SetCut(true)
	in.cluster.GetLink(follower, leader).SetCut(true)
	in.recordFault("cut of one link", nil, func() { in.sleep(2*time.Second, 4*time.Second) })
	in.cluster.Heal()
}

func (in *injector) flapPartition() {
	in.recordFault("flapping partition", nil, func() {
		for range 6 {
			in.cluster.Partition(voterNames[in.random.IntN(len(voterNames))])
			in.sleep(100*time.Millisecond, 900*time.Millisecond)
			if in.random.IntN(2) == 0 {
				in.cluster.Heal()
				in.sleep(0, 200*time.Millisecond)
			}
		}
		in.cluster.Heal()
	})
}

// slowReplica makes a replica run a fifth of the time, behind slow links.
func (in *injector) slowReplica() {
	name := in.drawReplica()
	in.recordFault("slow replica", nil, func() {
		in.updateLinks(name, false, func(conditions *netem.Conditions) {
			conditions.Jitter, conditions.BytesPerSecond = 200*time.Millisecond, 200_000
		})
		for range 12 {
			in.cluster.GetReplica(name).Pause()
			in.sleep(100*time.Millisecond, 300*time.Millisecond)
			in.cluster.GetReplica(name).Resume()
			in.sleep(25*time.Millisecond, 75*time.Millisecond)
		}
		in.updateLinks(name, false, resetConditions)
	})
}

// replaceVoter adds a fourth voter and removes another, and then undoes both.
func (in *injector) replaceVoter() {
	if in.spare == nil {
		var err error
		in.spare, err = in.cluster.ConfigureReplica()
		require.NoError(in.t, err)
	}
	voters := make([]string, 3)
	voters[0], voters[1], voters[2] = in.drawVoters()
	index := in.random.IntN(2)
	removed, admin := in.cluster.GetReplica(voters[index]), in.cluster.NewClient(devcluster.AdminName, voters[2], "")
	in.recordFault("membership change", nil, func() {
		in.addVoter(admin, in.spare)
		in.removeVoter(admin, removed)
		in.addVoter(admin, removed)
		in.removeVoter(admin, in.spare)
	})
}

func (in *injector) addVoter(admin *client.Client, replica *devcluster.Replica) {
	in.changeMembers(admin, replica.Name, true, func() ([]api.MemberStatus, error) {
		return admin.AddMember(in.t.Context(), api.Member{Name: replica.Name, Address: replica.PeerAddress, Role: "voter"})
	})
	in.cluster.Restart(replica.Name)
}

func (in *injector) removeVoter(admin *client.Client, replica *devcluster.Replica) {
	in.changeMembers(admin, replica.Name, false, func() ([]api.MemberStatus, error) { return admin.RemoveMember(in.t.Context(), replica.Name) })
	in.replaceDisk(replica, "")
}

// changeMembers repeats change until the member list shows its effect.
func (in *injector) changeMembers(admin *client.Client, name string, isExpected bool, change func() ([]api.MemberStatus, error)) {
	require.NoError(in.t, load.WaitUntil(in.t.Context(), testcluster.Timeout, func() error {
		_, changeErr := change()
		members, isStale, err := admin.ListMembers(in.t.Context())
		if err == nil && !isStale && isExpected == slices.ContainsFunc(members, func(member api.MemberStatus) bool { return member.Name == name }) {
			return nil
		}
		return api.Refusef(api.CodeConflict, "the membership of %s did not change: %v, %v", name, changeErr, err)
	}))
}
