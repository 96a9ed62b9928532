package objectsync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
)

// Paths on the peer port. v1 is the version of the protocol.
const (
	pathPing         = "/objects/v1/ping"
	pathFindGit      = "/objects/v1/git/find"
	pathPack         = "/objects/v1/git/pack"
	pathReplicateGit = "/objects/v1/git/replicate"
	pathFindLFS      = "/objects/v1/lfs/find"
	pathRejoin       = "/objects/v1/lfs/rejoin"
	pathFindPinned   = "/objects/v1/lfs/pinned"
	pathLFSContent   = "/objects/v1/lfs/content/"
)

const (
	// queryTimeout bounds a call that moves no object.
	queryTimeout = 20 * time.Second
	// stragglerTimeout is how long a search waits for the replicas whose answers it can do without.
	stragglerTimeout = time.Second
	// A transfer has no deadline, because its size has no useful bound. It ends
	// when the peer does not answer a ping within pingTimeout.
	pingInterval = time.Second
	pingTimeout  = 10 * time.Second
	// quorumPollInterval is how often a wait for a majority checks that there is one.
	quorumPollInterval = 100 * time.Millisecond
)

var errQuorumLost = fmt.Errorf("%w: %w", ErrUnavailable, consensus.ErrNoQuorum)

// newUnavailableError returns an ErrUnavailable whose text is safe to show to a
// client. The cause, which may name paths and addresses, goes to the log.
func (s *Service) newUnavailableError(ctx context.Context, cause error, format string, arguments ...any) error {
	if errors.Is(context.Cause(ctx), errQuorumLost) {
		return errQuorumLost
	}
	detail := fmt.Sprintf(format, arguments...)
	if cause != nil && ctx.Err() == nil {
		s.logger.Warn("object replication failed", "detail", detail, "error", cause)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, detail)
}

func (s *Service) registerHandlers() {
	network := s.config.Network
	peer.HandleCall(network, pathPing, func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, nil })
	peer.HandleCall(network, pathFindGit, s.handleFindGit)
	peer.HandleCall(network, pathReplicateGit, s.handleReplicateGit)
	peer.HandleCall(network, pathConfirmGit, s.handleConfirmGit)
	peer.HandleCall(network, pathFindLFS, s.handleFindLFS)
	peer.HandleCall(network, pathFindPinned, s.handleFindPinned)
	peer.HandleCall(network, pathRejoin, s.handleRejoin)
	peer.HandleCall(network, pathPrepareRemoval, s.handlePrepareRemoval)
	peer.HandleCall(network, pathListPacks, s.handleListPacks)
	network.Handle("GET "+pathPackFile+"{repository}/{file}", http.HandlerFunc(s.handlePackFile))
	network.Handle("GET "+pathGitObject+"{repository}/{id}", http.HandlerFunc(s.handleGitObject))
	network.Handle("POST "+pathPack, http.HandlerFunc(s.handlePack))
	network.Handle("GET "+pathLFSContent+"{repository}/{id}", http.HandlerFunc(s.handleGetLFS))
	network.Handle("PUT "+pathLFSGroup+"{repository}", http.HandlerFunc(s.handlePutGroup))
	network.Handle("PUT "+pathLFSContent+"{repository}/{id}", http.HandlerFunc(s.handlePutLFS))
}

// cluster is the membership at one moment.
type cluster struct {
	consensus.Status
	// peers are the members other than this replica.
	peers []peer.Address
	// voters are the members whose copies count toward a majority. A learner
	// counts while it is reachable, and an added one only after its initial copy,
	// so that a member that has not started or cannot catch up does not raise the majority.
	voters map[string]bool
}

func (s *Service) getStatus() consensus.Status {
	if node := s.node.Load(); node != nil {
		return (*node).GetStatus()
	}
	return consensus.Status{}
}

func (s *Service) getCluster() cluster {
	current := cluster{Status: s.getStatus(), voters: map[string]bool{}}
	for _, member := range current.Members {
		if member.Name != s.config.Name {
			current.peers = append(current.peers, peer.Address{Name: member.Name, HostPort: member.Address})
		}
		if member.Role == consensus.RoleVoter && (!member.IsLearner || member.IsReachable && !member.LacksInitialCopy) {
			current.voters[member.Name] = true
		}
	}
	return current
}

func (c cluster) getMajoritySize() int { return len(c.voters)/2 + 1 }

// countVoters returns 1 if the replica called name is a voter, and otherwise 0.
func (c cluster) countVoters(name string) int {
	if c.voters[name] {
		return 1
	}
	return 0
}

func (c cluster) listVotingPeers() []peer.Address {
	var addresses []peer.Address
	for _, address := range c.peers {
		if c.voters[address.Name] {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// reply is one replica's answer in a broadcast.
type reply[Output any] struct {
	address peer.Address
	output  Output
	err     error
}

// broadcast runs ask for all addresses at once. The channel has room for every
// reply, so the caller may stop reading, and is closed after the last one.
func broadcast[Output any](s *Service, addresses []peer.Address, ask func(peer.Address) (Output, error)) <-chan reply[Output] {
	replies := make(chan reply[Output], len(addresses))
	s.spawn(func() {
		var calls sync.WaitGroup
		for _, address := range addresses {
			calls.Go(func() {
				var output Output
				err := panics.Catch(func() (err error) {
					output, err = ask(address)
					return err
				})
				replies <- reply[Output]{address, output, err}
			})
		}
		calls.Wait()
		close(replies)
	})
	return replies
}

func callPeer[Output any](ctx context.Context, s *Service, address peer.Address, path string, input any) (output Output, err error) {
	err = s.config.Network.Call(ctx, address, path, input, &output)
	return output, err
}

// cancelOnFailure returns a context that ends with the first error of check,
// which runs once per interval.
func (s *Service) cancelOnFailure(parent context.Context, interval time.Duration, check func(context.Context) error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	s.spawn(func() {
		for ctx.Err() == nil {
			select {
			case <-time.After(interval):
				if err := check(ctx); err != nil {
					cancel(err)
				}
			case <-s.ctx.Done():
				cancel(s.ctx.Err())
			case <-ctx.Done():
			}
		}
	})
	return ctx, func() { cancel(nil) }
}

// cancelOnQuorumLoss returns a context that ends when this replica is cut off.
func (s *Service) cancelOnQuorumLoss(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.cancelOnFailure(ctx, quorumPollInterval, func(context.Context) error {
		if !s.getStatus().HasQuorum {
			return errQuorumLost
		}
		return nil
	})
}

// cancelOnPingFailure returns a context that ends when the peer at address does not answer a ping.
func (s *Service) cancelOnPingFailure(ctx context.Context, address peer.Address) (context.Context, context.CancelFunc) {
	return s.cancelOnFailure(ctx, pingInterval, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		return s.config.Network.Call(ctx, address, pathPing, struct{}{}, nil)
	})
}

// SendPeerRequest sends a bulk request. It and the body of its response fail if the peer stops answering pings.
func (s *Service) SendPeerRequest(address peer.Address, request *http.Request) (*http.Response, error) {
	ctx, cancel := s.cancelOnPingFailure(request.Context(), address)
	response, err := s.config.Network.DoRequest(address, request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = &transferBody{ReadCloser: response.Body, header: response.Header, cancel: cancel}
	return response, nil
}

// transfer is SendPeerRequest that returns the body of a successful response.
func (s *Service) transfer(address peer.Address, request *http.Request) (*transferBody, error) {
	response, err := s.SendPeerRequest(address, request)
	if err == nil {
		if err = peer.CheckResponse(response); err == nil {
			return response.Body.(*transferBody), nil
		}
		_ = response.Body.Close()
	}
	return nil, fmt.Errorf("replica %s: %w", address.Name, err)
}

type transferBody struct {
	io.ReadCloser
	header http.Header
	cancel context.CancelFunc
}

func (b *transferBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// drain waits until values is closed.
func drain[T any](values <-chan T) {
	for isOpen := true; isOpen; {
		_, isOpen = <-values
	}
}
