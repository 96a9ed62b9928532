package admin

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/recovery"
)

func newRecoverCommand() *cobra.Command {
	var configPath string
	var options recovery.Options
	command := &cobra.Command{
		Use:   "recover [NAME=HOST:PORT...]",
		Short: "Rebuild a cluster that has lost its majority from a surviving replica",
		Long: "Rebuild a cluster that has lost its majority from a surviving replica.\n\n" +
			"Stop one survivor, leave the others running, and run this on its machine. The command\n" +
			"changes nothing if another has a later log, and names that one. Otherwise it lists what\n" +
			"may be missing. Then start every replica: the others copy from this one.\n" +
			"The voters are those listed, or else the same as before. Other voters need --lost.",
		Example: "  causald recover --config /etc/causal/" + config.FileName,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Settings, err = config.Load(configPath); err != nil {
				return err
			}
			for _, text := range arguments {
				voter, err := parseMember(text, consensus.RoleVoter)
				if err != nil {
					return err
				}
				options.Voters = append(options.Voters, voter)
			}
			report, err := recovery.Run(command.Context(), options)
			if report.LastIndex > 0 {
				printLogs(command.OutOrStdout(), options.Settings.Name, report)
			}
			if err != nil || options.IsDryRun {
				return err
			}
			printPossibleLosses(command.OutOrStdout(), report)
			printRecoverySteps(command.ErrOrStderr(), report)
			if !options.KeepsTokens {
				command.PrintErrln(suspendedTokensAdvice)
			}
			return nil
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().StringSliceVar(&options.LostNames, "lost", nil, "the `NAMES` of the voters that are gone for good, and not only cut off")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "only compare this replica's log with the others")
	command.Flags().BoolVar(&options.DiscardsAbsent, "discard-absent", false,
		"undo the pushes whose commits this replica lacks; use it if no other replica or clone has them")
	command.Flags().BoolVar(&options.KeepsTokens, "keep-tokens", false,
		"leave tokens valid; use it only if none was revoked, and nobody lost a right, since this replica's last entry")
	return command
}

// printLogs describes the log of each member, beginning with the one called name.
func printLogs(output io.Writer, name string, report recovery.Report) {
	own := fmt.Sprintf("the log up to entry %d of term %d", report.LastIndex, report.LastTerm)
	if report.LastTerm == 0 {
		own = fmt.Sprintf("no usable log, and the state as of entry %d", report.LastIndex)
	}
	if !report.LastWrittenAt.IsZero() {
		own += ", stored at " + report.LastWrittenAt.UTC().Format(time.RFC3339)
	}
	fmt.Fprintf(output, "Replica %s has %s.\n", name, own)
	for _, peer := range report.Peers {
		switch {
		case peer.HasRemovedCaller():
			fmt.Fprintf(output, "Replica %s is running, and its cluster has removed %s.\n", peer.Name, name)
		case peer.IsRefused():
			fmt.Fprintf(output, "Replica %s is running, and either has no log or does not list %s as a member.\n",
				peer.Name, name)
		case peer.Err != nil:
			fmt.Fprintf(output, "Replica %s did not answer: %v\n", peer.Name, peer.Err)
		case peer.LastIndex == 0:
			fmt.Fprintf(output, "Replica %s has no log.\n", peer.Name)
		default:
			fmt.Fprintf(output, "Replica %s has the log up to entry %d of term %d.\n",
				peer.Name, peer.LastIndex, peer.LastTerm)
		}
	}
}

func printPossibleLosses(output io.Writer, report recovery.Report) {
	fmt.Fprintf(output, "\nThe new cluster has everything up to entry %d. Any push, lock, release or revocation\n"+
		"that only the lost replicas stored after it is missing.\n", report.LastIndex)
	for _, discard := range report.Discards {
		printDiscard(output, discard)
	}
	if len(report.Absent)+len(report.Discards) == 0 {
		fmt.Fprintln(output, "No Git or LFS object of those entries is missing.")
	}
	for _, absent := range report.Absent {
		for _, ref := range absent.Refs {
			name := ref.Name
			if strings.HasPrefix(name, gitsync.RetiredPrefix) {
				name = "a deleted or rewritten ref"
			}
			fmt.Fprintf(output, "Absent: Git object %s, the tip of %s in repository %s\n",
				ref.ID, name, absent.Repository)
		}
		for _, id := range absent.LFS {
			fmt.Fprintf(output, "Absent: LFS object %s of repository %s\n", id, absent.Repository)
		}
	}
}

// printDiscard advises --no-verify because the server has those LFS objects, and
// the pre-push hook of Git LFS fails at a blob that a partial clone has not downloaded.
func printDiscard(output io.Writer, discard recovery.Discard) {
	for _, rewind := range discard.Rewinds {
		outcome := "is back at " + rewind.NewTip.String()
		if rewind.NewTip.IsZero() {
			outcome = "is deleted"
		}
		fmt.Fprintf(output, "Discarded: commit %s of repository %s; %s %s\n", rewind.LostTip, discard.Repository, rewind.Ref, outcome)
		for _, tip := range rewind.LaterTips {
			fmt.Fprintf(output, "  It may also have had commits up to %s, which another branch has or had. List them:\n"+
				"    git fetch origin %[1]s && git log --graph %s..%[1]s\n", tip, rewind.NewTip)
		}
	}
	for _, tip := range discard.KeptTips {
		fmt.Fprintf(output, "Kept: commit %s of repository %s is on no branch. List it and its kept ancestors:\n"+
			"  git fetch origin && git fetch origin %[1]s && git log --graph %[1]s --not --remotes\n", tip, discard.Repository)
	}
	if len(discard.KeptTips) > 0 {
		fmt.Fprint(output, "One list can have commits of several branches, and no record says which. Ask their authors if in doubt.\n"+
			"On each branch, merge only the newest COMMIT that was pushed to it:  git pull && git merge COMMIT && git push --no-verify\n"+
			"If that BRANCH is deleted, create it again:  git push --no-verify origin COMMIT:refs/heads/BRANCH\n")
		for _, ref := range discard.ForcedRefs {
			fmt.Fprintf(output, "A list can also have commits that a forced push removed from %s on purpose. Do not merge those.\n", ref)
		}
	}
	for _, branch := range discard.DeletedBranches {
		fmt.Fprintf(output, "Kept: commit %s of repository %s was the tip of the deleted %s. If a discarded push had merged it, run on that push's branch:\n"+
			"  git fetch origin %[1]s && git merge %[1]s && git push --no-verify\n", branch.Tip, discard.Repository, branch.Name)
	}
}

func printRecoverySteps(output io.Writer, report recovery.Report) {
	fmt.Fprintln(output)
	for _, member := range report.Members {
		fmt.Fprintf(output, "The %s %s must listen at %s.\n", member.Role, member.Name, member.Address)
	}
	if report.LastTerm == 0 {
		fmt.Fprintln(output, "Without a log the old cluster is unknown, so empty the other data directories.")
	}
	fmt.Fprintln(output, `Now start all replicas, run "causald verify", and have users run "git causal resend".`)
	if len(report.Absent) > 0 {
		fmt.Fprintln(output, "Other survivors supply the absent objects that they have. Send the rest from a clone:\n"+
			"  git push origin ID:refs/heads/recovered\n"+
			"  git lfs push --object-id origin ID")
	}
	if slices.ContainsFunc(report.Absent, func(absent objectsync.AbsentObjects) bool { return len(absent.Refs) > 0 }) {
		fmt.Fprintln(output, "A scope takes no lock or push while its trunk's tip is absent. If no clone has that tip, repeat\n"+
			`this command with --discard-absent. See "A lost trunk" in docs/rebuild.md.`)
	}
}
