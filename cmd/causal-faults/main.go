// Command causal-faults records what clients of a running cluster send and get
// back while an operator injects faults, and checks that against the promises.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/faults"
	"causal.example/causal/internal/testing/faults/workload"
)

const noCrunch = "none"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	root := &cobra.Command{
		Use:           "causal-faults",
		Short:         "Check a cluster's promises while it suffers faults",
		Long:          "Check a cluster's promises while it suffers faults.\nThe exit status is 1 if one was broken.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history again",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := faults.CheckFile(arguments[0], command.OutOrStdout())
			return err
		},
	})
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "causal-faults:", err)
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	var options faults.Options
	var manifestPath, scaleName string
	var rateFactor, readFactor float64
	command := &cobra.Command{
		Use:   "run --cluster FILE",
		Short: "Run the workload in new repositories, record it and check it",
		Long: "Run the workload in new repositories, record it and check it.\n" +
			"Inject faults after the log line \"started the workload\", and end them all when --duration has passed.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&manifestPath, "cluster", "", "cluster.json with the admin's token and each replica's name and URL")
	flags.StringVar(&options.HistoryPath, "history", "history.jsonl", "file to record to")
	flags.StringVar(&options.BackupDirectory, "backup", "", "directory for backups during the run; at the end, wait for you to restore one, and check the result")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the workload")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the clients' choices")
	flags.IntVar(&options.ArtistCount, "artists", 16, "number of recorded clients that lock and edit")
	flags.StringVar(&scaleName, "scale", "small", "scale of the crunch load beside them: none, small, studio or 10x")
	flags.Float64Var(&rateFactor, "rate-factor", 1, "factor on the rates and the watchers of crunch")
	flags.Float64Var(&readFactor, "read-factor", 1, "further factor on its fetches, lock lists and watchers, for a slow network")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Duration <= 0 || options.ArtistCount <= 0 || rateFactor <= 0 || readFactor <= 0 {
			return fmt.Errorf("--duration %v, --artists %d, --rate-factor %v and --read-factor %v must be positive",
				options.Duration, options.ArtistCount, rateFactor, readFactor)
		}
		if options.Manifest, err = testbed.ReadManifest(manifestPath); err != nil {
			return err
		}
		if scaleName != noCrunch {
			if options.Crunch, err = faults.GetCrunchScale(scaleName, rateFactor); err != nil {
				return err
			}
			crunch := &options.Crunch.Workload
			crunch.FetchRate *= readFactor
			crunch.ListRate *= readFactor
			crunch.WatcherCount = int(float64(crunch.WatcherCount) * readFactor)
		}
		options.Restore = func(_ context.Context, snapshot string) error {
			slog.Info("waiting for the restore", "directory", options.BackupDirectory, "snapshot", snapshot)
			return nil
		}
		options.Output = command.OutOrStdout()
		_, err = faults.Run(command.Context(), options, func(ctx context.Context, _ *workload.Workload) error {
			slog.Info("started the workload", "duration", options.Duration)
			defer slog.Info("waiting for every replica to recover")
			return load.Sleep(ctx, options.Duration)
		})
		return err
	}
	return command
}
