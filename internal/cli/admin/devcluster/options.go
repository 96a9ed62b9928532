package devcluster

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/config"
)

const (
	// DefaultVoterCount is the size of a new cluster whose Options name none.
	DefaultVoterCount = 3
	// DefaultCacheSize is the capacity of a cache replica whose Options name none.
	DefaultCacheSize = 1 << 30
	// MaxReplicaCount is the limit on replicas of all roles together.
	MaxReplicaCount = 36
	// MaxVoterCount is that of any cluster, and keeps all voters on 127.0.0.1.
	MaxVoterCount = min(consensus.MaxVoters, replicasPerHost)
	// MaxProxiedReplicaCount is the number of leading replicas whose links can have proxies.
	MaxProxiedReplicaCount = 6
	// MaxRoundTrip is the limit on a link's round-trip time.
	MaxRoundTrip = 10 * time.Second
)

// Options configure Start. Directory and Executable are required.
type Options struct {
	// Directory holds everything. If it already has a cluster, that one restarts.
	Directory string
	// Executable is the absolute path of causald.
	Executable string
	// VoterCount, CacheCount and ReaderCount size a new cluster. Replicas are named a, b,
	// c and so on, in that order. For an existing cluster, a nonzero count must match.
	VoterCount, CacheCount, ReaderCount int
	// CacheSize is the capacity of each cache replica.
	CacheSize config.ByteSize
	// BasePort is the first of PortCount ports. 0 reserves a free range.
	BasePort int
	// RequiresBase is api.RepositorySettings.RequiresBase of the repositories that the Cluster creates.
	RequiresBase bool
	// RoundTrips delays the links between replicas.
	RoundTrips []RoundTrip
	// ProxyAllLinks puts a proxy on links without delay too, so that GetLink
	// and Partition affect them.
	ProxyAllLinks bool
	// Router, if set, carries the links in place of proxies.
	Router Router
	// GetEnvironment returns NAME=value entries to add to a replica's environment.
	GetEnvironment func(name string) []string
	// WrapCommand, if set, returns the command line that runs command as the replica at index.
	WrapCommand func(index int, command []string) []string
	// EditConfig changes a replica's configuration before it is written.
	EditConfig func(*config.Config)
	// MayBeOtherRelease lets Executable create the cluster and its admin, with the
	// data format and peer protocol of its own release. ReaderCount and CacheCount must be 0.
	MayBeOtherRelease bool
	// HTTPClient reaches the replicas. Set it if EditConfig enables TLS.
	HTTPClient *http.Client
}

// RoundTrip is the round-trip time between two replicas.
type RoundTrip struct {
	First, Second string
	Duration      time.Duration
}

// ParseRoundTrips parses a list such as "a-b=66ms,a-c=81ms", which may be empty.
func ParseRoundTrips(text string) ([]RoundTrip, error) {
	var roundTrips []RoundTrip
	for _, entry := range strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r == ',' || r == ' ' }) {
		pair, durationText, _ := strings.Cut(entry, "=")
		first, second, isPair := strings.Cut(pair, "-")
		duration, err := time.ParseDuration(durationText)
		if !isPair || first == second || err != nil || duration < 0 || duration > MaxRoundTrip {
			return nil, fmt.Errorf("round trip %q must name two replicas and a duration of at most %v, as in a-b=66ms", entry, MaxRoundTrip)
		}
		roundTrips = append(roundTrips, RoundTrip{First: first, Second: second, Duration: duration})
	}
	return roundTrips, nil
}

// roleCounts is the size of a cluster.
type roleCounts struct {
	VoterCount  int `json:"voter_count"`
	CacheCount  int `json:"cache_count"`
	ReaderCount int `json:"reader_count"`
}

func (c roleCounts) String() string {
	return fmt.Sprintf("%d voters, %d cache replicas and %d read replicas", c.VoterCount, c.CacheCount, c.ReaderCount)
}

func (c roleCounts) getTotal() int { return c.VoterCount + c.CacheCount + c.ReaderCount }

// getRole returns the role of the replica with this index.
func (c roleCounts) getRole(index int) consensus.Role {
	switch {
	case index < c.VoterCount:
		return consensus.RoleVoter
	case index < c.VoterCount+c.CacheCount:
		return consensus.RoleCache
	default:
		return consensus.RoleReader
	}
}

// resolveCounts returns the size of the cluster. saved is nil for a new one.
func (o Options) resolveCounts(saved *savedCluster) (roleCounts, error) {
	defaults := roleCounts{VoterCount: DefaultVoterCount}
	if saved != nil {
		defaults = saved.roleCounts
	}
	counts := roleCounts{cmp.Or(o.VoterCount, defaults.VoterCount), cmp.Or(o.CacheCount, defaults.CacheCount), cmp.Or(o.ReaderCount, defaults.ReaderCount)}
	if saved != nil && counts != defaults {
		return counts, fmt.Errorf("%s holds a cluster of %s: use those counts, or another directory", o.Directory, defaults)
	}
	lowest, highest := min(counts.CacheCount, counts.ReaderCount), max(counts.VoterCount, counts.CacheCount, counts.ReaderCount, counts.getTotal())
	if counts.VoterCount < 1 || lowest < 0 || highest > MaxReplicaCount || counts.VoterCount > MaxVoterCount {
		return counts, fmt.Errorf("%s: a local cluster has 1 to %d replicas that vote, and at most %d in all", counts, MaxVoterCount, MaxReplicaCount)
	}
	return counts, nil
}
