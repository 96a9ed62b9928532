package admin

import (
	"github.com/spf13/cobra"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/importer"
)

func newImportCommand() *cobra.Command {
	var remote connection
	var options importer.Options
	command := &cobra.Command{
		Use:   "import REPO SOURCE",
		Short: "Bring the branches, tags and LFS objects of the repository in directory SOURCE into REPO",
		Long: `Bring the branches, tags and LFS objects of the repository in directory SOURCE into REPO.

Prepare SOURCE with "git clone --mirror" and "git lfs fetch --all", and REPO with
"causald repo create". If the import is interrupted, run it again to resume.`,
		Args: requireArguments(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Source, options.Report, options.Progress = arguments[1], command.OutOrStdout(), command.ErrOrStderr()
			return remote.callServer(command, arguments[0], func(server client.Config) error {
				options.Server = server
				return importer.Run(command.Context(), options)
			})
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "list scopes, forked files and path clashes, and change nothing")
	flags.BoolVar(&options.AllowsMissingLFS, "allow-missing-lfs", false, "accept pointers to LFS objects that SOURCE does not have")
	flags.BoolVar(&options.Overwrites, "overwrite", false,
		"let a trunk's new edits pass over locks and unlanded edits on the server")
	flags.StringVar(&options.DefaultBranch, "default-branch", "", "source `BRANCH` that becomes main (default: main, or else the source's HEAD)")
	flags.StringArrayVar(&options.Scopes, "scope", nil,
		"`BRANCH:SCOPE` puts a new branch, or those that match a pattern, in a scope; may be repeated")
	flags.IntVar(&options.UploadCount, "uploads", 16, "`NUMBER` of concurrent LFS uploads")
	remote.addFlags(command)
	return command
}
