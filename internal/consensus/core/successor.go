package core

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

// A cluster that has lost its majority is replaced by a successor, which starts from one survivor's log under a
// new cluster id. Every member of the successor answers a ping of the replaced cluster with its table. The
// sender then joins the successor if that has all of its entries, and otherwise stops and keeps its disk.
//
// A recovery may be a mistake, so it is pending until the successor's first command. The successor's log decides
// between two tables: one that ends that state ahead of the command, and one that gives the successor up because an
// old member has later entries or a leader. No old member stops for a pending successor.

// ErrReplaced is the Status.Err of a replica that keeps the log of a cluster that another has replaced.
var ErrReplaced = errors.New(`"causald recover" has replaced this replica's cluster. ` +
	`If that command was interrupted on this replica, repeat it. Otherwise this replica has log entries that ` +
	`the new cluster lacks. To keep the new cluster, move this data directory aside and start the replica empty. ` +
	`To keep these entries instead, move the new cluster's data directories aside and run "causald recover" here`)

// ErrContested is the Status.Err of the members of a successor that was given up.
var ErrContested = errors.New(`the cluster that "causald recover" created takes no request, because a member of the ` +
	`old one has later log entries or a majority. To keep the old cluster, move this data directory aside and start ` +
	`the replica with only its "provisional" subdirectory. To discard those entries, stop the old members for good ` +
	`and repeat "causald recover"`)

// FindReplacedCluster returns the record of clusterID among the clusters that table has replaced, or nil.
func FindReplacedCluster(table *wire.MemberTable, clusterID uint64) *wire.ReplacedCluster {
	for _, replaced := range table.GetReplacedClusters() {
		if replaced.ClusterId == clusterID {
			return replaced
		}
	}
	return nil
}

func getInheritedEntry(replaced *wire.ReplacedCluster) entryID {
	return entryID{term: replaced.LastTerm, index: replaced.LastIndex}
}

// isCache reports whether the member with name is a cache replica. No cluster can be recovered from one, so its later
// entries neither contest a successor nor keep it from joining it.
func (c *Core) isCache(name string) bool { return findMemberByName(c.knownTable, name).GetIsCache() }

// answerReplacedCluster sends the known table to the address in ping, because a member of this cluster may run
// under senderName at another one.
func (c *Core) answerReplacedCluster(senderName string, ping *wire.Ping, replaced *wire.ReplacedCluster) {
	isLater := getInheritedEntry(replaced).isBehind(entryID{term: ping.LastTerm, index: ping.LastIndex}) && !c.isCache(senderName)
	if peer := c.getPeer(senderName); isLater && peer != nil && !peer.isForeign {
		peer.isForeign = true
		c.logger.Error("a member of the replaced cluster has later entries than this cluster, and does not join it",
			"peer", senderName, "peer_last_index", ping.LastIndex, "recovered_index", replaced.LastIndex)
	}
	// A delayed ping that still echoes the survivor describes the leader from before the recovery.
	hasOwnLeader := isLeaderActive(ping) && time.Duration(ping.EchoDelay) > quorumTimeout
	// A sender that the survivor's table has never listed was added after the end of its log.
	wasMember := slices.Contains(replaced.PendingMemberNames, senderName) || !isRemoved(c.knownTable, senderName)
	if (isLater || hasOwnLeader) && wasMember && len(replaced.PendingMemberNames) > 0 {
		c.recordContest()
	}
	if ping.Address != "" {
		destination := Destination{Name: senderName, Address: ping.Address}
		envelope := &wire.Envelope{Body: &wire.Envelope_Successor{Successor: c.knownTable}}
		c.output.Messages = append(c.output.Messages, Message{Destination: destination, Envelope: envelope})
	}
}

// recordContest also tells the peers, since the old member may not reach the leader, which may change or restart.
func (c *Core) recordContest() {
	if !c.membership.isContested {
		c.membership.isContested = true
		c.schedulePings()
	}
}

func (c *Core) learnContest(ping *wire.Ping) {
	if ping.IsContested && ping.ClusterId == c.knownTable.GetClusterId() && isRecoveryPending(c.knownTable) {
		c.recordContest()
	}
}

// probeForSuccessor answers a ping of another cluster from an address that this one does not ping. That may be a
// successor whose survivor joined or moved after the end of this replica's log. The answer has no Sender, so any other cluster drops it.
func (c *Core) probeForSuccessor(senderName string, ping *wire.Ping) {
	peer := c.getPeer(senderName)
	if peer != nil && peer.address == ping.Address || ping.Address == "" || isRemoved(c.knownTable, senderName) {
		return
	}
	stranger := &peerState{name: senderName, address: ping.Address}
	probe := c.buildPing(stranger)
	probe.Sender, probe.Marks = nil, nil
	envelope := &wire.Envelope{Body: &wire.Envelope_Ping{Ping: probe}}
	c.output.Messages = append(c.output.Messages, Message{Destination: stranger.getDestination(), Envelope: envelope})
}

func (c *Core) receiveSuccessor(senderName string, successor *wire.MemberTable) {
	replaced := FindReplacedCluster(successor, c.knownTable.GetClusterId())
	if replaced == nil || isRemoved(c.knownTable, senderName) {
		return
	}
	isPending := len(replaced.PendingMemberNames) > 0
	switch {
	case successor.IsContested:
	case isPending && c.leaderID != 0 && c.now-c.quorum.confirmedAt < recentContactTimeout:
		// This replica's pings contest the successor.
	case !getInheritedEntry(replaced).isBehind(c.log.last):
		c.knownTable = successor
		c.Halt(fmt.Errorf("%w: a recovered cluster that has all of its entries has replaced its own", ErrMustRejoin))
	case c.isCache(c.name):
		c.knownTable = successor
		c.Halt(fmt.Errorf("%w: a recovered cluster has replaced its own, and discards the later entries of a cache replica", ErrMustRejoin))
	case isPending || successor.IsForming:
		// The successor has taken no command, and this replica's cluster may still have its majority.
	default:
		c.disk.isReplaced = true
		c.scheduleStateWrite()
	}
}

// isRecoveryPending reports whether table is that of a successor that has taken no command.
func isRecoveryPending(table *wire.MemberTable) bool {
	return slices.ContainsFunc(table.GetReplacedClusters(), func(replaced *wire.ReplacedCluster) bool {
		return len(replaced.PendingMemberNames) > 0
	})
}

// planRecoveryOutcome returns the table that gives up or completes a pending recovery, or nil if neither is due.
func (c *Core) planRecoveryOutcome() *wire.MemberTable {
	if !isRecoveryPending(c.table) || !c.membership.isContested && len(c.inbox.entries) == 0 {
		return nil
	}
	next := proto.CloneOf(c.table)
	if next.IsContested = c.membership.isContested; !next.IsContested {
		for _, replaced := range next.ReplacedClusters {
			replaced.PendingMemberNames = nil
		}
	}
	return next
}

// leaveContestedCluster lets a replica without a log look for another cluster. Any other waits for an admin.
func (c *Core) leaveContestedCluster() {
	if !c.isJoining() {
		c.logger.Error("this replica answers no client", "error", ErrContested)
		return
	}
	c.knownTable = nil
	c.Halt(fmt.Errorf("%w: the cluster that it was joining was given up", ErrMustRejoin))
}

func (c *Core) haltAsReplaced() {
	c.logger.Error("this replica answers no client", "error", ErrReplaced)
	c.waitReason = ""
	c.Halt(ErrReplaced)
}

// FindLastTable returns the last member table in the log, committed or not, or nil if the log is empty.
func (r Recovered) FindLastTable() (*wire.MemberTable, error) {
	for _, entry := range slices.Backward(r.Entries) {
		if entry.GetType() == raftpb.EntryConfChange {
			return decodeTableEntry(entry)
		}
	}
	return r.Base.GetTable(), nil
}

// ListMembers describes the members in table.
func ListMembers(table *wire.MemberTable) (members []Member) {
	for _, record := range table.GetMembers() {
		members = append(members, describeMember(record))
	}
	return members
}

// BuildSuccessorRecord is BuildFirstRecord for a cluster that replaces the one of previous, whose log ends at
// lastIndex and lastTerm. previous is nil if the log is lost. The record discards all earlier ones.
func BuildSuccessorRecord(
	name string, members []Member, previous *wire.MemberTable, lastIndex, lastTerm uint64, random *rand.Rand,
) (*wire.LogRecord, error) {
	record, err := BuildFirstRecord(name, members, lastIndex, random)
	if err != nil {
		return nil, err
	}
	record.IsSnapshot, record.PendingSnapshot = true, record.Base
	if previous == nil {
		return record, nil
	}
	table := record.Base.Table
	replaced := &wire.ReplacedCluster{ClusterId: previous.ClusterId, LastTerm: lastTerm, LastIndex: lastIndex}
	table.ReplacedClusters = append(slices.Clone(previous.ReplacedClusters), replaced)
	table.RemovedNames = slices.Clone(previous.RemovedNames)
	for _, member := range previous.Members {
		replaced.PendingMemberNames = append(replaced.PendingMemberNames, member.Name)
		if findMemberByName(table, member.Name) == nil {
			removeMember(table, member.Name)
		}
	}
	return record, nil
}
