package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/storage"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/probe"
	"causal.example/causal/internal/timing"
)

const (
	// retryDelay separates attempts to send a snapshot or to catch up.
	retryDelay = 500 * time.Millisecond
	// statusInterval is shorter than core.TickInterval, so that an idle replica publishes at every tick.
	statusInterval = core.TickInterval / 2
)

// session runs one Core, that is one member id, from its start until it halts. Only the event loop
// uses its fields.
type session struct {
	node    *Node
	core    *core.Core
	storage *storage.Storage
	// ctx ends when the core halts.
	ctx              context.Context
	cancel           context.CancelFunc
	runningTaskCount int
	// newTasks were started in this turn, and have no goroutine yet.
	newTasks []task
	// clockTime is the time of the core's last AdvanceClock, and publishedAt that of the last publishStatus.
	clockTime, publishedAt time.Time
	// staged is the snapshot that the core has accepted but not yet asked to install.
	staged StagedSnapshot
	// transfers holds the running outgoing snapshot transfers, by the recipient's member id.
	transfers map[uint64]*snapshotTransfer
}

func (n *Node) getSeeds() []core.Destination {
	var seeds []core.Destination
	for _, seed := range n.config.Seeds {
		if seed.Name != n.config.Name {
			seeds = append(seeds, core.Destination{Name: seed.Name, Address: seed.HostPort})
		}
	}
	return seeds
}

func (n *Node) openSession() (*session, error) {
	store, recovered, err := storage.Open(n.config.getLogOptions(), n.config.StateMachine)
	switch {
	case err == nil:
		return n.newSession(store, recovered, nil)
	case !errors.Is(err, storage.ErrUnusable):
		return nil, err
	case len(n.getSeeds()) == 0:
		return nil, fmt.Errorf("%w, and no peer to join is configured; "+
			"initialize the cluster, restore a backup, or run \"causald recover\"", err)
	case errors.Is(err, storage.ErrStateLost):
		n.config.Logger.Warn("the state is missing or older than the log; keeping the log and fetching the state of a peer")
		if store, recovered, err = storage.OpenWithoutState(n.config.getLogOptions(), n.config.StateMachine); err != nil {
			return nil, err
		}
		return n.newSession(store, recovered, nil)
	default:
		return n.openEmptySession(err, nil)
	}
}

// openEmptySession erases the log and starts under a new member id.
func (n *Node) openEmptySession(reason error, knownTable *wire.MemberTable) (*session, error) {
	n.config.Logger.Warn("joining the cluster as a learner", "reason", reason)
	store, err := storage.OpenEmpty(n.config.getLogOptions(), n.config.StateMachine)
	if err != nil {
		return nil, err
	}
	return n.newSession(store, core.Recovered{}, knownTable)
}

func (n *Node) newSession(store *storage.Storage, recovered core.Recovered, knownTable *wire.MemberTable) (*session, error) {
	if err := store.AttachWitness(n.config.WitnessPath, recovered); err != nil {
		return nil, errors.Join(fmt.Errorf("open the witness of the log: %w", err), store.Close())
	}
	replica, err := core.New(core.Config{
		Name:             n.config.Name,
		Recovered:        recovered,
		Seeds:            n.getSeeds(),
		KnownTable:       knownTable,
		RetainedLogBytes: n.config.RetainedLogBytes,
		ArchiveBytes:     n.config.ArchiveBytes,
		Random:           newRandom(),
		Logger:           n.config.Logger,
	})
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	s := &session{node: n, core: replica, storage: store, transfers: map[uint64]*snapshotTransfer{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.clockTime = time.Now()
	s.publishStatus()
	if recovered.IsStateLost {
		s.startStateFetch()
	}
	return s, nil
}

// runSessions ends after Stop or a disk failure.
func (n *Node) runSessions(s *session) {
	for {
		n.runSession(s)
		err := s.storage.Close()
		if err == nil && !n.isStopRequested && s.hasSuccessor() {
			if s, err = n.openNextSession(s); err == nil {
				continue
			}
			n.config.Logger.Error("cannot rejoin the cluster", "error", err)
			n.published.Store(&publishedState{status: Status{Name: n.config.Name, Err: err}, refusal: fmt.Errorf("%w: %w", ErrNoQuorum, err)})
		} else if s.staged != nil {
			n.discardSnapshot(s.staged)
		}
		close(n.loopDone)
		n.closeErr = errors.Join(err, n.transport.Close())
		close(n.stopped)
		return
	}
}

// hasSuccessor reports whether another session follows this one, which has ended.
func (s *session) hasSuccessor() bool {
	reason := s.core.GetHaltReason()
	return errors.Is(reason, core.ErrMustRejoin) || errors.Is(reason, errStateFetched)
}

func (n *Node) openNextSession(ended *session) (*session, error) {
	reason := ended.core.GetHaltReason()
	if errors.Is(reason, errStateFetched) {
		return n.installState(ended.staged)
	}
	if ended.staged != nil {
		n.discardSnapshot(ended.staged)
	}
	return n.openEmptySession(reason, ended.core.GetKnownTable())
}

func (s *session) advanceClock() {
	now := time.Now()
	elapsed := now.Sub(s.clockTime)
	s.core.AdvanceClock(elapsed)
	// One sample per tick keeps the turns of a busy replica from outweighing its delays.
	if observe := s.node.config.ObserveLoopDelay; observe != nil && !now.Truncate(core.TickInterval).Equal(s.clockTime.Truncate(core.TickInterval)) {
		observe(max(elapsed-core.TickInterval, 0))
	}
	s.clockTime = now
}

// hasEnded reports whether the core has halted and its tasks have finished.
func (s *session) hasEnded() bool { return s.core.GetHaltReason() != nil && s.runningTaskCount == 0 }

func (s *session) publishStatus() {
	status := s.core.GetStatus()
	s.publishedAt = s.clockTime
	for index, member := range status.Members {
		// The first session publishes once before the transport starts.
		destination := core.Destination{Name: member.Name, Address: member.Address}
		if s.node.transport != nil && s.node.transport.IsStalled(destination) {
			status.Members[index].IsReachable = false
		}
	}
	s.node.published.Store(&publishedState{status: status, refusal: s.core.CheckAdmission()})
}

func (s *session) performOutput(output core.Output) {
	if output.Write != nil {
		s.startWrite(output.Write)
	}
	if output.Apply != nil {
		s.startApply(output.Apply)
	}
	for _, message := range output.Messages {
		s.node.transport.Send(message)
	}
	if output.Read != nil {
		s.startRead(output.Read)
	}
	if output.ShouldFlush {
		s.startFlush()
	}
	if output.ShouldCatchUp {
		s.startCatchUp()
	}
	// A caller that reads the status after its reply sees the effect of its request.
	isHalted := s.core.GetHaltReason() != nil
	if len(output.Replies) > 0 || isHalted || s.clockTime.Sub(s.publishedAt) >= statusInterval {
		s.publishStatus()
		s.cancelObsoleteTransfers()
	}
	if isHalted {
		s.cancel()
	}
	for _, reply := range output.Replies {
		reply.Callback(reply.Result, reply.Err)
	}
}

// startTask runs work outside the event loop and then, as an event, finish. If work fails, the
// replica halts instead.
func (s *session) startTask(work func() error, finish func()) {
	s.runningTaskCount++
	s.newTasks = append(s.newTasks, func() event {
		err := work()
		return func(*session) {
			s.runningTaskCount--
			if err == nil {
				finish()
			} else if s.core.GetHaltReason() == nil {
				s.node.config.Logger.Error("storage failed; this replica takes no writes until its full disk has room, or until it is restarted", "error", err)
				s.core.Halt(fmt.Errorf("storage failed: %w", err))
			}
		}
	})
}

func recordEntries(kind probe.Kind, entries []*raftpb.Entry) {
	if len(entries) > 0 {
		probe.Add(kind, entries[len(entries)-1].GetIndex(), 0)
	}
}

func (s *session) startWrite(record *wire.LogRecord) {
	var staged StagedSnapshot
	if record.IsSnapshot {
		staged, s.staged = s.staged, nil
	}
	s.startTask(func() error {
		if staged != nil {
			defer s.node.stagingSlot.Release(1)
		}
		if observe := s.node.config.ObserveSync; observe != nil && !record.IsSnapshot {
			defer func(start time.Time) { observe(time.Since(start)) }(time.Now())
		}
		recordEntries(probe.WriteStarted, record.Entries)
		defer recordEntries(probe.WriteFinished, record.Entries)
		return s.storage.Write(record, staged)
	}, s.core.FinishWrite)
}

func (s *session) startApply(task *core.ApplyTask) {
	var batches []core.AppliedBatch
	var snapshot Snapshot
	s.startTask(func() (err error) {
		recordEntries(probe.ApplyStarted, task.Entries)
		batches, snapshot, err = s.storage.Apply(task)
		recordEntries(probe.ApplyFinished, task.Entries)
		return err
	}, func() {
		s.core.FinishApply(batches)
		if snapshot != nil {
			s.startSnapshotTransfer(task.SnapshotRecipient, snapshot)
		}
	})
}

func (s *session) startRead(task *core.ReadTask) {
	var entries []*raftpb.Entry
	s.startTask(func() (err error) {
		// Archived entries are in the flushed state, so a snapshot can replace those that cannot be read.
		if entries, err = s.storage.Read(task); err != nil {
			s.node.config.Logger.Error("cannot read archived log entries; check the disk", "error", err)
		}
		return nil
	}, func() { s.core.FinishRead(entries) })
}

func (s *session) startFlush() {
	var index uint64
	s.startTask(func() (err error) {
		index, err = s.node.config.StateMachine.Flush()
		return err
	}, func() { s.core.FinishFlush(index) })
}

func (s *session) startCatchUp() {
	config := s.node.config
	s.startTask(func() error {
		for config.CatchUp != nil {
			err := config.CatchUp(s.ctx)
			if err == nil || s.ctx.Err() != nil {
				return err
			}
			config.Logger.Warn("catching up failed; retrying", "error", err)
			timing.Sleep(s.ctx, retryDelay)
		}
		return nil
	}, s.core.FinishCatchUp)
}
