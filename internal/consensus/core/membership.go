package core

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

// catchUpPhase is the progress of a learner toward its promotion.
type catchUpPhase int

const (
	catchUpIdle catchUpPhase = iota
	// catchUpApplying waits until the learner has applied what was committed when it began.
	catchUpApplying
	catchUpCopying
	// catchUpAnnouncing waits until every reachable peer knows of a new voter's initial copy. The second copy then
	// includes all that was stored without counting this replica.
	catchUpAnnouncing
	catchUpFinished
)

// memberRequest is a pending AddMember or RemoveMember.
type memberRequest struct {
	member    *wire.MemberRecord
	isRemoval bool
	callback  Callback
	resendAt  time.Duration
	wasSent   bool
}

type membershipState struct {
	// ownAddress is this replica's address in the last known table that listed it.
	ownAddress string
	requests   []*memberRequest
	catchUp    catchUpPhase
	// catchUpIndex is the leader's applied index when catchUpApplying began.
	catchUpIndex uint64
	// hasInitialCopy is true once this process, as a new voter, has finished its first copy, at initialCopyAt.
	hasInitialCopy bool
	initialCopyAt  time.Duration
	// isPromoted is true once the replica is active and would still know that after a crash.
	isPromoted bool
	// isContested is true once a member of a replaced cluster has contested a pending recovery.
	isContested bool
}

// AddMember adds member to the table, and succeeds if an equal member is there already. The caller
// passes a read barrier first, so that the request is checked against the current table.
func (c *Core) AddMember(member Member, callback Callback) {
	record, err := buildMemberRecord(member)
	if err != nil {
		c.sendReply(callback, 0, err)
		return
	}
	c.addMemberRequest(&memberRequest{member: record, callback: callback})
}

// RemoveMember removes the member called name from the table. The caller passes a read barrier first.
func (c *Core) RemoveMember(name string, callback Callback) {
	if c.hasQuorum() && findMemberByName(c.knownTable, name) == nil {
		c.sendReply(callback, 0, fmt.Errorf("%w: there is no member named %q", ErrInvalidMembership, name))
		return
	}
	c.addMemberRequest(&memberRequest{member: &wire.MemberRecord{Name: name}, isRemoval: true, callback: callback})
}

func (c *Core) addMemberRequest(request *memberRequest) {
	if !c.hasQuorum() {
		c.sendReply(request.callback, 0, c.getRefusal())
		return
	}
	c.membership.requests = append(c.membership.requests, request)
}

func (c *Core) failMemberChanges() {
	for _, request := range c.membership.requests {
		err := c.getRefusal()
		if request.wasSent {
			err = ErrOutcomeUnknown
		}
		c.sendReply(request.callback, 0, err)
	}
	c.membership.requests = nil
}

// finishMemberRequests answers the requests that the known table satisfies.
func (c *Core) finishMemberRequests() {
	c.membership.requests = slices.DeleteFunc(c.membership.requests, func(request *memberRequest) bool {
		member := findMemberByName(c.knownTable, request.member.Name)
		isSatisfied := member == nil
		if !request.isRemoval {
			isSatisfied = member != nil && describeMember(member) == describeMember(request.member)
		}
		if isSatisfied {
			c.sendReply(request.callback, 0, nil)
		}
		return isSatisfied
	})
}

// sendMemberRequest sends the oldest request to the leader, or refuses it.
func (c *Core) sendMemberRequest() {
	request := c.membership.requests[0]
	if c.leaderID == 0 || c.now < request.resendAt {
		return
	}
	change := &wire.MemberChange{TableIndex: c.knownTable.Index, Member: request.member, IsRemoval: request.isRemoval}
	if _, err := c.changeTable(c.knownTable, change); err != nil {
		if request.wasSent {
			err = fmt.Errorf("%w: %s", ErrOutcomeUnknown, err.Error())
		}
		c.sendReply(request.callback, 0, err)
		c.membership.requests = c.membership.requests[1:]
		return
	}
	request.wasSent, request.resendAt = true, c.now+recentContactTimeout
	if c.isLeader() {
		c.acceptMemberChange(change)
	} else {
		c.sendToMember(c.leaderID, ControlStream, &wire.Envelope{Body: &wire.Envelope_MemberChange{MemberChange: change}})
	}
}

// changeTable returns a copy of table with change applied.
func (c *Core) changeTable(table *wire.MemberTable, change *wire.MemberChange) (*wire.MemberTable, error) {
	next := proto.CloneOf(table)
	if !change.IsRemoval {
		if err := addMember(next, change.Member); err != nil {
			return nil, err
		}
		findMemberByName(next, change.Member.GetName()).IsNew = true
		return next, nil
	}
	name := change.Member.GetName()
	removeMember(next, name)
	voterIDs := getVoterIDs(next)
	reachableCount := 0
	for _, memberID := range voterIDs {
		if c.now-c.getReachableAt(memberID) < quorumTimeout {
			reachableCount++
		}
	}
	if reachableCount < getMajority(len(voterIDs)) {
		return nil, fmt.Errorf("%w: without %q only %d of %d voters would be reachable", ErrInvalidMembership, name, reachableCount, len(voterIDs))
	}
	return next, nil
}

// mayProposeTable reports whether the applied table is the newest one in this leader's log.
func (c *Core) mayProposeTable() bool {
	return c.isLeader() && c.log.applied.term == c.term && !c.hasUnappliedTable() && c.table.Index == c.knownTable.Index
}

// hasUnappliedTable reports whether a membership change may be in progress.
func (c *Core) hasUnappliedTable() bool { return c.log.lastTableIndex > c.log.applied.index }

func (c *Core) acceptMemberChange(change *wire.MemberChange) {
	if !c.mayProposeTable() || change.TableIndex != c.table.Index {
		return
	}
	next, err := c.changeTable(c.table, change)
	switch {
	case err != nil:
		// The sender makes the same check, and so ends the request.
	case findMemberByID(next, c.id) == nil:
		// The sender repeats the request to the next leader.
		c.handOverLeadership("this replica is being removed")
	default:
		c.proposeTable(next)
	}
}

func (c *Core) proposeTable(table *wire.MemberTable) {
	table.IsForming = table.IsForming && !isQuorumSufficient(table, len(getVoterIDs(table)))
	data, err := proto.Marshal(table)
	if err != nil {
		c.Halt(err)
		return
	}
	// Raft only orders the entry. applyTableEntry derives the configuration changes from the table.
	if c.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: data}) == nil {
		// This updates hasUnappliedTable before anything else can be proposed.
		c.processReady()
	}
}

func (c *Core) advanceMembership() {
	c.finishMemberRequests()
	if len(c.membership.requests) > 0 {
		c.sendMemberRequest()
	}
	c.advanceCatchUp()
	if c.mayProposeTable() {
		if next := c.planTable(); next != nil {
			c.proposeTable(next)
		}
	}
}

// planTable returns the next step toward a table in which every member is active under the id of its
// current disk, or nil if there is none to take now.
func (c *Core) planTable() *wire.MemberTable {
	if c.table.IsContested {
		return nil
	}
	if next := c.planRecoveryOutcome(); next != nil {
		return next
	}
	if len(c.table.RetiredVoterIds) > 0 {
		if next := proto.CloneOf(c.table); dropRetiredVoter(next) {
			return next
		}
	}
	for i, member := range c.table.Members {
		peer := c.getPeer(member.Name)
		if !c.isReachable(peer, quorumTimeout) {
			continue
		}
		// A request that names the current table cannot be a delayed one from an abandoned id.
		if peer.ping.IsJoining && peer.memberID != member.Id && peer.ping.TableIndex == c.table.Index {
			return replaceMemberID(c.table, i, peer.memberID)
		}
		if next := c.planCopyRetirement(i, peer); next != nil {
			return next
		}
		if peer.ping.IsPromotable && peer.memberID == member.Id && !member.IsActive &&
			c.getProgress(member.Id).State == tracker.StateReplicate {
			next := proto.CloneOf(c.table)
			next.Members[i].IsActive, next.Members[i].IsNew = true, false
			return next
		}
	}
	return nil
}

// replaceMemberID returns a copy of table in which the member at memberIndex has yet to catch up, under memberID.
func replaceMemberID(table *wire.MemberTable, memberIndex int, memberID uint64) *wire.MemberTable {
	next := proto.CloneOf(table)
	next.Members[memberIndex].Id, next.Members[memberIndex].IsActive = memberID, false
	if member := table.Members[memberIndex]; isVoter(member) {
		next.RetiredVoterIds = append(next.RetiredVoterIds, member.Id)
		dropRetiredVoter(next)
	}
	return next
}

// planCopyRetirement returns a table without the id of peer, the member at memberIndex, if its log has stayed an
// unchecked copy for copyRetirementTimeout and the other voters have a majority. Otherwise it returns nil.
func (c *Core) planCopyRetirement(memberIndex int, peer *peerState) *wire.MemberTable {
	if !peer.ping.IsUncheckedCopy || peer.memberID != c.table.Members[memberIndex].Id ||
		c.now-max(peer.uncheckedSince, peer.reachableSince) < copyRetirementTimeout {
		return nil
	}
	availableCount := 1
	for _, ping := range c.getVoterPings() {
		if !ping.IsUncheckedCopy {
			availableCount++
		}
	}
	if availableCount < getMajority(len(getVoterIDs(c.table))) {
		return nil
	}
	return replaceMemberID(c.table, memberIndex, 0)
}

// dropRetiredVoter removes one retired id from table, unless that would make the quorum too small.
func dropRetiredVoter(table *wire.MemberTable) bool {
	if !isQuorumSufficient(table, len(getVoterIDs(table))-1) {
		return false
	}
	table.RetiredVoterIds = table.RetiredVoterIds[1:]
	return true
}

func (c *Core) applyTableEntry(entry *raftpb.Entry) {
	table, err := decodeTableEntry(entry)
	if err != nil {
		c.Halt(err)
		return
	}
	// An accepted snapshot has already given Raft a newer configuration.
	if c.applier.acceptedSnapshot == nil {
		for _, change := range diffTables(c.table, table) {
			c.raft.ApplyConfChange(change)
		}
	}
	c.table, c.log.tables = table, append(c.log.tables, table)
	c.scheduleStateWrite()
	c.restartBarriers()
	c.learnTable(table)
	c.observeLeader()
}

// learnTable records a committed table, which may be nil or older than the known one.
func (c *Core) learnTable(table *wire.MemberTable) {
	if table.GetIndex() > c.knownTable.GetIndex() {
		c.knownTable = table
		for _, member := range table.Members {
			if member.Name == c.name {
				c.membership.ownAddress = member.Address
			} else {
				c.getOrAddPeer(member.Name).address = member.Address
			}
		}
		maps.DeleteFunc(c.disk.marks, func(memberID uint64, _ *wire.DiskMark) bool { return findMemberByID(table, memberID) == nil })
		c.schedulePings()
		c.finishMemberRequests()
		if table.IsContested {
			c.leaveContestedCluster()
		}
	}
	c.checkOwnMembership()
}

// checkOwnMembership halts a replica whose id has left the table, after which it erases its log.
func (c *Core) checkOwnMembership() {
	if !c.isJoining() && findMemberByID(c.knownTable, c.id) == nil && !c.isVoteStillNeeded() {
		c.Halt(fmt.Errorf("%w: its member id is no longer in the member table", ErrMustRejoin))
	}
}

// isVoteStillNeeded reports whether this replica was removed and no majority of the remaining voters has
// stored that commit. A crash would return them to the old table, in which an erased log is a lost disk.
func (c *Core) isVoteStillNeeded() bool {
	member, voterIDs := findMemberByName(c.knownTable, c.name), getVoterIDs(c.knownTable)
	if member == nil {
		return getMajorityValue(voterIDs, c.getDurableCommit) < c.knownTable.Index
	}
	// After planCopyRetirement one voter suffices: the quorum keeps its size, and a copy asks every voter for its table.
	return member.Id == 0 && !slices.ContainsFunc(voterIDs, func(memberID uint64) bool { return c.getDurableCommit(memberID) >= c.knownTable.Index })
}

// getDurableCommit returns the stored commit index that another member last reported, or 0.
func (c *Core) getDurableCommit(memberID uint64) uint64 {
	if peer := c.getPeerByID(memberID); peer != nil {
		return peer.ping.GetDurableCommit()
	}
	return 0
}

// isActive reports whether the applied table lists this replica as caught up.
func (c *Core) isActive() bool {
	return findMemberByID(c.table, c.id).GetIsActive()
}

func (c *Core) advanceCatchUp() {
	state := &c.membership
	if !state.isPromoted && c.isActive() && c.writer.durableState.GetCommit() >= c.table.Index {
		state.isPromoted = true
		c.schedulePings()
	}
	if c.isJoining() || c.isActive() || !c.isFollowingMajority() {
		return
	}
	if state.catchUp == catchUpAnnouncing && !slices.ContainsFunc(c.peers, c.isUnawareOfInitialCopy) {
		state.catchUp = catchUpIdle
	}
	if ping := c.getRecentPing(c.leaderID, recentContactTimeout); state.catchUp == catchUpIdle && ping != nil {
		state.catchUp, state.catchUpIndex = catchUpApplying, ping.AppliedIndex
	}
	if state.catchUp == catchUpApplying && c.log.applied.index >= state.catchUpIndex {
		state.catchUp, c.output.ShouldCatchUp = catchUpCopying, true
	}
}

// FinishCatchUp reports that the copy that Output.ShouldCatchUp asked for is complete.
func (c *Core) FinishCatchUp() {
	state := &c.membership
	state.catchUp = catchUpFinished
	if isNewVoter(findMemberByID(c.knownTable, c.id)) && !state.hasInitialCopy {
		state.catchUp, state.hasInitialCopy, state.initialCopyAt = catchUpAnnouncing, true, c.now
	}
	c.schedulePings()
}

func isNewVoter(member *wire.MemberRecord) bool { return member.GetIsNew() && !member.GetIsReader() }

// isUnawareOfInitialCopy reports whether peer is reachable and has echoed no ping that was sent after initialCopyAt.
func (c *Core) isUnawareOfInitialCopy(peer *peerState) bool {
	return c.isReachable(peer, quorumTimeout) &&
		(peer.ping.GetEchoIncarnation() != c.incarnation || time.Duration(peer.ping.GetEchoSentAt()) <= c.membership.initialCopyAt)
}
