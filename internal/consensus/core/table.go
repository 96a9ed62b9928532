package core

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

const (
	// MaxVoters leaves room to add a voter to a cluster of five before removing another.
	MaxVoters = 7
	// MaxMembers limits the voters and read replicas together. Every member pings every other.
	MaxMembers = 64
)

func getMajority(count int) int { return count/2 + 1 }

// getMajorityValue returns the highest value that a majority of voterIDs has reached.
func getMajorityValue[T cmp.Ordered](voterIDs []uint64, getValue func(memberID uint64) T) T {
	values := make([]T, len(voterIDs))
	for i, memberID := range voterIDs {
		values[i] = getValue(memberID)
	}
	slices.Sort(values)
	return values[len(values)-getMajority(len(values))]
}

func findMemberByName(table *wire.MemberTable, name string) *wire.MemberRecord {
	for _, member := range table.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

func findMemberByID(table *wire.MemberTable, memberID uint64) *wire.MemberRecord {
	for _, member := range table.GetMembers() {
		if member.Id == memberID && memberID != 0 {
			return member
		}
	}
	return nil
}

func isVoter(member *wire.MemberRecord) bool { return member.IsActive && !member.IsReader }

// isRemoved reports whether name was a member once and is none now.
func isRemoved(table *wire.MemberTable, name string) bool {
	_, wasRemoved := slices.BinarySearch(table.GetRemovedNames(), name)
	return wasRemoved && findMemberByName(table, name) == nil
}

// getVoterIDs returns the voters of the Raft configuration.
func getVoterIDs(table *wire.MemberTable) []uint64 {
	voterIDs := slices.Clone(table.GetRetiredVoterIds())
	for _, member := range table.GetMembers() {
		if isVoter(member) {
			voterIDs = append(voterIDs, member.Id)
		}
	}
	return voterIDs
}

// countConfiguredVoters counts the members that vote or will vote once they have caught up.
func countConfiguredVoters(table *wire.MemberTable) int {
	count := 0
	for _, member := range table.Members {
		if !member.IsReader {
			count++
		}
	}
	return count
}

// isQuorumSufficient reports whether a majority of voterCount voters is also a majority of the
// configured voters, apart from added ones that have never voted.
func isQuorumSufficient(table *wire.MemberTable, voterCount int) bool {
	configuredCount := 0
	for _, member := range table.Members {
		if !member.IsReader && !member.IsNew {
			configuredCount++
		}
	}
	return getMajority(voterCount) >= getMajority(configuredCount)
}

func buildConfState(table *wire.MemberTable) *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: getVoterIDs(table), AutoLeave: new(false)}
	for _, member := range table.GetMembers() {
		if member.Id != 0 && !isVoter(member) {
			state.Learners = append(state.Learners, member.Id)
		}
	}
	return state
}

// diffTables returns the Raft configuration changes that lead from previous to next.
func diffTables(previous, next *wire.MemberTable) []*raftpb.ConfChange {
	before, after := buildConfState(previous), buildConfState(next)
	var changes []*raftpb.ConfChange
	addChanges := func(changeType raftpb.ConfChangeType, memberIDs, excludedIDs []uint64) {
		for _, memberID := range memberIDs {
			if !slices.Contains(excludedIDs, memberID) {
				changes = append(changes, &raftpb.ConfChange{Type: &changeType, NodeId: &memberID})
			}
		}
	}
	addChanges(raftpb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	addChanges(raftpb.ConfChangeAddNode, after.Voters, before.Voters)
	addChanges(raftpb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners), slices.Concat(after.Voters, after.Learners))
	return changes
}

func decodeTableEntry(entry *raftpb.Entry) (*wire.MemberTable, error) {
	change, table := &raftpb.ConfChange{}, &wire.MemberTable{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = proto.Unmarshal(change.Context, table)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the member table at index %d: %w", entry.GetIndex(), err)
	}
	table.Index, table.Term = entry.GetIndex(), entry.GetTerm()
	return table, nil
}

func buildMemberRecord(member Member) (*wire.MemberRecord, error) {
	if member.Role != RoleVoter && member.Role != RoleReader && member.Role != RoleCache {
		return nil, fmt.Errorf("%w: member %q has role %q, expected %q, %q or %q",
			ErrInvalidMembership, member.Name, member.Role, RoleVoter, RoleReader, RoleCache)
	}
	if _, _, err := net.SplitHostPort(member.Address); err != nil {
		return nil, fmt.Errorf("%w: member %q has address %q, expected HOST:PORT", ErrInvalidMembership, member.Name, member.Address)
	}
	return &wire.MemberRecord{Name: member.Name, Address: member.Address, IsReader: member.Role != RoleVoter, IsCache: member.Role == RoleCache}, nil
}

func describeMember(record *wire.MemberRecord) Member {
	member := Member{Name: record.GetName(), Address: record.GetAddress(), Role: RoleVoter}
	if record.GetIsCache() {
		member.Role = RoleCache
	} else if record.GetIsReader() {
		member.Role = RoleReader
	}
	return member
}

// addMember adds a member that has yet to join to table.
func addMember(table *wire.MemberTable, member *wire.MemberRecord) error {
	switch {
	case findMemberByName(table, member.GetName()) != nil:
		return fmt.Errorf("%w: a member named %q already exists", ErrInvalidMembership, member.GetName())
	case len(table.Members) >= MaxMembers:
		return fmt.Errorf("%w: a cluster has at most %d members", ErrInvalidMembership, MaxMembers)
	case !member.GetIsReader() && countConfiguredVoters(table) >= MaxVoters:
		return fmt.Errorf("%w: a cluster has at most %d voters", ErrInvalidMembership, MaxVoters)
	}
	table.Members = append(table.Members, &wire.MemberRecord{
		Name: member.GetName(), Address: member.GetAddress(), IsReader: member.GetIsReader(), IsCache: member.GetIsCache(),
	})
	slices.SortFunc(table.Members, func(a, b *wire.MemberRecord) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

// removeMember removes the member called name from table, and records the name.
func removeMember(table *wire.MemberTable, name string) {
	table.Members = slices.DeleteFunc(table.Members, func(member *wire.MemberRecord) bool { return member.Name == name })
	if index, isListed := slices.BinarySearch(table.RemovedNames, name); !isListed {
		table.RemovedNames = slices.Insert(table.RemovedNames, index, name)
	}
}

// BuildFirstRecord returns the first log record of a new cluster of members, for the voter called
// name whose state machine is at index. That voter is the only one until the others join.
func BuildFirstRecord(name string, members []Member, index uint64, random *rand.Rand) (*wire.LogRecord, error) {
	const firstTerm = 1
	table := &wire.MemberTable{ClusterId: generateID(random), Index: index, Term: firstTerm}
	for _, member := range members {
		record, err := buildMemberRecord(member)
		if err == nil {
			err = addMember(table, record)
		}
		if err != nil {
			return nil, err
		}
	}
	founder := findMemberByName(table, name)
	if founder == nil || founder.IsReader {
		return nil, fmt.Errorf("%w: replica %q is not among the voters", ErrInvalidMembership, name)
	}
	founder.Id, founder.IsActive = generateID(random), true
	table.IsForming = !isQuorumSufficient(table, 1)
	return &wire.LogRecord{
		State: &wire.ReplicaState{MemberId: founder.Id, WriteCount: 1, Term: firstTerm, Commit: index},
		Base:  &wire.LogBase{Index: index, Term: firstTerm, Table: table},
	}, nil
}
