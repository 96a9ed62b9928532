// Command causal-bench generates a studio's repository and measures a cluster under its load.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/scenario"
	"causal.example/causal/internal/testing/bench/subprocess"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/bench/watchers"
)

func main() {
	subprocess.ServeIfChild(relay.Service, watchers.Service)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "causal-bench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "causal-bench",
		Short:         "Measure a cluster under a game studio's load, checking every answer",
		Long:          "Measure a cluster under a game studio's load.\nThe exit status is 1 if an answer was wrong or a run is void.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, benchmark := range scenario.Benchmarks {
		command := &cobra.Command{Use: benchmark.Name, Short: benchmark.Summary, Args: cobra.NoArgs}
		flags := addBenchmarkFlags(command, benchmark.HasNoLinks)
		command.RunE = func(command *cobra.Command, _ []string) error {
			return runBenchmarks(command, flags, []scenario.Benchmark{benchmark})
		}
		root.AddCommand(command)
	}
	root.AddCommand(newSuiteCommand(), newGenerateCommand(), newReplayCommand())
	return root
}

func newSuiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "suite BENCHMARK...",
		Short:   "Run several benchmarks, or one several times, on one loaded cluster",
		Example: "  causal-bench suite --scale studio crunch crunch crunch push submit",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := addBenchmarkFlags(command, false)
	command.RunE = func(command *cobra.Command, names []string) error {
		var benchmarks []scenario.Benchmark
		for _, name := range names {
			benchmark, err := scenario.FindBenchmark(name)
			if err != nil {
				return err
			}
			benchmarks = append(benchmarks, benchmark)
		}
		return runBenchmarks(command, flags, benchmarks)
	}
	return command
}

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Write the generated repository as a bare Git repository with its LFS objects",
		Args:  cobra.ExactArgs(1),
	}
	flags := addRepositoryFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		scale, err := flags.getScale()
		if err != nil {
			return err
		}
		repository, err := repogen.Generate(scale.Size, flags.seed)
		if err != nil {
			return err
		}
		return repository.WriteBare(command.Context(), arguments[0])
	}
	return command
}

// runBenchmarks loads one testbed and prints a report for each benchmark.
func runBenchmarks(command *cobra.Command, flags *benchmarkFlags, benchmarks []scenario.Benchmark) (err error) {
	options, err := flags.getTestbedOptions(benchmarks)
	if err != nil {
		return err
	}
	if err := options.Local.LinkOptions.Prepare(); err != nil {
		return err
	}
	ctx := command.Context()
	bed, err := testbed.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	var failures []error
	for _, benchmark := range benchmarks {
		report, err := benchmark.Run(ctx, bed, flags.scenario)
		if err != nil {
			return err
		}
		if flags.isJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(report)
		} else {
			err = report.WriteText(command.OutOrStdout())
		}
		failures = append(failures, err, report.Validate())
		if report.IsAbandoned() {
			return errors.Join(failures...)
		}
	}
	return errors.Join(append(failures, bed.ReleaseStandingLocks(ctx))...)
}
