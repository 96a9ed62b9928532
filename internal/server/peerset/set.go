// Package peerset calls the members of the cluster on behalf of object replication, and counts their answers toward a majority.
package peerset

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/storage/state"
)

// pathPing is a path on the peer port. v1 is the version of the protocol for objects.
const pathPing = "/objects/v1/ping"

// Set is this replica's view of the members, and its connection to them.
type Set struct {
	name    string
	state   *state.Store
	network *peer.Network
	jobs    *background.Runner
	logger  *slog.Logger

	node    atomic.Pointer[state.Log] // nil until Start
	started chan struct{}
}

// New returns a set that answers pings. It has no members until Start.
func New(name string, store *state.Store, network *peer.Network, jobs *background.Runner, logger *slog.Logger) *Set {
	peer.HandleCall(network, pathPing, func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, nil })
	return &Set{name: name, state: store, network: network, jobs: jobs, logger: logger, started: make(chan struct{})}
}

// Start connects the set to the consensus node. Call it once.
func (s *Set) Start(node state.Log) {
	s.node.Store(&node)
	close(s.started)
}

// IsStarted reports whether Start was called.
func (s *Set) IsStarted() bool { return s.node.Load() != nil }

// FindMember returns the zero value if members has none called name.
func FindMember(members []consensus.MemberStatus, name string) consensus.MemberStatus {
	if index := slices.IndexFunc(members, func(member consensus.MemberStatus) bool { return member.Name == name }); index >= 0 {
		return members[index]
	}
	return consensus.MemberStatus{}
}

// SelectVoters returns the cluster whose voters are the members with that role that isCounted accepts.
func (c Cluster) SelectVoters(isCounted func(consensus.MemberStatus) bool) Cluster {
	c.Voters = map[string]bool{}
	for _, member := range c.Members {
		if member.Role == consensus.RoleVoter && isCounted(member) {
			c.Voters[member.Name] = true
		}
	}
	return c
}

// PassReadBarrier returns once local state has every command that was committed before the call.
func (s *Set) PassReadBarrier(ctx context.Context) error {
	database, err := s.WaitForDatabase(ctx)
	if err != nil {
		return err
	}
	return database.ReadBarrier(ctx)
}

const (
	// QueryTimeout bounds a call that moves no object.
	QueryTimeout = 20 * time.Second
	// StragglerTimeout is how long a search waits for the replicas whose answers it can do without.
	StragglerTimeout = time.Second
	// A transfer has no deadline, because its size has no useful bound. It ends
	// when the peer does not answer a ping within pingTimeout.
	pingInterval = time.Second
	pingTimeout  = 10 * time.Second
	// quorumPollInterval is how often a wait for a majority checks that there is one.
	quorumPollInterval = 100 * time.Millisecond
)

// ErrQuorumLost is the ErrUnavailable of a replica that is cut off.
var ErrQuorumLost = fmt.Errorf("%w: %w", ErrUnavailable, consensus.ErrNoQuorum)

// NewUnavailableError returns an ErrUnavailable whose text is safe to show to a
// client. The cause, which may name paths and addresses, goes to the log.
func (s *Set) NewUnavailableError(ctx context.Context, cause error, format string, arguments ...any) error {
	if errors.Is(context.Cause(ctx), ErrQuorumLost) {
		return ErrQuorumLost
	}
	detail := fmt.Sprintf(format, arguments...)
	if cause != nil && ctx.Err() == nil {
		s.logger.Warn("object replication failed", "detail", detail, "error", cause)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, detail)
}

// Cluster is the membership at one moment.
type Cluster struct {
	consensus.Status
	// peers are the members other than this replica.
	Peers []peer.Address
	// voters are the members whose copies count toward a majority. A learner
	// counts while it is reachable, and an added one only after its initial copy,
	// so that a member that has not started or cannot catch up does not raise the majority.
	Voters map[string]bool
}

// GetStatus returns the zero value before Start.
func (s *Set) GetStatus() consensus.Status {
	if node := s.node.Load(); node != nil {
		return (*node).GetStatus()
	}
	return consensus.Status{}
}

// GetCluster returns the current membership.
func (s *Set) GetCluster() Cluster {
	current := Cluster{Status: s.GetStatus(), Voters: map[string]bool{}}
	for _, member := range current.Members {
		if member.Name != s.name {
			current.Peers = append(current.Peers, peer.Address{Name: member.Name, HostPort: member.Address})
		}
		if member.Role == consensus.RoleVoter && (!member.IsLearner || member.IsReachable && !member.LacksInitialCopy) {
			current.Voters[member.Name] = true
		}
	}
	return current
}

// GetMajoritySize returns the number of voters that make a majority.
func (c Cluster) GetMajoritySize() int { return len(c.Voters)/2 + 1 }

// IsCache reports whether the member called name is a cache replica.
func (c Cluster) IsCache(name string) bool {
	return FindMember(c.Members, name).Role == consensus.RoleCache
}

// CountVoters returns 1 if the replica called name is a voter, and otherwise 0.
func (c Cluster) CountVoters(name string) int {
	if c.Voters[name] {
		return 1
	}
	return 0
}

// ListVotingPeers returns the voters other than this replica.
func (c Cluster) ListVotingPeers() []peer.Address {
	var addresses []peer.Address
	for _, address := range c.Peers {
		if c.Voters[address.Name] {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Reply is one replica's answer in a broadcast.
type Reply[Output any] struct {
	Address peer.Address
	Output  Output
	Err     error
}

// Broadcast runs ask for all addresses at once. The channel has room for every
// reply, so the caller may stop reading, and is closed after the last one.
func Broadcast[Output any](s *Set, addresses []peer.Address, ask func(peer.Address) (Output, error)) <-chan Reply[Output] {
	replies := make(chan Reply[Output], len(addresses))
	s.jobs.Spawn(func() {
		var calls sync.WaitGroup
		for _, address := range addresses {
			calls.Go(func() {
				var output Output
				err := panics.Catch(func() (err error) {
					output, err = ask(address)
					return err
				})
				replies <- Reply[Output]{address, output, err}
			})
		}
		calls.Wait()
		close(replies)
	})
	return replies
}

// Call sends input to path at address, and returns the decoded reply.
func Call[Output any](ctx context.Context, s *Set, address peer.Address, path string, input any) (output Output, err error) {
	err = s.network.Call(ctx, address, path, input, &output)
	return output, err
}

// CancelOnQuorumLoss returns a context that ends when this replica is cut off.
func (s *Set) CancelOnQuorumLoss(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.jobs.CancelOnFailure(ctx, quorumPollInterval, func(context.Context) error {
		if !s.GetStatus().HasQuorum {
			return ErrQuorumLost
		}
		return nil
	})
}

// CancelOnPingFailure returns a context that ends when the peer at address does not answer a ping.
func (s *Set) CancelOnPingFailure(ctx context.Context, address peer.Address) (context.Context, context.CancelFunc) {
	return s.jobs.CancelOnFailure(ctx, pingInterval, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		return s.network.Call(ctx, address, pathPing, struct{}{}, nil)
	})
}

// SendPeerRequest sends a bulk request. It and the body of its response fail if the peer stops answering pings.
func (s *Set) SendPeerRequest(address peer.Address, request *http.Request) (*http.Response, error) {
	ctx, cancel := s.CancelOnPingFailure(request.Context(), address)
	response, err := s.network.DoRequest(address, request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = &TransferBody{ReadCloser: response.Body, Header: response.Header, cancel: cancel}
	return response, nil
}

// Transfer is SendPeerRequest that returns the body of a successful response.
func (s *Set) Transfer(address peer.Address, request *http.Request) (*TransferBody, error) {
	response, err := s.SendPeerRequest(address, request)
	if err == nil {
		if err = peer.CheckResponse(response); err == nil {
			return response.Body.(*TransferBody), nil
		}
		_ = response.Body.Close()
	}
	return nil, fmt.Errorf("replica %s: %w", address.Name, err)
}

// TransferBody is the body and header of a successful response.
type TransferBody struct {
	io.ReadCloser
	Header http.Header
	cancel context.CancelFunc
}

// Close also stops the pings.
func (b *TransferBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// ErrUnavailable reports that too few replicas or stores answered. Nothing was
// refused, and the request can be repeated.
var ErrUnavailable = errors.New("too few replicas are available")

// WaitForDatabase waits for Start.
func (s *Set) WaitForDatabase(ctx context.Context) (*state.Database, error) {
	select {
	case <-s.started:
		return state.NewDatabase(s.state, *s.node.Load()), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
