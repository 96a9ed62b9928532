package remote

import (
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
)

// TransferAgentKey makes Git LFS give every transfer to another program, without asking the server.
// The server then lacks the objects of a push. An empty value turns it off.
const TransferAgentKey = "lfs." + transferAgentName

const transferAgentName = "standalonetransferagent"

// ListTransferAgentKeys returns the keys that name a transfer agent in config, for all URLs or for one.
func ListTransferAgentKeys(config gitcli.Config) (keys []string) {
	for _, setting := range config {
		if strings.HasPrefix(setting.Key, "lfs.") && strings.HasSuffix(setting.Key, "."+transferAgentName) &&
			config.Get(setting.Key) != "" && !slices.Contains(keys, setting.Key) {
			keys = append(keys, setting.Key)
		}
	}
	return keys
}

// ListTransferAgentOverrides returns the keys whose empty value turns the user's transfer agent off for this server alone.
// It omits those that are set already, and returns none if there is no agent.
func (r *Remote) ListTransferAgentOverrides() (keys []string) {
	if len(ListTransferAgentKeys(r.config)) == 0 {
		return nil
	}
	for _, lfsURL := range r.listLFSEndpoints() {
		if key := "lfs." + lfsURL + "." + transferAgentName; len(r.config.GetAll(key)) == 0 || r.config.Get(key) != "" {
			keys = append(keys, key)
		}
	}
	return keys
}
