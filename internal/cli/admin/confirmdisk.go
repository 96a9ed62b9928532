package admin

import (
	"github.com/spf13/cobra"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/recovery"
)

func newConfirmDiskCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "confirm-disk",
		Short: "Let a rebooted or moved voter resume while another voter is down",
		Long: "Let a rebooted or moved voter resume while another voter is down.\n\n" +
			"After a reboot or a copy of its data directory, a voter cannot tell whether its disk is old,\n" +
			"so it waits for every other voter. Stop it, run this on its machine, and start it again.\n" +
			"Do so only if the disk has everything that the replica ever stored. Confirming a snapshot\n" +
			"or an older copy can lose acknowledged pushes and grant a lock twice.",
		Example: "  causald confirm-disk --config /etc/causal/" + config.FileName,
		Args:    requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			if err := recovery.ConfirmDisk(settings); err != nil {
				return err
			}
			command.PrintErrf("The disk of replica %s is confirmed. Start the replica before the next reboot.\n", settings.Name)
			return nil
		},
	}
	addConfigFlag(command, &configPath)
	return command
}
