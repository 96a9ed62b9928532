package admin

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/provision"
)

func newMemberCommand() *cobra.Command {
	var remote connection
	command := newGroupCommand("member", "Add, remove and list replicas",
		newMemberAddCommand(&remote),
		newMemberRemoveCommand(&remote),
		remote.newCommand("list", "List the replicas as the answering one sees them", listMembers),
	)
	remote.addFlags(command)
	return command
}

func newMemberAddCommand(remote *connection) *cobra.Command {
	var template replicaTemplate
	var isReader bool
	command := remote.newCommand("add DIR NAME=HOST:PORT",
		"Add a replica, and write its files to DIR/NAME; DIR is from \"causald init\"",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			if command.Flags().Changed("cache-size") && template.cacheSize == 0 {
				return errors.New("--cache-size is 0, expected at least 1MiB")
			}
			role := consensus.RoleVoter
			if template.cacheSize != 0 {
				role = consensus.RoleCache
			} else if isReader {
				role = consensus.RoleReader
			}
			member, err := parseMember(arguments[1], role)
			if err != nil {
				return err
			}
			return addMember(command, server, &template, arguments[0], member)
		})
	template.addFlags(command)
	command.Flags().BoolVar(&isReader, "read-replica", false, "add a replica that takes any request but never votes")
	command.Flags().Var(&template.cacheSize, "cache-size", "add a read replica that keeps only the most recently used LFS objects, up to this `SIZE`, such as 2TB")
	return command
}

// addMember can be repeated after a failure at any step.
func addMember(command *cobra.Command, server *client.Client, template *replicaTemplate, root string, member consensus.Member) error {
	directory, err := provision.Open(root)
	if err != nil {
		return err
	}
	current, _, err := server.ListMembers(command.Context())
	if err != nil {
		return err
	}
	members := []consensus.Member{member}
	for _, other := range current {
		members = append(members, consensus.Member{Name: other.Name, Address: other.Address})
	}
	settings, err := template.buildConfig(member, members)
	if err != nil {
		return err
	}
	if _, err := server.AddMember(command.Context(), api.Member{Name: member.Name, Address: member.Address, Role: string(member.Role)}); err != nil {
		return err
	}
	if err := directory.WriteReplica(settings); err != nil {
		return err
	}
	command.PrintErrf("Added %s. Copy its directory to its machine, and start it there:\n  causald serve --config %s\n",
		member.Name, directory.GetConfigPath(member.Name))
	command.PrintErrf("Add this line to [peer.seeds] on the other replicas:\n  %s = '%s'\n", member.Name, member.Address)
	return nil
}

func newMemberRemoveCommand(remote *connection) *cobra.Command {
	var skipsLost bool
	command := remote.newCommand("remove NAME", "Remove a replica from the cluster",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			removeMember := server.RemoveMember
			if skipsLost {
				removeMember = server.RemoveMemberSkippingLost
			}
			command.PrintErrln("Waiting until a majority of the remaining voters has every object.")
			if _, err := removeMember(command.Context(), arguments[0]); err != nil {
				return err
			}
			command.PrintErrf("Removed %s. Stop its process, delete its peer key, and remove it from [peer.seeds] on the other replicas.\n", arguments[0])
			command.PrintErrln(`Keep the "provisional" directory of its data directory unless it is empty: no other replica has those pushes. ` +
				"docs/operations.md says how to replay them.")
			return nil
		})
	command.Flags().BoolVar(&skipsLost, "skip-lost", false, "give up the objects that only a replica that does not answer can have")
	return command
}

func listMembers(command *cobra.Command, server *client.Client, _ []string) error {
	members, isStale, err := server.ListMembers(command.Context())
	if err != nil {
		return err
	}
	status, err := server.GetStatus(command.Context())
	if err != nil {
		return err
	}
	if status.WaitReason != "" {
		command.PrintErrf("The cluster waits: %s.\n", status.WaitReason)
	}
	var rows [][]string
	for _, member := range members {
		roundTrip := time.Duration(member.RoundTripSeconds * float64(time.Second)).Round(100 * time.Microsecond)
		rows = append(rows, []string{
			member.Name, member.Address, member.Role, describeMemberState(member), strconv.FormatUint(member.Lag, 10), roundTrip.String(),
		})
	}
	return printTable(command, isStale, []string{"NAME", "ADDRESS", "ROLE", "STATE", "LAG", "ROUND TRIP"}, rows)
}

func describeMemberState(member api.MemberStatus) string {
	switch {
	case !member.IsReachable:
		return "unreachable"
	case member.IsLearner:
		return "learner"
	case member.IsLeader:
		return "leader"
	default:
		return "follower"
	}
}
