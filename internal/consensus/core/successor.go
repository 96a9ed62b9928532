package core

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// A cluster that has lost its majority is replaced by a successor, which starts from one survivor's log under a
// new cluster id. Every member of the successor answers a ping of the replaced cluster with its table. The
// sender then joins the successor if that has all of its entries, and otherwise stops and keeps its disk.

// ErrReplaced is the Status.Err of a replica that keeps the log of a cluster that another has replaced.
var ErrReplaced = errors.New(`"causald recover" has replaced this replica's cluster. ` +
	`If that command was interrupted on this replica, repeat it. Otherwise this replica has log entries that ` +
	`the new cluster lacks: move its data directory aside and start it empty`)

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

// answerReplacedCluster sends the known table to the address in ping, because a member of this cluster may run
// under senderName at another one.
func (c *Core) answerReplacedCluster(senderName string, ping *wire.Ping, replaced *wire.ReplacedCluster) {
	isLater := getInheritedEntry(replaced).isBehind(entryID{term: ping.LastTerm, index: ping.LastIndex})
	if peer := c.getPeer(senderName); isLater && peer != nil && !peer.isForeign {
		peer.isForeign = true
		c.logger.Error("a member of the replaced cluster has later entries than this cluster, and does not join it",
			"peer", senderName, "peer_last_index", ping.LastIndex, "recovered_index", replaced.LastIndex)
	}
	if ping.Address != "" {
		destination := Destination{Name: senderName, Address: ping.Address}
		envelope := &wire.Envelope{Body: &wire.Envelope_Successor{Successor: c.knownTable}}
		c.output.Messages = append(c.output.Messages, Message{Destination: destination, Envelope: envelope})
	}
}

func (c *Core) receiveSuccessor(senderName string, successor *wire.MemberTable) {
	replaced := FindReplacedCluster(successor, c.knownTable.GetClusterId())
	if replaced == nil || isRemoved(c.knownTable, senderName) {
		return
	}
	switch {
	case !getInheritedEntry(replaced).isBehind(c.log.last):
		c.knownTable = successor
		c.Halt(fmt.Errorf("%w: a recovered cluster that has all of its entries has replaced its own", ErrMustRejoin))
	case successor.IsForming:
		// The successor has taken no command, and this replica's cluster may still have its majority.
	default:
		c.disk.isReplaced = true
		c.scheduleStateWrite()
	}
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
		if findMemberByName(table, member.Name) == nil {
			removeMember(table, member.Name)
		}
	}
	return record, nil
}
