package core

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// TickInterval is the longest time that should pass between calls of AdvanceClock and Drain.
	TickInterval = 10 * time.Millisecond
	// maxClockStep keeps a process that was paused or starved from concluding that its peers were silent.
	maxClockStep = 100 * time.Millisecond
	// maxBatchBytes limits a batch, an entry and a Raft message, unless it holds a single larger item.
	maxBatchBytes = 1 << 20
	// The limits of unacknowledged entries per follower cover a long round trip at peak load.
	maxInflightMessages = 16384
	maxInflightBytes    = 64 << 20
	maxApplyBytes       = 8 << 20
	// distantPast is a time for events that have not happened.
	distantPast = -time.Hour
)

// ErrMustRejoin is the halt reason of a replica whose member id must not be used again. The caller
// erases the log and starts a new Core.
var ErrMustRejoin = errors.New("the replica must rejoin under a new member id")

// Recovered is what a replica found on its disk. The zero value is an empty disk.
type Recovered struct {
	State   *wire.ReplicaState
	Base    *wire.LogBase
	Entries []*raftpb.Entry
	// AppliedIndex is the state machine's index. It lies between Base and the last entry.
	AppliedIndex uint64
	// IsStateLost is true if the state cannot be used with this log. AppliedIndex is then that of Base.
	IsStateLost bool
	// ArchivedCount entries up to Base, of about ArchivedBytes, are on disk too.
	ArchivedCount uint64
	ArchivedBytes int
}

// IsReader reports whether the log is a read replica's. A member id never changes its role.
func (r Recovered) IsReader() bool {
	return findMemberByID(r.Base.GetTable(), r.State.GetMemberId()).GetIsReader()
}

// Config holds the parameters of New.
type Config struct {
	Name      string
	Recovered Recovered
	// Seeds are contacted until a member table is known, and by a sole voter to check its disk.
	Seeds []Destination
	// KnownTable is the result of GetKnownTable of a Core that halted with ErrMustRejoin, or nil.
	KnownTable *wire.MemberTable
	// RetainedLogBytes is how much of the log compaction keeps in memory, 32 MiB by default.
	RetainedLogBytes int
	// ArchiveBytes is how far behind a member may be for its entries to stay on disk, 2 GiB by default.
	ArchiveBytes int
	Random       *rand.Rand
	Logger       *slog.Logger
}

// Core is one replica. It is not safe for concurrent use.
type Core struct {
	name string
	id   uint64
	// incarnation identifies this Core among all that ever run.
	incarnation uint64
	random      *rand.Rand
	logger      *slog.Logger
	raft        *raft.RawNode
	seeds       []Destination

	// now is the time since New.
	now        time.Duration
	nextTickAt time.Duration
	output     Output
	haltReason error
	// waitReason is Status.WaitReason.
	waitReason string
	// waitReasonLoggedAt is when waitReason was last logged.
	waitReasonLoggedAt time.Duration

	// term and leaderID mirror raft. leaderID is 0 if no leader is known.
	term     uint64
	leaderID uint64
	// leaderDurableIndex is the highest index that the current leader has announced as durable, or is about to.
	leaderDurableIndex uint64
	// table is the member table as of the applied index, which Raft uses. knownTable is the newest
	// committed table that any peer has reported, which decides addresses and valid ids. Both are
	// immutable, and nil on an empty disk.
	table      *wire.MemberTable
	knownTable *wire.MemberTable

	log        *memoryLog
	writer     writerState
	applier    applierState
	compaction compactionState
	peers      []*peerState
	disk       diskState
	election   electionState
	placement  placementState
	quorum     quorumState
	lag        lagState
	health     healthState
	proposer   proposerState
	pacing     pacingState
	inbox      inboxState
	// bulkBatches are those that the leader of this term has sent ahead of their entries.
	bulkBatches bulkCache
	barrier     barrierState
	membership  membershipState
}

// New returns a replica that starts from config.Recovered.
func New(config Config) (*Core, error) {
	c := &Core{name: config.Name, seeds: config.Seeds, random: config.Random, logger: config.Logger}
	c.incarnation = generateID(c.random)
	state := config.Recovered.State
	if config.Recovered.Base == nil {
		state = &wire.ReplicaState{MemberId: generateID(c.random)}
	}
	c.id, c.term = state.MemberId, state.Term
	if err := c.restoreLog(config.Recovered, state); err != nil {
		return nil, err
	}
	c.applier.isStateLost = config.Recovered.IsStateLost
	c.compaction = newCompactionState(config)
	c.disk = newDiskState(state, c.isJoining())
	if c.disk.isCopy {
		c.logger.Warn("the machine has rebooted, or the log files are copies or were modified; waiting for the other voters to check them",
			"has_lost_writes", c.disk.hasLostWrites)
	}
	c.quorum = quorumState{confirmedAt: distantPast, electionSeenAt: distantPast, startupEndsAt: startupTimeout}
	c.lag = lagState{isLagging: true}

	var err error
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        c.id,
		HeartbeatTick:             1,
		ElectionTick:              int(checkQuorumInterval / heartbeatInterval),
		Storage:                   c.log,
		Applied:                   c.log.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxBatchBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{c.logger},
	})
	if err != nil {
		return nil, err
	}
	c.learnTable(c.table)
	c.learnTable(config.KnownTable)
	if c.knownTable == nil {
		c.addSeedPeers()
	}
	if state.IsReplaced {
		c.haltAsReplaced()
	}
	return c, nil
}

// generateID returns a random id that is neither 0 nor one of those that Raft reserves.
func generateID(random *rand.Rand) uint64 {
	return 1 + random.Uint64N(1<<63)
}

// AdvanceClock moves the clock forward by elapsed, but at most by maxClockStep.
func (c *Core) AdvanceClock(elapsed time.Duration) {
	step := min(elapsed, maxClockStep)
	c.now += step
	c.measureDelays(elapsed, step)
	c.election.ownSilence.recordGap(c.now, elapsed)
	if elapsed > maxClockStep {
		c.placement.pausedUntil = c.now + placementDelay
	}
}

// Drain processes the inputs since the last call and returns the work that follows from them.
func (c *Core) Drain() Output {
	if c.haltReason == nil && c.now >= c.nextTickAt {
		c.nextTickAt = c.now + TickInterval/2
		c.runTimers()
	}
	if c.haltReason == nil {
		// A ping may complete the handshake that the other messages need.
		c.sendPings()
		c.sendPacedMessages()
	}
	if c.haltReason == nil {
		c.startApply()
		c.startRead()
		c.sendPings()
	}
	output := c.output
	c.output = Output{}
	return output
}

func (c *Core) runTimers() {
	c.checkDisk()
	if c.haltReason != nil {
		return
	}
	c.pacing.updateLoadInterval(c.now)
	c.runElectionTimers()
	c.updateHealth()
	c.placeLeader()
	c.updateQuorum()
	c.updateWaitReason()
	c.runBulkTimers()
	c.resendProposals()
	c.resendBarrierRound()
	c.advanceMembership()
	c.startCompaction()
}

// Receive processes an envelope from the replica whose authenticated name is senderName.
func (c *Core) Receive(senderName string, envelope *wire.Envelope) {
	if c.haltReason != nil || senderName == c.name {
		return
	}
	if ping := envelope.GetPing(); ping != nil {
		c.receivePing(senderName, ping)
		return
	}
	if successor := envelope.GetSuccessor(); successor != nil {
		c.receiveSuccessor(senderName, successor)
		return
	}
	sender := c.admitEnvelope(senderName, envelope)
	if sender == nil {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.Envelope_Raft:
		if body.Raft.GetType() != raftpb.MsgSnap {
			c.receiveRaftMessage(sender.memberID, body.Raft)
		}
	case *wire.Envelope_Forward:
		if c.mayAcceptBatches(sender) {
			c.acceptForward(sender.incarnation, body.Forward, false)
		}
	case *wire.Envelope_BulkBatch:
		c.receiveBulkBatch(sender, body.BulkBatch)
	case *wire.Envelope_BulkReceipt:
		c.receiveBulkReceipt(sender, body.BulkReceipt)
	case *wire.Envelope_DurableIndex:
		c.receiveDurableIndex(sender.memberID, body.DurableIndex.GetTerm(), body.DurableIndex.GetIndex())
	case *wire.Envelope_Append:
		c.receiveAppend(sender.memberID, body.Append)
	case *wire.Envelope_Acknowledgement:
		c.receiveAcknowledgement(sender.memberID, body.Acknowledgement)
	case *wire.Envelope_BarrierRequest:
		sender.requestedRound = max(sender.requestedRound, body.BarrierRequest.GetRound())
	case *wire.Envelope_BarrierReply:
		c.receiveBarrierReply(sender.memberID, body.BarrierReply)
	case *wire.Envelope_MemberChange:
		c.acceptMemberChange(body.MemberChange)
	}
}

// Halt stops the replica for reason and fails every pending and later request. The first reason
// stands. A halted replica sends nothing, so its peers treat it as crashed.
func (c *Core) Halt(reason error) {
	if c.haltReason != nil {
		return
	}
	c.haltReason = reason
	c.failRequests()
}

// GetHaltReason returns the argument of Halt, or nil while the replica runs.
func (c *Core) GetHaltReason() error { return c.haltReason }

// GetKnownTable returns the newest member table that the replica knows, or nil.
func (c *Core) GetKnownTable() *wire.MemberTable { return c.knownTable }

func (c *Core) isLeader() bool { return c.leaderID == c.id }

// isJoining reports whether the replica has yet to install its first snapshot.
func (c *Core) isJoining() bool { return c.table == nil }

// getRefusal returns the error of a request that was certainly not applied.
func (c *Core) getRefusal() error {
	switch {
	case c.haltReason != nil:
		return fmt.Errorf("%w: %w", ErrNoQuorum, c.haltReason)
	case c.isDiverged():
		return fmt.Errorf("%w: %w", ErrNoQuorum, ErrDiverged)
	case c.knownTable.GetIsContested():
		return fmt.Errorf("%w: %w", ErrNoQuorum, ErrContested)
	case c.applier.isStateLost:
		return errStateLost
	case c.waitReason != "":
		return fmt.Errorf("%w: %s", ErrNoQuorum, c.waitReason)
	case c.quorum.isAvailable && c.lag.isLagging:
		return errLagging
	default:
		return ErrNoQuorum
	}
}

// CheckAdmission returns the error with which Propose and ReadBarrier fail at once, or nil.
func (c *Core) CheckAdmission() error {
	if c.mayWaitForQuorum() {
		return nil
	}
	return c.getRefusal()
}

func (c *Core) failRequests() {
	c.failProposals()
	c.failBarriers()
	c.failMemberChanges()
}
