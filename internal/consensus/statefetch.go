package consensus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/storage"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/timing"
)

// Raft sends a snapshot only to a member that lacks entries. So a replica that has its log but no state fetches the
// state from any peer, and then starts a new session under the same member id, as after a restart.

const (
	statePath        = "/consensus/v1/state/"
	stateIndexHeader = "State-Index"
	// sourceTimeout ends a fetch from a peer that has been unreachable for that long.
	sourceTimeout = 10 * time.Second
	// stateIndexTimeout is how long a fetched state waits for the log to reach its index.
	stateIndexTimeout = time.Minute
)

var errStateFetched = errors.New("the replica is installing the state that it has fetched")

func (n *Node) serveState(writer http.ResponseWriter, request *http.Request) {
	var source *storage.Storage
	n.runEvent(func(s *session) {
		status := s.core.GetStatus()
		if status.IsCaughtUp && status.Err == nil && request.PathValue("cluster") == strconv.FormatUint(status.ClusterID, 10) {
			source = s.storage
		}
	})
	if source == nil {
		http.Error(writer, "the replica has no state of that cluster", http.StatusServiceUnavailable)
		return
	}
	snapshot, err := source.OpenSnapshot()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	defer snapshot.Close()
	writer.Header().Set(stateIndexHeader, strconv.FormatUint(snapshot.GetIndex(), 10))
	if _, err := snapshot.WriteTo(writer); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// startStateFetch asks the peers in turn until one has supplied the state, or the leader has sent a snapshot.
func (s *session) startStateFetch() {
	n := s.node
	s.startTask(func() error {
		for turn := 0; s.ctx.Err() == nil && n.GetStatus().IsStateLost; turn++ {
			members := n.GetStatus().Members
			source := members[turn%len(members)]
			if source.Name != n.config.Name && source.IsReachable && !source.IsLearner {
				if err := s.fetchState(source.Member); err != nil && s.ctx.Err() == nil {
					n.config.Logger.Warn("fetching the state failed; retrying", "peer", source.Name, "error", err)
				}
			}
			timing.Sleep(s.ctx, retryDelay)
		}
		return nil
	}, func() {})
}

// fetchState stages the state of source, and ends the session once its log has reached that state's index.
func (s *session) fetchState(source Member) error {
	n := s.node
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	n.runEvent(func(*session) { n.abortStateFetch = cancel })
	go n.cancelWhenUnreachable(ctx, cancel, source.Name)
	if err := n.stagingSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	staged, index, err := n.stageState(ctx, source)
	if err != nil {
		n.stagingSlot.Release(1)
		return err
	}
	for deadline := time.Now().Add(stateIndexTimeout); ctx.Err() == nil && time.Now().Before(deadline); timing.Sleep(ctx, core.TickInterval) {
		isAccepted := false
		n.runEvent(func(*session) {
			if isAccepted = s.core.MayAdoptState(index); isAccepted {
				s.staged = staged
				s.core.Halt(errStateFetched)
			}
		})
		if isAccepted {
			return nil
		}
	}
	n.discardSnapshot(staged)
	return fmt.Errorf("the committed log does not cover index %d of the fetched state", index)
}

func (n *Node) stageState(ctx context.Context, source Member) (_ StagedSnapshot, index uint64, err error) {
	status := n.GetStatus()
	if !status.IsStateLost {
		return nil, 0, errSnapshotRefused
	}
	address := peer.Address{Name: source.Name, HostPort: source.Address}
	response, err := n.config.Network.Do(ctx, address, http.MethodGet, statePath+strconv.FormatUint(status.ClusterID, 10), nil)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	if err := peer.CheckResponse(response); err != nil {
		return nil, 0, err
	}
	if index, err = strconv.ParseUint(response.Header.Get(stateIndexHeader), 10, 64); err != nil {
		return nil, 0, err
	}
	staged, err := n.config.StateMachine.StageSnapshot(ctx, response.Body)
	return staged, index, err
}

// cancelWhenUnreachable also cancels once the state is no longer needed.
func (n *Node) cancelWhenUnreachable(ctx context.Context, cancel context.CancelFunc, name string) {
	defer cancel()
	isReachable := func(member MemberStatus) bool { return member.Name == name && member.IsReachable }
	for reachableAt := time.Now(); ctx.Err() == nil && time.Since(reachableAt) < sourceTimeout && n.GetStatus().IsStateLost; {
		if slices.ContainsFunc(n.GetStatus().Members, isReachable) {
			reachableAt = time.Now()
		}
		timing.Sleep(ctx, retryDelay)
	}
}

// installState consumes the state that an ended session has fetched, and opens the next session.
func (n *Node) installState(staged StagedSnapshot) (*session, error) {
	defer n.stagingSlot.Release(1)
	if err := staged.Install(); err != nil {
		return nil, fmt.Errorf("install the fetched state: %w", err)
	}
	n.config.Logger.Info("installed the state of a peer")
	return n.openSession()
}
