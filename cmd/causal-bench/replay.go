package main

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/historyreplay"
)

// unityTextAssets are the extensions of Unity's YAML assets, which a line merge corrupts.
var unityTextAssets = []string{"unity", "prefab", "asset", "mat", "anim", "controller"}

type replayFlags struct {
	options                historyreplay.Options
	serverPath, clientPath string
	voterCount             int
}

func newReplayCommand() *cobra.Command {
	var flags replayFlags
	command := &cobra.Command{
		Use:     "replay REPOSITORY",
		Short:   "Replay a local Git history on feature branches, and report refused or damaged work",
		Example: "  causal-bench replay --landing squash ~/src/game",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			flags.options.SourceDirectory = arguments[0]
			return runReplay(command, flags)
		},
	}
	set := command.Flags()
	set.SortFlags = false
	set.StringVar(&flags.options.Revision, "revision", "HEAD", "the last commit to replay")
	set.IntVar(&flags.options.BranchLength, "branch-length", 4, "commits per feature branch")
	set.StringSliceVar(&flags.options.LandingMethods, "landing", []string{"merge", "squash", "rebase"},
		"landing methods, used in rotation: "+strings.Join(historyreplay.ListLandingMethods(), ", "))
	set.StringSliceVar(&flags.options.LockableExtensions, "lockable", unityTextAssets,
		"extensions of lockable text files; binary files are always lockable")
	set.IntVar(&flags.voterCount, "replicas", devcluster.DefaultVoterCount, "number of voters")
	set.StringVar(&flags.options.WorkDirectory, "data-dir", "", "keep the cluster and the clones in this directory")
	set.StringVar(&flags.serverPath, "causald", "", "path of causald (default: found as for the benchmarks)")
	set.StringVar(&flags.clientPath, "git-causal", "", "path of git-causal (default: found like causald)")
	return command
}

func runReplay(command *cobra.Command, flags replayFlags) (err error) {
	ctx, options := command.Context(), flags.options
	if err := options.Validate(); err != nil {
		return err
	}
	scratchDirectory, err := os.MkdirTemp("", "causal-replay-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	options.WorkDirectory, err = filepath.Abs(cmp.Or(options.WorkDirectory, scratchDirectory))
	if err != nil {
		return err
	}
	serverPath, err := testbed.FindProgram(ctx, "causald", flags.serverPath, scratchDirectory)
	if err != nil {
		return err
	}
	clientPath, err := testbed.FindProgram(ctx, "git-causal", flags.clientPath, scratchDirectory)
	if err != nil {
		return err
	}
	options.ProgramDirectory, options.Log = filepath.Dir(clientPath), command.OutOrStdout()

	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory:  filepath.Join(options.WorkDirectory, "cluster"),
		Executable: serverPath, VoterCount: flags.voterCount, MayBeOtherRelease: true,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	report, err := historyreplay.Run(ctx, cluster, options)
	if err != nil {
		return err
	}
	return errors.Join(report.WriteText(command.OutOrStdout()), report.Validate())
}
