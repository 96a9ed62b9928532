// Package faults_test injects faults into real replicas under load, and checks
// what the clients got back against the promises.
package faults_test

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/blobstore/s3test"
	"causal.example/causal/internal/testing/faults"
	"causal.example/causal/internal/testing/faults/checker"
	"causal.example/causal/internal/testing/faults/workload"
	"causal.example/causal/internal/testing/netrouter"
	"causal.example/causal/internal/testing/testcluster"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "seed of the faults and of the clients' choices")
	durationFlag = flag.Duration("duration", 0, "keep drawing faults until this much time has passed")
	rttFlag      = flag.String("rtt", "", "round-trip times between replicas, as in a-b=66ms,a-c=81ms")
	s3Flag       = flag.Bool("s3", false, "keep the LFS objects in an S3 server")
	keepFlag     = flag.String("keep", "", "directory in which to keep each test's history, logs and data")
)

var linkOptions netrouter.Options

// router is nil without -packet-links.
var router *netrouter.Router

// getRouter returns a nil interface if router is nil.
func getRouter() devcluster.Router {
	if router == nil {
		return nil
	}
	return router
}

func TestMain(m *testing.M) {
	linkOptions.AddFlags(flag.CommandLine)
	flag.Parse()
	err := linkOptions.Prepare()
	if err == nil && linkOptions.CongestionControl != "" {
		router, err = netrouter.StartRouter()
	}
	if err != nil {
		log.Fatal(err)
	}
	testcluster.Main(m)
}

// runFaults starts three voters and a read replica, runs the load during inject, and checks the history.
func runFaults(t *testing.T, options faults.Options, inject func(*injector)) *checker.Report {
	t.Helper()
	return runFaultsOn(t, testcluster.Options{ReaderCount: 1}, options, inject)
}

// runFaultsOn is runFaults whose fourth replica is the one that clusterOptions describe.
func runFaultsOn(t *testing.T, clusterOptions testcluster.Options, options faults.Options, inject func(*injector)) (report *checker.Report) {
	t.Helper()
	directory := t.TempDir()
	if *keepFlag != "" {
		directory = filepath.Join(*keepFlag, t.Name())
		require.NoError(t, os.MkdirAll(*keepFlag, 0o700))
		require.NoError(t, os.Mkdir(directory, 0o700))
	}
	roundTrips, err := devcluster.ParseRoundTrips(*rttFlag)
	require.NoError(t, err)
	clusterOptions.Directory, clusterOptions.ProxyAllLinks, clusterOptions.RoundTrips, clusterOptions.Router = directory, true, roundTrips, getRouter()
	disks := testcluster.DiskFaults{Directory: t.TempDir()}
	clusterOptions.GetEnvironment = disks.GetEnvironment
	if *s3Flag {
		server := s3test.Start(t)
		clusterOptions.EditConfig = func(settings *config.Config) {
			if settings.CacheSize == 0 {
				settings.S3 = new(server.NewConfig("office-" + settings.Name))
			}
		}
	}
	cluster := testcluster.Start(t, clusterOptions)
	applyLinkOptions(t, cluster)
	options.Manifest, err = devcluster.ReadManifest(directory)
	require.NoError(t, err)
	if options.BackupDirectory != "" {
		configureRestore(t, cluster, &options, clusterOptions.CacheCount > 0)
	}
	var summary strings.Builder
	options.HistoryPath, options.Seed, options.Output = filepath.Join(directory, "history.jsonl"), *seedFlag, &summary
	started, injected, checked := make(chan *workload.Workload), make(chan error, 1), make(chan error, 1)
	go func() {
		defer close(started)
		var err error
		report, err = faults.Run(t.Context(), options, func(_ context.Context, clients *workload.Workload) error {
			started <- clients
			return <-injected
		})
		checked <- err
	}()
	// The history is checked even if inject ends the test.
	injectErr := errors.New("the faults were interrupted")
	defer func() {
		injected <- injectErr
		err := <-checked
		t.Logf("seed %d\n%s", *seedFlag, &summary)
		require.NoError(t, err)
	}()
	if clients, isStarted := <-started; isStarted {
		inject(newInjector(t, cluster, disks, clients))
	}
	injectErr = nil
	return
}

// applyLinkOptions gives every link the conditions of the flags, and starts the competing flows between voters.
func applyLinkOptions(t *testing.T, cluster *testcluster.Cluster) {
	cluster.UpdateLinks(resetConditions)
	for _, from := range voterNames {
		for _, to := range voterNames {
			for index := 0; from != to && index < linkOptions.CompetingFlowCount; index++ {
				flow, err := router.StartFlow(cluster.GetLink(from, to), cluster.GetLink(to, from))
				require.NoError(t, err)
				t.Cleanup(func() { flow.Close() })
			}
		}
	}
}

// resetConditions restores the conditions of the flags. It keeps the delay, and a cut.
func resetConditions(conditions *netem.Conditions) {
	delay, isCut := conditions.Delay, conditions.IsCut
	*conditions = linkOptions.GetConditions()
	conditions.Delay, conditions.IsCut = delay, isCut
}

// requireOutcomes fails a run that proves nothing, because one of outcomes never occurred.
func requireOutcomes(t *testing.T, report *checker.Report, outcomes ...string) {
	t.Helper()
	for _, outcome := range outcomes {
		if report.OutcomeCounts[outcome] == 0 {
			t.Errorf("the history has no %q", outcome)
		}
	}
}
