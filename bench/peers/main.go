// Command peers measures this project, etcd and Gitea one after the other with
// the same generator, lock requests, cores and links.
//
// It is a module of its own, so that the product does not depend on etcd. Run
// it from this directory:
//
//	go run . --scale studio --rtt none --gitea /path/to/gitea
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/report"
	"causal.example/causal/internal/testing/bench/subprocess"
	"causal.example/causal/internal/testing/netrouter"
)

// options holds the flags.
type options struct {
	products    []string
	benchmarks  []string
	scaleName   string
	seed        uint64
	roundTrips  string
	linkOptions netrouter.Options
	// linkArguments are the flags of linkOptions, for causal-bench.
	linkArguments  []string
	coreCount      int
	duration       time.Duration
	checkoutPath   string
	cacheDirectory string
	giteaPath      string
	isJSON         bool
}

// comparison is what every peer gets.
type comparison struct {
	options
	scale      load.Scale
	repository *repogen.Repository
	// workload has lock requests only, since the peers have no chains.
	workload load.Workload
	// cores has one set per office.
	cores            []machine.Cores
	links            *relay.Relay
	scratchDirectory string
}

// The names of the benchmarks are those of causal-bench.
const (
	benchmarkCrunch   = "crunch"
	benchmarkSaturate = "saturate"
	benchmarkPush     = "push"
	benchmarkFailover = "failover"
)

// relayCoreCount equals the count that causal-bench dedicates to the emulated links.
const relayCoreCount = 2

var (
	officeNames    = []string{"a", "b", "c"}
	benchmarkNames = []string{benchmarkCrunch, benchmarkSaturate, benchmarkPush, benchmarkFailover}
)

func main() {
	subprocess.ServeIfChild(relay.Service)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	var flags options
	linkFlags := pflag.NewFlagSet("links", pflag.ContinueOnError)
	flags.linkOptions.AddFlags(linkFlags)
	root := &cobra.Command{
		Use: "peers", Short: "Compare lock latency and throughput with etcd and Gitea",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			linkFlags.VisitAll(func(flag *pflag.Flag) {
				flags.linkArguments = append(flags.linkArguments, "--"+flag.Name+"="+flag.Value.String())
			})
			return compareProducts(command.Context(), flags)
		},
	}
	root.Flags().AddFlagSet(linkFlags)
	root.Flags().StringSliceVar(&flags.products, "products", []string{"causal", "etcd", "gitea"}, "products to measure")
	root.Flags().StringSliceVar(&flags.benchmarks, "benchmarks", benchmarkNames, "benchmarks to run; saturate and push run only without link delay")
	root.Flags().StringVar(&flags.scaleName, "scale", "small", "small, studio or 10x")
	root.Flags().Uint64Var(&flags.seed, "seed", 1, "seed of the repository and of the request sequence")
	root.Flags().StringVar(&flags.roundTrips, "rtt", load.NoLinks, `"`+load.NoLinks+`" or "offices"`)
	root.Flags().IntVar(&flags.coreCount, "cores", machine.AutomaticCores, "cores for each replica or member; Gitea gets those of all three")
	root.Flags().DurationVar(&flags.duration, "duration", 15*time.Second, "measured period at the scale's lock rate")
	root.Flags().StringVar(&flags.checkoutPath, "checkout", "../..", "the product's source tree")
	root.Flags().StringVar(&flags.cacheDirectory, "cache-dir", "", "absolute path that causal-bench gets as its --cache-dir")
	root.Flags().StringVar(&flags.giteaPath, "gitea", "gitea", "path of the Gitea program")
	root.Flags().BoolVar(&flags.isJSON, "json", false, "print each report as one line of JSON")
	root.AddCommand(newEtcdMemberCommand())
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func (o options) hasLinks() bool { return o.roundTrips != load.NoLinks }

// isSelected reports whether benchmark was requested and is defined for the links.
func (o options) isSelected(benchmark string) bool {
	needsNoLinks := benchmark == benchmarkSaturate || benchmark == benchmarkPush
	return slices.Contains(o.benchmarks, benchmark) && (!needsNoLinks || !o.hasLinks())
}

func (o options) validate() error {
	for _, benchmark := range o.benchmarks {
		if !slices.Contains(benchmarkNames, benchmark) {
			return fmt.Errorf("benchmark %q is not one of %v", benchmark, benchmarkNames)
		}
	}
	if !slices.ContainsFunc(benchmarkNames, o.isSelected) {
		return fmt.Errorf("none of --benchmarks %v runs with --rtt %s", o.benchmarks, o.roundTrips)
	}
	if o.hasLinks() && o.roundTrips != "offices" {
		return fmt.Errorf("--rtt %q is not %s or offices", o.roundTrips, load.NoLinks)
	}
	for _, product := range o.products {
		switch product {
		case "causal", "etcd":
		case "gitea":
			if _, err := exec.LookPath(o.giteaPath); err != nil {
				return fmt.Errorf("%w; install it with: micromamba create -p DIR -c conda-forge gitea", err)
			}
		default:
			return fmt.Errorf("product %q is not causal, etcd or gitea", product)
		}
	}
	return nil
}

func compareProducts(ctx context.Context, flags options) (err error) {
	c := &comparison{options: flags}
	if c.scale, err = load.GetScale(flags.scaleName); err != nil {
		return err
	}
	if err := flags.validate(); err != nil {
		return err
	}
	if err := flags.linkOptions.Prepare(); err != nil {
		return err
	}
	c.workload = load.Workload{Warmup: c.scale.Workload.Warmup, Duration: flags.duration, LockRate: c.scale.Workload.LockRate}
	// The product goes first, because a child process inherits the affinity that AllocateCores sets.
	if slices.Contains(flags.products, "causal") {
		if err := c.measureCausal(ctx); err != nil {
			return err
		}
	}
	if c.repository, err = repogen.Generate(c.scale.Size, flags.seed); err != nil {
		return err
	}
	if c.links, err = relay.Start(flags.linkOptions); err != nil {
		return err
	}
	defer c.links.Stop()
	if err := c.allocateCores(); err != nil {
		return err
	}
	if c.scratchDirectory, err = os.MkdirTemp("", "causal-peers-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.scratchDirectory)) }()
	for _, peer := range []struct {
		name    string
		measure func(context.Context, *report.Report) error
	}{{"etcd", c.measureEtcd}, {"gitea", c.measureGitea}} {
		if !slices.Contains(flags.products, peer.name) {
			continue
		}
		result := &report.Report{Benchmark: peer.name, Setup: report.Setup{
			Scale: c.scale.Name, Seed: flags.seed, Size: c.scale.Size, ReplicaCount: len(officeNames),
			CoresPerReplica: len(c.cores[0]), Links: flags.linkOptions.DescribeLinks(c.getLinks()), Hardware: machine.Describe(),
		}}
		if err := peer.measure(ctx, result); err != nil {
			return fmt.Errorf("%s: %w", peer.name, err)
		}
		if err := c.printReport(result); err != nil {
			return err
		}
	}
	return nil
}

// allocateCores divides the cores among the servers, the emulated links and the driver as causal-bench does.
func (c *comparison) allocateCores() (err error) {
	c.cores, err = machine.AllocateCores(len(officeNames), c.coreCount, c.links.GetPID())
	if err != nil || !c.hasLinks() || len(c.cores[0]) == 0 {
		return err
	}
	return machine.DedicateCores(c.links.GetPID(), relayCoreCount)
}

func (c *comparison) getLinks() string {
	if c.hasLinks() {
		return load.OfficeLinks
	}
	return load.NoLinks
}

func (c *comparison) printReport(result *report.Report) error {
	if c.isJSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	return result.WriteText(os.Stdout)
}

// measureCausal runs causal-bench, which prints its own reports.
func (c *comparison) measureCausal(ctx context.Context) error {
	arguments := []string{
		"run", "./cmd/causal-bench", "suite", "--scale", c.scaleName, "--seed", strconv.FormatUint(c.seed, 10),
		"--rtt", c.getLinks(), "--cores", strconv.Itoa(c.coreCount), "--duration", c.duration.String(), "--json=" + strconv.FormatBool(c.isJSON),
		"--cache-dir", c.cacheDirectory, "--push-rate=0", "--fetch-rate=0", "--list-rate=0", "--watchers=0",
	}
	arguments = append(arguments, c.linkArguments...)
	for _, benchmark := range benchmarkNames {
		if c.isSelected(benchmark) {
			arguments = append(arguments, benchmark)
		}
	}
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir, command.Stdout, command.Stderr = c.checkoutPath, os.Stdout, os.Stderr
	return command.Run()
}

// addLatencyRun measures a workload and reports the headline figure.
func addLatencyRun(ctx context.Context, result *report.Report, driver *load.Driver, workload load.Workload, processes []machine.Process) error {
	run, err := report.MeasureRun(ctx, driver, "locks", workload, processes)
	if err != nil {
		return err
	}
	result.AddRun(run)
	result.AddFigure(fmt.Sprintf("grant p99 in the worst office at %.0f requests/s", workload.LockRate), run.WorstGrantP99, "ms")
	return nil
}
