package core

import (
	"errors"
	"fmt"
	"time"
)

var (
	// ErrNoQuorum reports that the replica cannot reach a majority of the voters, or is far behind
	// them. A command that fails with it was not applied and never will be.
	ErrNoQuorum = errors.New("this replica cannot reach a majority of the voters")
	// ErrOutcomeUnknown reports that a command may have been applied, or may be applied later.
	ErrOutcomeUnknown = errors.New("the outcome of the command is unknown")
	// ErrInvalidMembership reports a member list or a membership change that is refused.
	ErrInvalidMembership = errors.New("invalid membership")
	// ErrRemoved is the Status.Err of a replica whose name is not in the member table.
	ErrRemoved = errors.New("this replica is not a member of the cluster")

	errLagging = fmt.Errorf("%w: it is connected but has not caught up with their log", ErrNoQuorum)
)

// Role is the configured function of a member.
type Role string

const (
	// RoleVoter votes and counts toward the majority once it has caught up.
	RoleVoter Role = "voter"
	// RoleReader is a read replica: it takes any request but never votes.
	RoleReader Role = "reader"
	// RoleCache is a read replica that may discard its data outside the state machine at any time.
	RoleCache Role = "cache"
)

// Member is a replica as an administrator configures it.
type Member struct {
	Name string
	// Address is the host:port of the replica's peer listener.
	Address string
	Role    Role
}

// MemberStatus is one replica's view of a member.
type MemberStatus struct {
	Member
	// IsLearner is true until the member has joined and caught up. A learner does not vote.
	IsLearner bool
	// IsNew is true from the member's addition until it has first caught up. Any other learner may have had data before.
	IsNew bool
	// LacksInitialCopy is true for an added voter until its first CatchUp has succeeded. Data outside the state machine
	// need not count it toward a majority until then, because CatchUp runs again before its promotion.
	LacksInitialCopy bool
	// IsReachable is true if messages recently passed in both directions, and for the replica itself.
	IsReachable bool
	// IsDegraded is true while the member is reachable and has a Status.Degradation.
	IsDegraded bool
	// ContactID changes when the member restarts or rejoins, and when it is reachable again after it was not.
	ContactID uint64
	// Lag is the number of committed entries that the member had not applied at its last report.
	Lag uint64
	// RoundTrip is the measured round-trip time to the member, or 0 if there is no measurement.
	RoundTrip time.Duration
}

// Status is an immutable description of a replica.
type Status struct {
	Name string
	// ClusterID is random for each bootstrap, restore or recovery. It is 0 while Members is empty.
	ClusterID uint64
	// ReplacedClusterIDs are the clusters that this one was recovered from.
	ReplacedClusterIDs []uint64
	// RemovedNames were ever removed, and may be members again. The caller must not change them.
	RemovedNames []string
	// IsRecoveryPending is true in a successor before its first command, which should therefore be a client's.
	IsRecoveryPending bool
	// Leader is the name of the leader, or "" if none is known.
	Leader string
	// HasQuorum is true while a majority is reachable, including during an ordinary election, and
	// the replica is close enough behind the leader to answer requests.
	HasQuorum bool
	// IsLagging is true while a majority is reachable, and the replica is too far behind the leader for HasQuorum.
	IsLagging bool
	// IsCaughtUp is false while the replica must not answer clients: its disk has not been checked
	// against its peers yet, it is a learner, it has lost its state, or it has diverged. It stays true while
	// the replica is cut off or lags.
	IsCaughtUp bool
	// IsStateLost is true while the replica has its log but no state.
	IsStateLost bool
	// IsStalled is true while the replica refuses requests because its own apply or log write hangs.
	IsStalled bool
	// Degradation is set while the replica is much slower than a majority of the voters.
	Degradation Degradation
	// IsDiskUnconfirmed is true while the replica's log may be old, and waits for the other voters or for an admin.
	IsDiskUnconfirmed bool
	AppliedIndex      uint64
	Term              uint64
	// LastIndex and LastTerm identify the last entry of the log. They are 0 if it is empty.
	LastIndex, LastTerm uint64
	// WaitReason is set while a copied or lost disk keeps the cluster from having a leader. It says what an
	// administrator can do.
	WaitReason string
	// Members is sorted by name. It is empty until a replica with an empty disk has reached a peer.
	Members []MemberStatus
	// Err is the reason why the replica takes no writes: a disk failure, ErrRemoved, ErrDiverged, ErrReplaced or ErrContested.
	Err error
}

func (c *Core) isCaughtUp() bool {
	return c.disk.isChecked && !c.writer.durableState.GetIsCopy() && c.membership.isPromoted &&
		c.log.applied.index >= c.log.recoveredCommit.index && !c.isStarting() && !c.applier.isStateLost &&
		!errors.Is(c.haltReason, ErrMustRejoin) && !c.isDiverged() && !c.disk.isReplaced && !c.knownTable.GetIsContested()
}

// GetStatus describes the replica.
func (c *Core) GetStatus() Status {
	status := Status{
		Name:         c.name,
		ClusterID:    c.knownTable.GetClusterId(),
		HasQuorum:    c.hasQuorum(),
		IsLagging:    c.quorum.isAvailable && c.lag.isLagging,
		IsCaughtUp:   c.isCaughtUp(),
		IsStateLost:  c.applier.isStateLost,
		IsStalled:    c.lag.isLagging && c.getTaskDuration() > lagTimeout,
		AppliedIndex: c.log.applied.index,
		Term:         c.term,
		LastIndex:    c.log.last.index,
		LastTerm:     c.log.last.term,
		WaitReason:   c.waitReason,
		Members:      make([]MemberStatus, len(c.knownTable.GetMembers())),
		Err:          c.haltReason,
	}
	status.IsDiskUnconfirmed = c.disk.isUncheckedCopy()
	status.RemovedNames = c.knownTable.GetRemovedNames()
	status.IsRecoveryPending = isRecoveryPending(c.knownTable)
	for _, replaced := range c.knownTable.GetReplacedClusters() {
		status.ReplacedClusterIDs = append(status.ReplacedClusterIDs, replaced.ClusterId)
	}
	if c.haltReason == nil {
		status.Leader, status.Degradation = c.getMemberName(c.leaderID), c.health.degradation
		switch {
		case c.knownTable != nil && findMemberByName(c.knownTable, c.name) == nil:
			status.Err = ErrRemoved
		case c.isDiverged():
			status.Err = ErrDiverged
		case c.knownTable.GetIsContested():
			status.Err = ErrContested
		}
	}
	for i, record := range c.knownTable.GetMembers() {
		member := MemberStatus{Member: describeMember(record), IsLearner: !record.IsActive, IsReachable: true, ContactID: c.incarnation}
		member.IsDegraded = status.Degradation.Cause != ""
		appliedIndex, hasInitialCopy := c.log.applied.index, c.membership.hasInitialCopy
		if peer := c.getPeer(record.Name); peer != nil {
			member.IsReachable = c.haltReason == nil && c.isReachable(peer, quorumTimeout)
			member.IsDegraded = member.IsReachable && peer.ping.GetIsDegraded()
			member.RoundTrip, appliedIndex = peer.roundTrip, peer.ping.GetAppliedIndex()
			member.ContactID = peer.incarnation + uint64(peer.reconnectedAt)
			hasInitialCopy = peer.ping.GetHasInitialCopy()
		}
		member.IsNew = record.IsNew
		member.LacksInitialCopy = isNewVoter(record) && !hasInitialCopy
		member.Lag = c.writer.commit - min(appliedIndex, c.writer.commit)
		status.Members[i] = member
	}
	return status
}
