package faults_test

import (
	"context"
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/testcluster"
)

// restoreCluster destroys every replica, restores the voters from a snapshot in directory, and adds the read replica again.
func restoreCluster(ctx context.Context, cluster *testcluster.Cluster, shell *testcluster.Shell, directory, snapshot string) error {
	for _, replica := range cluster.Replicas {
		if err := replica.Wipe(); err != nil {
			return err
		}
	}
	arguments := []string{"restore", directory, "--keep-tokens", "--snapshot", snapshot, "--config", cluster.GetReplica("b").ConfigPath}
	for _, name := range voterNames {
		arguments = append(arguments, name+"="+cluster.GetReplica(name).PeerAddress)
	}
	if output, err := shell.NewCommand(ctx, "causald", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("causald restore: %w\n%s", err, output)
	}
	for _, name := range replicaNames {
		if err := cluster.GetReplica(name).Start(); err != nil {
			return err
		}
	}
	admin := cluster.NewClient(devcluster.AdminName, "b", "")
	reader := api.Member{Name: readerName, Address: cluster.GetReplica(readerName).PeerAddress, Role: "reader"}
	return load.WaitUntil(ctx, testcluster.Timeout, func() error {
		_, err := admin.AddMember(ctx, reader)
		return err
	})
}
