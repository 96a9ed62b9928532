package faults_test

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
)

// journalDirectory holds a replica's provisional pushes.
const journalDirectory = "provisional"

// copyDisk restarts a replica to copy its data directory, and returns the copy once that is old.
func (in *injector) copyDisk(replica *devcluster.Replica) string {
	copyDirectory := filepath.Join(in.t.TempDir(), "data")
	replica.KillAndWaitForGit()
	require.NoError(in.t, os.CopyFS(copyDirectory, os.DirFS(replica.DataDirectory)))
	in.cluster.Restart(replica.Name)
	in.sleep(time.Second, 2*time.Second)
	return copyDirectory
}

// replaceDisk kills a replica and gives it the data of copyDirectory, or none.
// No other replica has its provisional pushes, so they move to the new disk, as
// in the procedure for replacing a machine.
func (in *injector) replaceDisk(replica *devcluster.Replica, copyDirectory string) {
	if copyDirectory == "" {
		copyDirectory = filepath.Join(in.t.TempDir(), "data")
		require.NoError(in.t, os.Mkdir(copyDirectory, 0o700))
	}
	replica.KillAndWaitForGit()
	entries, _ := filepath.Glob(filepath.Join(replica.DataDirectory, journalDirectory, "*")) // The pattern is valid.
	for _, entry := range entries {
		target := filepath.Join(copyDirectory, journalDirectory, filepath.Base(entry))
		require.NoError(in.t, os.MkdirAll(filepath.Dir(target), 0o700))
		require.NoError(in.t, os.RemoveAll(target))
		require.NoError(in.t, os.Rename(entry, target))
	}
	require.NoError(in.t, os.RemoveAll(replica.DataDirectory))
	require.NoError(in.t, os.CopyFS(replica.DataDirectory, os.DirFS(copyDirectory)))
	require.NoError(in.t, os.RemoveAll(copyDirectory))
}

func (in *injector) wipeDisk() {
	replica := in.cluster.GetReplica(in.drawReplica())
	in.recordFault("empty disk", nil, func() {
		in.replaceDisk(replica, "")
		in.startReplica(replica.Name)
	})
}

func (in *injector) restoreOldDisk() {
	replica := in.cluster.GetReplica(in.drawReplica())
	copyDirectory := in.copyDisk(replica)
	in.recordFault("old disk", nil, func() {
		in.replaceDisk(replica, copyDirectory)
		in.startReplica(replica.Name)
	})
}

func (in *injector) wipeDiskDuringPartition() {
	witness, victim, lagging := in.drawVoters()
	in.loseDiskDuringPartition("empty disk during a partition", witness, victim, lagging, "")
}

func (in *injector) restoreOldDiskDuringPartition() {
	witness, victim, lagging := in.drawVoters()
	in.loseDiskDuringPartition("old disk during a partition", witness, victim, lagging, in.copyDisk(in.cluster.GetReplica(victim)))
}

// loseDiskDuringPartition has witness and victim commit without lagging. Then
// victim loses its disk and can reach only lagging. If it voted, those two
// would form a majority that lacks acknowledged writes.
func (in *injector) loseDiskDuringPartition(name, witness, victim, lagging, copyDirectory string) {
	in.cluster.Partition(lagging, readerName)
	in.cluster.WaitForReplicas(witness, victim)
	in.sleep(1500*time.Millisecond, 2*time.Second)
	replica := in.cluster.GetReplica(victim)
	in.replaceDisk(replica, copyDirectory)
	in.cluster.Partition(witness)
	in.startReplica(victim)
	in.recordFault(name, []string{victim, lagging, readerName}, func() { in.sleep(3*time.Second, 4*time.Second) })
	in.cluster.Heal()
}
