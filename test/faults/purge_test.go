package faults_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
	"causal.example/causal/internal/timing"
)

const (
	// leakCount objects are purged one by one during the faults. Each has a neighbor in history that must survive.
	leakCount     = 40
	purgeInterval = 500 * time.Millisecond
)

func formatVersion(kind string, index int) []byte {
	return fmt.Appendf(nil, "%s version %d", kind, index)
}

// pushLeaks returns a repository with leakCount versions each of the kinds "leaked" and "kept", all of them deleted from main.
func pushLeaks(cluster *testcluster.Cluster) *testcluster.Repository {
	repository := cluster.NewRepository()
	shell := repository.Clone(devcluster.AdminName, "a")
	shell.WriteFile(".gitattributes", testcluster.Attributes)
	for index := range leakCount {
		for _, kind := range []string{"leaked", "kept"} {
			shell.WriteFile(fmt.Sprintf("Props/%s%d.uasset", kind, index), string(formatVersion(kind, index)))
		}
	}
	shell.RunGit("add", "--all")
	shell.RunGit("commit", "--message", "Add the props")
	shell.RunGit("rm", "-r", "Props")
	shell.RunGit("commit", "--message", "Delete the props")
	shell.RunGit("push", "origin", "HEAD:refs/heads/main")
	return repository
}

// checkUnserved fails the test if a replica serves object, unless its reply says that it has no majority.
func (in *injector) checkUnserved(ctx context.Context, repositoryURL string, object client.Object) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, repositoryURL+"/info/lfs/objects/"+object.OID, nil)
	if err != nil {
		in.t.Error(err)
		return
	}
	request.SetBasicAuth(devcluster.AdminName, in.cluster.Tokens[devcluster.AdminName])
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return // The replica is down.
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && response.Header.Get(api.StaleHeader) == "" {
		in.t.Errorf("%s served purged LFS object %s", repositoryURL, object.OID)
	}
}

// purgeLeaks purges through each replica in turn until ctx ends, and returns the number of acknowledged purges.
func (in *injector) purgeLeaks(ctx context.Context, repository *testcluster.Repository) (purgedCount int) {
	var servers []*client.Client
	for _, name := range replicaNames {
		servers = append(servers, repository.NewClient(devcluster.AdminName, name))
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	for turn := 0; purgedCount < leakCount && timing.Sleep(ctx, purgeInterval); turn++ {
		object := client.HashObject(formatVersion("leaked", purgedCount))
		// A download gives the replica a copy and a recent read barrier.
		_ = servers[(turn+1)%len(servers)].DownloadObject(ctx, object, io.Discard)
		if _, err := servers[turn%len(servers)].Purge(ctx, api.PurgeRequest{ObjectIDs: []string{object.OID}, Reason: "fault test"}); err != nil {
			continue
		}
		purgedCount++
		for _, server := range servers {
			probes.Go(func() { in.checkUnserved(ctx, server.GetGitURL(), object) })
		}
	}
	return purgedCount
}

// Replicas miss purges while they are down or cut off, and return with disks from before them.
func TestPurgesUnderFaults(t *testing.T) {
	t.Parallel()
	injectFaults := injectAll([]func(*injector){
		(*injector).killAll, (*injector).pauseReplica, (*injector).isolateLeader, (*injector).restartWhileCutOff,
		(*injector).wipeDisk, (*injector).restoreOldDisk,
	})
	report := runFaultsOn(t, testcluster.Options{CacheCount: 1, CacheSize: cacheSize}, newOptions(t, false), func(in *injector) {
		repository := pushLeaks(in.cluster)
		ctx, cancel := context.WithCancel(t.Context())
		var purges sync.WaitGroup
		var purgedCount int
		purges.Go(func() { purgedCount = in.purgeLeaks(ctx, repository) })
		stopPurges := func() { cancel(); purges.Wait() }
		defer stopPurges()
		injectFaults(in)
		stopPurges()
		t.Logf("acknowledged purges: %d", purgedCount)
		require.Greater(t, purgedCount, 1)
		for _, name := range replicaNames {
			server := repository.NewClient(devcluster.AdminName, name)
			for index := range leakCount {
				require.NoError(t, server.DownloadObject(t.Context(), client.HashObject(formatVersion("kept", index)), io.Discard))
			}
			for index := range purgedCount {
				content := formatVersion("leaked", index)
				object := client.HashObject(content)
				testcluster.RequireCode(t, server.DownloadObject(t.Context(), object, io.Discard), api.CodePurged)
				testcluster.RequireCode(t, server.UploadObject(t.Context(), object, bytes.NewReader(content)), api.CodePurged)
				pattern := filepath.Join("lfs", "objects", repository.Name+"*", "*", object.OID)
				testcluster.WaitUntil(t, "replica "+name+" has deleted "+object.OID, func() bool {
					paths, err := fs.Glob(os.DirFS(in.cluster.GetReplica(name).DataDirectory), pattern)
					return err == nil && len(paths) == 0
				})
			}
		}
	})
	requireOutcomes(t, report, "push accepted", "submit accepted", "download accepted", "collect accepted")
}
