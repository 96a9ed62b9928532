package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
)

const (
	devStartTimeout    = 5 * time.Minute
	parentPollInterval = 100 * time.Millisecond
	clientPackage      = "causal.example/causal/cmd/git-causal"
)

// goRunDirectoryPattern matches where "go run" puts an executable: a temporary
// directory that it deletes, or an entry of the build cache.
var goRunDirectoryPattern = regexp.MustCompile(`/go-build\d+/b\d+/exe$|/[0-9a-f]{64}-d$`)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var roundTrips string
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with a repository and users, until SIGINT or SIGTERM",
		Args:  requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if !command.Flags().Changed("replicas") {
				options.VoterCount = 0 // An existing cluster keeps its size.
			} else if options.VoterCount < 1 {
				return errors.New("--replicas must be at least 1")
			}
			if options.RoundTrips, err = devcluster.ParseRoundTrips(roundTrips); err != nil {
				return fmt.Errorf("--rtt: %w", err)
			}
			return runDev(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.VoterCount, "replicas", devcluster.DefaultVoterCount, "`COUNT` of voting replicas")
	flags.IntVar(&options.ReaderCount, "read-replicas", 0, "`COUNT` of additional non-voting replicas")
	flags.IntVar(&options.CacheCount, "cache-replicas", 0, "`COUNT` of additional non-voting replicas that keep only recently used LFS objects")
	options.CacheSize = devcluster.DefaultCacheSize
	flags.Var(&options.CacheSize, "cache-size", "`SIZE` of each cache replica's LFS directory")
	flags.StringVar(&options.Directory, "data-dir", ".causal-dev", "`DIR` for data, configuration and logs; an existing cluster there restarts, and edits of its configuration are overwritten")
	flags.IntVar(&options.BasePort, "base-port", config.DefaultHTTPPort, fmt.Sprintf("first `PORT` of %d on loopback; 0 selects a free range", devcluster.PortCount))
	flags.BoolVar(&options.RequiresBase, requireBaseFlag, true, "in a new cluster, "+requireBaseUsage)
	flags.StringVar(&roundTrips, "rtt", "", "round-trip `TIMES` between replicas, such as a-b=66ms,a-c=81ms,b-c=140ms")
	return command
}

func runDev(command *cobra.Command, options devcluster.Options) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.Executable = executable
	if goRunDirectoryPattern.MatchString(filepath.Dir(executable)) {
		go cancelWhenParentExits(ctx, cancel, os.Getppid())
		if options.Executable, err = copyExecutable(executable, filepath.Join(options.Directory, "bin")); err != nil {
			return fmt.Errorf("copy causald into the data directory: %w", err)
		}
		if err := buildClient(ctx, filepath.Dir(options.Executable)); err != nil {
			return err
		}
	}

	startCtx, cancelStart := context.WithTimeout(ctx, devStartTimeout)
	defer cancelStart()
	cluster, err := devcluster.Start(startCtx, options)
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted before the cluster was ready")
	}
	if err != nil {
		return err
	}
	printDevSummary(command.OutOrStdout(), cluster)
	for _, replica := range cluster.Replicas {
		go reportExit(ctx, command, replica)
	}
	<-ctx.Done()
	return cluster.Stop()
}

// cancelWhenParentExits covers SIGTERM under "go run", which ends the go
// command without reaching the program.
func cancelWhenParentExits(ctx context.Context, cancel context.CancelFunc, parentPID int) {
	for ctx.Err() == nil && os.Getppid() == parentPID {
		time.Sleep(parentPollInterval)
	}
	cancel()
}

// copyExecutable returns the absolute path of a copy of source in directory.
func copyExecutable(source, directory string) (string, error) {
	destination, err := filepath.Abs(filepath.Join(directory, "causald"))
	if err != nil {
		return "", err
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	return destination, renameio.WriteFile(destination, content, 0o700)
}

// buildClient writes git-causal to directory. "go run" has built only causald, whereas a release archive
// and "go install" put both programs in one directory.
func buildClient(ctx context.Context, directory string) error {
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", filepath.Join(directory, "git-causal"), clientPackage)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", clientPackage, err, output)
	}
	return nil
}

func reportExit(ctx context.Context, command *cobra.Command, replica *devcluster.Replica) {
	<-replica.Exited()
	if ctx.Err() == nil {
		command.PrintErrf("Replica %s has exited (log: %s). Restart it with:\n  %s\n", replica.Name, replica.LogPath, strings.Join(replica.Command, " "))
	}
}

func printDevSummary(output io.Writer, cluster *devcluster.Cluster) {
	fmt.Fprintln(output, "The cluster is ready. Stop it with Ctrl-C.")
	fmt.Fprintln(output)
	for _, replica := range cluster.Replicas {
		fmt.Fprintf(output, "  replica %s  %s\n", replica.Name, replica.URL)
	}
	fmt.Fprintf(output, "\nIn another terminal, put git causal on the PATH:\n  . %s\n", shellescape.Quote(filepath.Join(cluster.Directory, devcluster.ShellScriptName)))
	fmt.Fprintln(output, "\nClone from any replica:")
	for _, user := range devcluster.WriterNames {
		fmt.Fprintf(output, "  git causal clone %s %s\n", cluster.GetCloneURL(user), user)
	}
	fmt.Fprintf(output, "\nLive locks:  %s/ui/%s/locks\n", cluster.Replicas[0].URL, devcluster.RepositoryName)
	fmt.Fprintf(output, "Tokens:      %s\n", filepath.Join(cluster.Directory, devcluster.ManifestName))
	fmt.Fprintf(output, "Logs:        %s\n", filepath.Dir(cluster.Replicas[0].LogPath))
}
