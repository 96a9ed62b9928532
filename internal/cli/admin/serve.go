package admin

import (
	"log/slog"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/server"
	"causal.example/causal/internal/server/config"
)

func newServeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one replica",
		Long: "Run one replica until SIGINT or SIGTERM.\n\n" +
			"It never creates a cluster. With an empty, old or corrupt data directory it\n" +
			"rejoins through its peers, and answers clients once it has caught up.",
		Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			options := &slog.HandlerOptions{Level: settings.Log.Level}
			var handler slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), options)
			if settings.Log.Format == "json" {
				handler = slog.NewJSONHandler(command.ErrOrStderr(), options)
			}
			slog.SetDefault(slog.New(handler).With("replica", settings.Name))
			return server.Run(command.Context(), settings, slog.Default())
		},
	}
	addConfigFlag(command, &configPath)
	return command
}

func addConfigFlag(command *cobra.Command, configPath *string) {
	command.Flags().StringVar(configPath, "config", config.FileName, "the replica's configuration `FILE`")
}
