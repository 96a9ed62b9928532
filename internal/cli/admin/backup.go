package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/admin/backup"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/config"
)

const suspendedTokensAdvice = `All tokens are suspended, as later revocations may be missing. Once the replicas run:
  1. Get an admin token on a replica's machine:  causald user bootstrap NAME
  2. Repeat the revocations, offboardings and role changes that are missing.
  3. Make the current users' tokens work again:  causald user resume NAME...`

func newBackupCommand() *cobra.Command {
	var remote connection
	var options backup.CreateOptions
	command := &cobra.Command{
		Use:   "backup DIR",
		Short: "Add a consistent backup of a running cluster to a directory",
		Long: "Add a consistent backup of a running cluster to DIR, and print its snapshot's name.\n\n" +
			"Only objects that DIR does not have are copied, so an interrupted backup resumes.",
		Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return remote.callServer(command, "", func(server client.Config) error {
				summary, err := backup.Create(command.Context(), server, arguments[0], options)
				if err != nil && !errors.Is(err, backup.ErrIncompleteSnapshot) {
					return err
				}
				printLosses(command, summary)
				printUploadAdvice(command, summary)
				if err == nil {
					reportBackup(command, server)
				}
				return errors.Join(err, printSummary(command, "Backed up", summary))
			})
		},
	}
	command.Flags().BoolVar(&options.VerifiesAll, "verify-all", false, "read every LFS object in DIR now, and replace the corrupt ones")
	command.Flags().BoolVar(&options.SkipsLost, "skip-lost", false, "exit with 0 although no replica supplied some objects")
	command.Flags().BoolVar(&options.ReplacesCluster, "replace-cluster", false,
		"make this cluster the owner of a DIR that belongs to another, which it has replaced for good")
	remote.addFlags(command)
	return command
}

// reportBackup only warns of a failure, since the backup is valid.
func reportBackup(command *cobra.Command, server client.Config) {
	const timeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	replica, err := client.New(server)
	if err == nil {
		err = replica.ReportBackup(ctx)
	}
	if err != nil {
		command.PrintErrln("The backup is complete, but the replica's metrics will not show it:", err)
	}
}

func printLosses(command *cobra.Command, summary backup.Summary) {
	for _, object := range summary.LostLFSObjects {
		command.PrintErrf("Absent or corrupt: LFS object %s of repository %s\n", object.ID, object.Repository)
	}
	for _, object := range summary.RevivedLFSObjects {
		command.PrintErrf("Not backed up: this directory records a purge of LFS object %s, which the cluster has.\n"+
			"  Replace or delete any file whose head it is, and repeat the purge:  causald purge %s %[1]s --reason TEXT\n"+
			"  To keep the object instead, remove its entry from purged.json in this directory.\n", object.ID, object.Repository)
	}
	for _, head := range summary.PurgedHeads {
		command.PrintErrf("Purged after this snapshot: %s in scope %s of repository %s (LFS object %s)\n",
			explain.FormatName(head.Path), explain.FormatName(head.Scope), head.Repository, head.ID)
	}
	if len(summary.PurgedHeads) > 0 {
		command.PrintErrln("Nobody can download those files until a resend or a submit replaces them:  git causal submit --overwrite-unseen")
	}
	for _, ref := range summary.LostRefs {
		command.PrintErrf("Absent or corrupt: Git objects of %s at %s of repository %s\n", ref.Name, ref.ID, ref.Repository)
	}
	for _, failure := range summary.GitFailures {
		command.PrintErrln("Cause:", failure)
	}
}

func printUploadAdvice(command *cobra.Command, summary backup.Summary) {
	if len(summary.LostLFSObjects) > 0 {
		command.PrintErrln("Upload each lost object from a clone that has it:  git lfs push --object-id origin ID")
	}
	if len(summary.LostRefs) > 0 {
		command.PrintErrln("Upload each lost tip from a clone that has it:  git push origin ID:refs/restored/ID")
	}
}

func printSummary(command *cobra.Command, action string, summary backup.Summary) error {
	command.PrintErrf("%s sequence %d (repositories: %d, LFS objects: %d).\nCopied %s of Git objects and %d LFS objects (%s).\n",
		action, summary.Sequence, summary.RepositoryCount, summary.LFSObjectCount,
		formatBytes(summary.CopiedGitByteCount), summary.CopiedLFSObjectCount, formatBytes(summary.CopiedLFSByteCount))
	_, err := fmt.Fprintln(command.OutOrStdout(), summary.Snapshot)
	return err
}

func newRestoreCommand() *cobra.Command {
	var configPath string
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore DIR [NAME=HOST:PORT...]",
		Short: "Create a cluster from a backup",
		Long: "Create a cluster from the backup in DIR.\n\n" +
			"Stop all replicas and empty their data directories. Run this once, on the machine\n" +
			"of one voter, and then start every replica: the others copy from that one.\n" +
			"The voters are those listed, or else the peer.seeds of the configuration.",
		Example: "  causald restore /mnt/backup --config /etc/causal/" + config.FileName,
		Args: func(command *cobra.Command, arguments []string) error {
			return requireArguments(max(1, len(arguments)))(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			members, err := listRestoredVoters(settings, arguments[1:])
			if err != nil {
				return err
			}
			summary, err := backup.Restore(command.Context(), arguments[0], settings, members, options)
			printLosses(command, summary)
			if err != nil {
				return err
			}
			err = printSummary(command, "Restored", summary)
			for _, member := range members {
				command.PrintErrf("Voter %s must listen at %s.\n", member.Name, member.Address)
			}
			command.PrintErrln("Now start this replica, start the others with empty data directories, and run \"causald verify\".")
			command.PrintErrf("Unless this is a trial, back up the new cluster once it runs:  causald backup --replace-cluster %s\n", arguments[0])
			if options.DefersLFS {
				command.PrintErrf("Keep %s mounted and readable by replica %s until that passes: the LFS objects are not copied yet.\n", arguments[0], settings.Name)
			}
			if !options.KeepsTokens {
				command.PrintErrln(suspendedTokensAdvice)
			}
			printUploadAdvice(command, summary)
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().StringVar(&options.Snapshot, "snapshot", "", "`NAME` of a file in DIR/snapshots (default: the newest)")
	command.Flags().BoolVar(&options.SkipsLost, "skip-lost", false, "restore without the objects that DIR lacks or has corrupt")
	command.Flags().BoolVar(&options.DefersLFS, "defer-lfs", false,
		"let the cluster serve before the LFS objects are copied; this replica reads them from DIR until then")
	command.Flags().BoolVar(&options.KeepsTokens, "keep-tokens", false,
		"leave tokens valid; use it only if none was revoked, and nobody lost a right, since the backup")
	return command
}

func listRestoredVoters(settings *config.Config, memberTexts []string) (members []consensus.Member, err error) {
	if settings.CacheSize != 0 {
		return nil, fmt.Errorf("replica %s is a cache replica: restore with the configuration of a voter", settings.Name)
	}
	if len(memberTexts) == 0 {
		for _, seed := range settings.Peer.GetSeeds() {
			memberTexts = append(memberTexts, seed.Name+"="+seed.HostPort)
		}
	}
	for _, text := range memberTexts {
		member, err := parseMember(text, consensus.RoleVoter)
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return members, nil
}
