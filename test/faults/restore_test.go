package faults_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults"
	"causal.example/causal/internal/testing/testcluster"
)

// configureRestore sets how options restores cluster from options.BackupDirectory. With hasCache, the restore defers the
// LFS objects, and cannot finish before the audit has: until then the backup lacks one object of another repository.
func configureRestore(t *testing.T, cluster *testcluster.Cluster, options *faults.Options, hasCache bool) {
	shell, directory := testcluster.NewShell(t), options.BackupDirectory
	if !hasCache {
		options.Restore = func(ctx context.Context, snapshot string) error {
			return restoreCluster(ctx, cluster, shell, directory, snapshot)
		}
		return
	}
	const content = "withheld from the restore"
	repository, object := cluster.NewRepository(), client.HashObject([]byte(content))
	repository.Seed(map[string]string{"Props/Withheld.uasset": content})
	objectPath := filepath.Join(directory, "lfs", "objects", repository.Name, object.OID[:2], object.OID)
	withheldPath := directory + "-withheld"
	options.Restore = func(ctx context.Context, snapshot string) error {
		if err := restoreVoters(ctx, cluster, shell, directory, "--snapshot", snapshot, "--defer-lfs"); err != nil {
			return err
		}
		if err := os.Rename(objectPath, withheldPath); err != nil {
			return err
		}
		return startDeferredRestore(ctx, cluster, directory)
	}
	options.ResumeRestore = func(ctx context.Context) error {
		admin := repository.NewClient(devcluster.AdminName, readerName)
		report, err := admin.Verify(ctx, api.VerifyRequest{})
		if problems := strings.Join(report.Problems, "; "); err != nil || !strings.Contains(problems, "still copying") {
			return errors.Join(fmt.Errorf("the restore is not pending after the audit; the verification reports %q", problems), err)
		}
		if err := os.Rename(withheldPath, objectPath); err != nil {
			return err
		}
		return admin.DownloadObject(ctx, object, io.Discard)
	}
}

// restoreCluster restores the voters from a snapshot in directory, starts them, and adds the read replica again.
func restoreCluster(ctx context.Context, cluster *testcluster.Cluster, shell *testcluster.Shell, directory, snapshot string) error {
	if err := restoreVoters(ctx, cluster, shell, directory, "--snapshot", snapshot); err != nil {
		return err
	}
	return startRestoredCluster(ctx, cluster, "reader")
}

// restoreVoters destroys every replica, and runs causald restore with flags for the voters.
func restoreVoters(ctx context.Context, cluster *testcluster.Cluster, shell *testcluster.Shell, directory string, flags ...string) error {
	for _, replica := range cluster.Replicas {
		if err := replica.Wipe(); err != nil {
			return err
		}
	}
	arguments := append([]string{"restore", directory, "--keep-tokens", "--config", cluster.GetReplica("b").ConfigPath}, flags...)
	for _, name := range voterNames {
		arguments = append(arguments, name+"="+cluster.GetReplica(name).PeerAddress)
	}
	if output, err := shell.NewCommand(ctx, "causald", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("causald restore: %w\n%s", err, output)
	}
	return nil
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
