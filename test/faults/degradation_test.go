package faults_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

// waitUntilDegraded keeps a fault until the replica has reacted, and for long enough that clients see that.
func (in *injector) waitUntilDegraded(name string) {
	admin := in.cluster.NewClient(devcluster.AdminName, name, "")
	testcluster.WaitUntil(in.t, "replica "+name+" is degraded", func() bool {
		status, err := admin.GetStatus(in.t.Context())
		return err == nil && status.DegradedReason != ""
	})
	in.sleep(2*time.Second, 3*time.Second)
}

func (in *injector) delaySyncs(faultName, replicaName, subdirectory string, delay time.Duration) {
	replica := in.cluster.GetReplica(replicaName)
	in.recordFault(faultName, nil, func() {
		require.NoError(in.t, in.disks.DelaySyncs(replica, subdirectory, delay))
		in.waitUntilDegraded(replicaName)
		require.NoError(in.t, in.disks.ClearFault(replica))
	})
}

func (in *injector) slowLeaderDisk() {
	in.delaySyncs("slow disk", in.cluster.WaitForLeader("a"), "", 800*time.Millisecond)
}

func (in *injector) hangDisk() { in.delaySyncs("hung disk", in.drawReplica(), "", time.Hour) }

func (in *injector) hangObjectVolume() {
	in.delaySyncs("hung git volume", in.cluster.WaitForLeader("a"), "git", time.Hour)
}

func (in *injector) slowAllDisks() {
	in.recordFault("all disks slow", nil, func() {
		for _, name := range replicaNames {
			require.NoError(in.t, in.disks.DelaySyncs(in.cluster.GetReplica(name), "", 200*time.Millisecond))
		}
		in.sleep(4*time.Second, 6*time.Second)
		for _, name := range replicaNames {
			require.NoError(in.t, in.disks.ClearFault(in.cluster.GetReplica(name)))
		}
	})
}

func (in *injector) starveReplica() {
	name := in.drawReplica()
	in.recordFault("starved process", nil, func() {
		defer in.cluster.StarveReplica(name, 400*time.Millisecond)()
		in.waitUntilDegraded(name)
	})
}

// fillDisk restarts no process, so the replica must resume by itself.
func (in *injector) fillDisk() {
	replica := in.cluster.GetReplica(in.drawReplica())
	in.recordFault("full disk", nil, func() {
		require.NoError(in.t, in.disks.FillDisk(replica))
		in.cluster.WaitForQuorumLoss(replica.Name)
		in.sleep(time.Second, 3*time.Second)
		require.NoError(in.t, in.disks.ClearFault(replica))
	})
}
