package admin

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
)

// replicaTemplate holds the flags that shape a generated configuration.
type replicaTemplate struct {
	dataDirectory string
	http          config.HTTP
	// cacheSize is 0 except for a cache replica.
	cacheSize config.ByteSize
}

func (t *replicaTemplate) addFlags(command *cobra.Command) {
	defaults := config.NewDefault()
	flags := command.Flags()
	flags.StringVar(&t.dataDirectory, "data-dir", defaults.DataDirectory, "data `DIR` on each replica's machine; relative to its configuration file")
	flags.StringVar(&t.http.Listen, "listen", defaults.HTTP.Listen, "`HOST:PORT` for clients")
	flags.StringVar(&t.http.PublicURL, "public-url", "", "`URL` that clients use; {name} stands for the replica's name")
	flags.StringVar(&t.http.CertificateFile, "tls-certificate", "", "`FILE` on each replica's machine with its certificate chain for clients")
	flags.StringVar(&t.http.KeyFile, "tls-key", "", "`FILE` on each replica's machine with that certificate's key")
	flags.BoolVar(&t.http.AllowPlainHTTP, "allow-plain-http", false, "allow --listen off loopback without TLS, for use behind a TLS proxy")
}

// buildConfig returns the valid configuration of member, whose cluster has members.
func (t *replicaTemplate) buildConfig(member consensus.Member, members []consensus.Member) (*config.Config, error) {
	settings := config.NewDefault()
	settings.Name, settings.DataDirectory, settings.HTTP, settings.Peer.Listen = member.Name, t.dataDirectory, t.http, member.Address
	settings.HTTP.PublicURL = strings.ReplaceAll(t.http.PublicURL, "{name}", member.Name)
	settings.CacheSize = t.cacheSize
	settings.Peer.Seeds = make(map[string]string)
	for _, seed := range members {
		settings.Peer.Seeds[seed.Name] = seed.Address
	}
	return settings, settings.Validate()
}

// separateFromEarlier moves the client port of settings up by one for each of
// earlier that is on the same host. All addresses are valid.
func separateFromEarlier(settings *config.Config, earlier []*config.Config) error {
	host, portText, _ := net.SplitHostPort(settings.HTTP.Listen)
	port, _ := net.LookupPort("tcp", portText)
	peerHost, _, _ := net.SplitHostPort(settings.Peer.Listen)
	for _, other := range earlier {
		if otherHost, _, _ := net.SplitHostPort(other.Peer.Listen); otherHost != peerHost {
			continue
		}
		if filepath.IsAbs(settings.DataDirectory) {
			return fmt.Errorf("replicas %s and %s share a host, so they cannot share --data-dir %s", other.Name, settings.Name, settings.DataDirectory)
		}
		port++
	}
	settings.HTTP.Listen = net.JoinHostPort(host, strconv.Itoa(port))
	return nil
}

// parseMember parses NAME=HOST:PORT.
func parseMember(text string, role consensus.Role) (consensus.Member, error) {
	name, address, hasAddress := strings.Cut(text, "=")
	if !hasAddress || config.ValidateHostPort(address) != nil || strings.HasPrefix(address, ":") {
		return consensus.Member{}, fmt.Errorf("replica %q must be NAME=HOST:PORT, such as london=10.0.1.5:%d", text, config.DefaultPeerPort)
	}
	return consensus.Member{Name: name, Address: address, Role: role}, peer.ValidateName(name)
}

func newInitCommand() *cobra.Command {
	var template replicaTemplate
	command := &cobra.Command{
		Use:   "init DIR NAME=HOST:PORT...",
		Short: "Create a cluster of voters",
		Long: "Create a cluster of voters, each given by its name and peer address.\n\n" +
			"Run it once, on the machine of the first replica, whose data directory it\n" +
			"bootstraps. It writes the cluster's certificate authority to DIR, and each\n" +
			"replica's configuration and credentials to DIR/NAME. Replicas that share a\n" +
			"host get consecutive client ports.",
		Example: "  causald init cluster london=10.0.1.5:7410 montreal=10.0.2.5:7410 seattle=10.0.3.5:7410",
		Args: func(command *cobra.Command, arguments []string) error {
			return requireArguments(max(2, len(arguments)))(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return runInit(command, &template, arguments[0], arguments[1:])
		},
	}
	template.addFlags(command)
	return command
}

func runInit(command *cobra.Command, template *replicaTemplate, root string, memberTexts []string) error {
	var members []consensus.Member
	for _, text := range memberTexts {
		member, err := parseMember(text, consensus.RoleVoter)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(members, func(other consensus.Member) bool { return other.Name == member.Name || other.Address == member.Address }) {
			return fmt.Errorf("replica %s repeats the name or address of an earlier one", text)
		}
		members = append(members, member)
	}
	var configs []*config.Config
	for _, member := range members {
		settings, err := template.buildConfig(member, members)
		if err != nil {
			return err
		}
		if err := separateFromEarlier(settings, configs); err != nil {
			return err
		}
		configs = append(configs, settings)
	}
	directory, err := provision.CreateCluster(root, configs, members)
	if err != nil {
		return err
	}

	command.PrintErrln("Created the cluster. Copy each replica's directory to its machine, and start it there:")
	for _, member := range members {
		command.PrintErrf("  causald serve --config %s\n", directory.GetConfigPath(member.Name))
	}
	command.PrintErrf("Then get the first admin token:\n  causald user bootstrap admin --config %s\n", directory.GetConfigPath(members[0].Name))
	command.PrintErrf("Keep %s secret. Only \"causald member add\" needs it.\n", directory.GetAuthorityKeyPath())
	return nil
}
