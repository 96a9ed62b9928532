package faults_test

import (
	"context"
	"fmt"
	"os"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/testcluster"
)

// restoreCluster destroys every replica, restores the voters from a snapshot in directory, and adds the read replica again.
// With a cache replica in place of that, the restore defers the LFS objects, and the voters fail before they have any.
func restoreCluster(ctx context.Context, cluster *testcluster.Cluster, shell *testcluster.Shell, directory, snapshot string) error {
	readerSettings, err := config.Load(cluster.GetReplica(readerName).ConfigPath)
	if err != nil {
		return err
	}
	hasCache := readerSettings.CacheSize != 0
	for _, replica := range cluster.Replicas {
		if err := replica.Wipe(); err != nil {
			return err
		}
	}
	arguments := []string{"restore", directory, "--keep-tokens", "--snapshot", snapshot, "--config", cluster.GetReplica("b").ConfigPath}
	for _, name := range voterNames {
		arguments = append(arguments, name+"="+cluster.GetReplica(name).PeerAddress)
	}
	if hasCache {
		arguments = append(arguments, "--defer-lfs")
	}
	if output, err := shell.NewCommand(ctx, "causald", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("causald restore: %w\n%s", err, output)
	}
	if hasCache {
		return startDeferredRestore(ctx, cluster, directory)
	}
	return startRestoredCluster(ctx, cluster, "reader")
}

func startRestoredCluster(ctx context.Context, cluster *testcluster.Cluster, readerRole string) error {
	for _, name := range replicaNames {
		if err := cluster.GetReplica(name).Start(); err != nil {
			return err
		}
	}
	admin := cluster.NewClient(devcluster.AdminName, "b", "")
	reader := api.Member{Name: readerName, Address: cluster.GetReplica(readerName).PeerAddress, Role: readerRole}
	return load.WaitUntil(ctx, testcluster.Timeout, func() error {
		_, err := admin.AddMember(ctx, reader)
		return err
	})
}

// startDeferredRestore hides the backup until b, which reads it, has lost its disk and rejoined. It then kills and
// starts b, and returns without waiting for the copy.
func startDeferredRestore(ctx context.Context, cluster *testcluster.Cluster, directory string) error {
	source, hiddenDirectory := cluster.GetReplica("b"), directory+"-hidden"
	for _, step := range []func() error{
		func() error { return os.Rename(directory, hiddenDirectory) },
		func() error { return startRestoredCluster(ctx, cluster, "cache") },
		func() error { return cluster.WaitUntilReady(ctx, cluster.Replicas...) },
		source.Wipe,
		source.Start,
		func() error { return cluster.WaitUntilReady(ctx, source) },
		func() error { return os.Rename(hiddenDirectory, directory) },
		func() error {
			source.Kill()
			return source.Start()
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
