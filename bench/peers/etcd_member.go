package main

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/embed"
)

// newEtcdMemberCommand returns the command that makes this program one etcd member.
func newEtcdMemberCommand() *cobra.Command {
	config := embed.NewConfig()
	config.LogLevel = "fatal"
	var clientAddress, peerAddress, advertisedAddress string
	command := &cobra.Command{Use: "etcd-member", Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		toURLs := func(address string) []url.URL { return []url.URL{{Scheme: "http", Host: address}} }
		config.ListenClientUrls, config.AdvertiseClientUrls = toURLs(clientAddress), toURLs(clientAddress)
		config.ListenPeerUrls, config.AdvertisePeerUrls = toURLs(peerAddress), toURLs(advertisedAddress)
		member, err := embed.StartEtcd(config)
		if err != nil {
			return err
		}
		select {
		case err = <-member.Err():
		case <-command.Context().Done():
		}
		return err
	}}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "member name")
	flags.StringVar(&config.Dir, "data-dir", "", "data directory")
	flags.StringVar(&config.InitialCluster, "initial-cluster", "", "NAME=URL of all members")
	flags.UintVar(&config.TickMs, "heartbeat-ms", config.TickMs, "heartbeat interval")
	flags.UintVar(&config.ElectionMs, "election-ms", config.ElectionMs, "election timeout")
	flags.StringVar(&clientAddress, "client", "", "client listener")
	flags.StringVar(&peerAddress, "peer", "", "peer listener")
	flags.StringVar(&advertisedAddress, "advertise", "", "address that peers dial")
	return command
}

// routePeers relays each connection to the target that its sender's peer URL
// selects, or else to defaultTarget. An etcd member has one address for all its
// peers, so only the sender's header tells which link a connection crosses.
func routePeers(listener net.Listener, targets map[string]string, defaultTarget string) {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer incoming.Close()
			var consumed bytes.Buffer
			request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(incoming, &consumed)))
			if err != nil {
				return
			}
			target, isKnown := targets[request.Header.Get("X-PeerURLs")]
			if !isKnown {
				target = defaultTarget
			}
			outgoing, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			go func() {
				defer outgoing.Close()
				_, _ = io.Copy(outgoing, io.MultiReader(&consumed, incoming))
			}()
			_, _ = io.Copy(incoming, outgoing)
		}()
	}
}
