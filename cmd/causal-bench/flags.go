package main

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/scenario"
	"causal.example/causal/internal/testing/bench/testbed"
)

// repositoryFlags select a scale and replace single values of it.
type repositoryFlags struct {
	set       *pflag.FlagSet
	scaleName string
	seed      uint64
	overrides []func(*load.Scale)
}

// addOverride defines a flag that, if given, replaces one value of the scale.
func addOverride[T any](flags *repositoryFlags, define func(string, T, string) *T, name, usage string, selectValue func(*load.Scale) *T) {
	var zero T
	value := define(name, zero, usage+" (default: that of the scale)")
	flags.overrides = append(flags.overrides, func(scale *load.Scale) {
		if flags.set.Changed(name) {
			*selectValue(scale) = *value
		}
	})
}

// addWorkloadOverride is addOverride for a value that both workloads have.
func addWorkloadOverride[T any](
	flags *repositoryFlags, define func(string, T, string) *T, name, usage string, selectValue func(*load.Workload) *T,
) {
	addOverride(flags, define, name, usage, func(scale *load.Scale) *T { return selectValue(&scale.Workload) })
	flags.overrides = append(flags.overrides, func(scale *load.Scale) {
		if flags.set.Changed(name) {
			*selectValue(&scale.MixedWorkload) = *selectValue(&scale.Workload)
		}
	})
}

// addMixFlags defines the flags that change, or switch off, the traffic that only the workload "mixed" has.
func addMixFlags(flags *repositoryFlags) {
	addFlag := func(name, usage string, selectValue func(*load.Mix) *float64) {
		addOverride(flags, flags.set.Float64, name, "in mixed, "+usage,
			func(scale *load.Scale) *float64 { return selectValue(&scale.MixedWorkload.Mix) })
	}
	addFlag("burst-factor", "lock rate in a burst over the quiet rate", func(m *load.Mix) *float64 { return &m.BurstFactor })
	addFlag("multi-file-share", "share of cold lock requests that name several files",
		func(m *load.Mix) *float64 { return &m.MultiFileShare })
	addFlag("check-rate", "checks of named files/s", func(m *load.Mix) *float64 { return &m.CheckRate })
	addFlag("merge-rate", "merges of the trunk into a stale branch/s", func(m *load.Mix) *float64 { return &m.MergeRate })
	addFlag("catch-up-merge-share", "share of catch-ups that merge the trunk",
		func(m *load.Mix) *float64 { return &m.CatchUpMergeShare })
	addFlag("landing-rate", "landings of a branch/s", func(m *load.Mix) *float64 { return &m.LandingRate })
	addFlag("submit-share", "share of pushes that are submits", func(m *load.Mix) *float64 { return &m.SubmitShare })
	addFlag("large-edit-rate", "pushes/s that upload 24 MiB", func(m *load.Mix) *float64 { return &m.LargeEditRate })
	addOverride(flags, flags.set.Int, "bulk-files", "in mixed, files of each bulk edit",
		func(scale *load.Scale) *int { return &scale.MixedWorkload.Mix.BulkFileCount })
}

func addRepositoryFlags(command *cobra.Command) *repositoryFlags {
	set := command.Flags()
	set.SortFlags = false
	flags := &repositoryFlags{set: set}
	set.StringVar(&flags.scaleName, "scale", "small", "small, studio or 10x")
	set.Uint64Var(&flags.seed, "seed", 1, "seed of the repository and of the request sequence")
	addOverride(flags, set.Int, "files", "number of files", func(s *load.Scale) *int { return &s.Size.FileCount })
	addOverride(flags, set.Int, "branches", "number of branches", func(s *load.Scale) *int { return &s.Size.BranchCount })
	addOverride(flags, set.Int, "commits", "number of commits", func(s *load.Scale) *int { return &s.Size.CommitCount })
	addOverride(flags, set.Int, "wide-directories", "number of wide directories", func(s *load.Scale) *int { return &s.Size.WideDirectoryCount })
	addOverride(flags, set.Int, "directory-width", "minimum files per wide directory", func(s *load.Scale) *int { return &s.Size.DirectoryWidth })
	return flags
}

func (f *repositoryFlags) getScale() (load.Scale, error) {
	scale, err := load.GetScale(f.scaleName)
	if err != nil {
		return scale, err
	}
	for _, override := range f.overrides {
		override(&scale)
	}
	scale.Size.WorkingBranchCount = min(scale.Size.WorkingBranchCount, scale.Size.BranchCount/2)
	return scale, scale.Size.Validate()
}

// benchmarkFlags describe the cluster, the load and the output.
type benchmarkFlags struct {
	*repositoryFlags
	manifestPath   string
	cacheDirectory string
	local          testbed.LocalOptions
	scenario       scenario.Options
	isJSON         bool
}

func addBenchmarkFlags(command *cobra.Command, hasNoLinks bool) *benchmarkFlags {
	flags := &benchmarkFlags{repositoryFlags: addRepositoryFlags(command)}
	base, set := flags.repositoryFlags, flags.set
	addOverride(base, set.Int, "standing-locks", "locks held throughout", func(s *load.Scale) *int { return &s.StandingLockCount })
	addWorkloadOverride(base, set.Int, "watchers", "connected watchers", func(w *load.Workload) *int { return &w.WatcherCount })
	addWorkloadOverride(base, set.Float64, "lock-rate", "lock requests/s", func(w *load.Workload) *float64 { return &w.LockRate })
	addWorkloadOverride(base, set.Float64, "push-rate", "pushes of locked files/s", func(w *load.Workload) *float64 { return &w.PushRate })
	addWorkloadOverride(base, set.Float64, "fetch-rate", "fetches/s", func(w *load.Workload) *float64 { return &w.FetchRate })
	addWorkloadOverride(base, set.Float64, "list-rate", "lists of all locks/s", func(w *load.Workload) *float64 { return &w.ListRate })
	addWorkloadOverride(base, set.Duration, "warmup", "load before each measured period", func(w *load.Workload) *time.Duration { return &w.Warmup })
	addWorkloadOverride(base, set.Duration, "duration", "measured period", func(w *load.Workload) *time.Duration { return &w.Duration })
	addWorkloadOverride(base, set.Duration, "drain-timeout", "longest wait for clients after the measured period; 0 is unlimited",
		func(w *load.Workload) *time.Duration { return &w.DrainTimeout })
	addMixFlags(base)

	defaultLinks := load.OfficeLinks
	if hasNoLinks {
		defaultLinks = load.NoLinks
	}
	set.StringVar(&flags.local.Links, "rtt", defaultLinks, `round-trip times between replicas, or "`+load.NoLinks+`"`)
	flags.local.LinkOptions.AddFlags(set)
	set.IntVar(&flags.local.VoterCount, "replicas", devcluster.DefaultVoterCount, "voting replicas")
	set.IntVar(&flags.local.ReaderCount, "read-replicas", 0, "non-voting replicas")
	set.IntVar(&flags.local.CacheCount, "cache-replicas", 0, "non-voting replicas that keep 1 GiB of LFS objects")
	set.IntVar(&flags.local.CoreCount, "cores", machine.AutomaticCores, "cores reserved for each replica; 0 shares all, and -1 reserves 8 if the machine has enough")
	set.TextVar(&flags.local.MemoryLimit, "memory-limit", config.ByteSize(0),
		"memory_limit of each replica; 0 selects 8GiB, or 1536MiB at scale small")
	set.StringVar(&flags.local.Executable, "causald", "", "path of causald (default: beside this program, else built from the checkout, else on PATH)")
	set.StringVar(&flags.local.Directory, "data-dir", "", "keep the cluster's data and logs in this directory")
	set.StringVar(&flags.cacheDirectory, "cache-dir", "", "keep a copy of the loaded cluster in this directory, and start later runs from it; with --cluster, reuse the loaded repository")
	set.StringVar(&flags.manifestPath, "cluster", "", "cluster.json of a running cluster to use, with the replicas' URLs and the admin's token")
	for _, name := range []string{"rtt", "packet-links", "jitter", "block-udp", "replicas", "read-replicas", "cache-replicas", "cores", "causald", "data-dir"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	set.BoolVar(&flags.scenario.KillsLeader, "kill-leader", false, "in crunch and mixed, kill the leader halfway through")
	command.MarkFlagsMutuallyExclusive("cluster", "kill-leader")
	set.StringVar(&flags.scenario.ClientExecutable, "git-causal", "", "path of git-causal (default: found like causald)")
	set.Int64Var(&flags.scenario.LargeAssetBytes, "large-asset-bytes", 0, "size of the largest LFS objects (default: 2 GiB, or 48 MiB at scale small)")
	set.IntVar(&flags.scenario.AssetFilesPerKind, "asset-files", 0, "in assets, files of each kind (default: 128, or 6 at scale small)")
	set.IntVar(&flags.scenario.SmallObjectCount, "small-objects", 0, "in assets, distinct small LFS objects (default: 1000000, or 500 at scale small)")
	set.StringVar(&flags.scenario.GiteaExecutable, "gitea", "", "in assets and clients, also measure stock Git LFS on this Gitea program")
	set.StringSliceVar(&flags.scenario.SlowPaths, "slow-paths", nil, "in interference, run only these of: "+strings.Join(scenario.ListSlowPaths(), ","))
	set.StringVar(&flags.scenario.ProfileDirectory, "profile-dir", "", "write profiles of the replicas and the driver to this directory")
	set.DurationVar(&flags.scenario.TraceDuration, "trace", 0,
		"with --profile-dir, also trace each replica for this long around the middle of the first burst")
	set.BoolVar(&flags.scenario.RecordsStages, "stages", false, "divide the grants of the office farthest from the leader into stages")
	command.MarkFlagsMutuallyExclusive("stages", "kill-leader")
	set.BoolVar(&flags.isJSON, "json", false, "print each report as one line of JSON")
	return flags
}

func (f *benchmarkFlags) getTestbedOptions(benchmarks []scenario.Benchmark) (testbed.Options, error) {
	scale, err := f.getScale()
	options := testbed.Options{Scale: scale, Seed: f.seed, ManifestPath: f.manifestPath, Local: f.local, CacheDirectory: f.cacheDirectory}
	options.Local.MemoryLimit = cmp.Or(f.local.MemoryLimit, config.ByteSize(scale.MemoryLimitBytes))
	if f.local.Links == load.NoLinks {
		options.Local.Links = ""
	}
	for _, benchmark := range benchmarks {
		if benchmark.HasNoLinks && f.manifestPath == "" && options.Local.Links != "" {
			return options, errors.New(benchmark.Name + " is defined without link delay; pass --rtt " + load.NoLinks)
		}
		if benchmark.NeedsLocalCluster && f.manifestPath != "" {
			return options, errors.New(benchmark.Name + " stops replicas or changes links, so it cannot use --cluster")
		}
	}
	return options, cmp.Or(err, scale.Workload.Validate(), scale.MixedWorkload.Validate())
}
