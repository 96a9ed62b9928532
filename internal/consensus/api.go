// Package consensus replicates a state machine with Raft. It knows nothing about the commands that
// it orders.
//
// Guarantees:
//   - A command is applied at most once, in the same order on every replica. Propose returns its
//     result only after a majority of the voters has stored it.
//   - After ReadBarrier returns, local state includes every command that any replica had applied
//     when ReadBarrier was called.
//   - A replica whose disk is empty, corrupt or older than its peers remember discards its member
//     id and rejoins as a learner.
//   - A voter whose log may be old, as after any reboot, takes no part until every other voter has checked it.
//
// All decisions are made in package core, which has no I/O, clock or goroutine. Node connects the
// core to packages storage and transport.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/storage"
	"causal.example/causal/internal/peer"
)

// MaxCommandBytes is the size limit of one command.
const MaxCommandBytes = 64 << 20

// The interfaces that the replicated state implements.
type (
	// StateMachine is the replicated state. See [storage.StateMachine].
	StateMachine = storage.StateMachine
	// Snapshot is a copy of the state at one index. See [storage.Snapshot].
	Snapshot = storage.Snapshot
	// StagedSnapshot is a received snapshot. See [storage.StagedSnapshot].
	StagedSnapshot = storage.StagedSnapshot
)

// The description of a cluster.
type (
	// Member is a replica's name, peer address and role. See [core.Member].
	Member = core.Member
	// Survivor is a stopped replica from which a new cluster can start. See [storage.Survivor].
	Survivor = storage.Survivor
	// Role is RoleVoter, RoleReader or RoleCache.
	Role = core.Role
	// Status describes this replica. See [core.Status].
	Status = core.Status
	// MemberStatus describes one member. See [core.MemberStatus].
	MemberStatus = core.MemberStatus
	// Degradation says why a replica is much slower than the others. See [core.Degradation].
	Degradation = core.Degradation
)

// The roles of a member.
const (
	RoleVoter  = core.RoleVoter
	RoleReader = core.RoleReader
	RoleCache  = core.RoleCache
)

// MaxVoters is the limit on the voters of a cluster.
const MaxVoters = core.MaxVoters

// DegradationCauses lists every Degradation.Cause.
var DegradationCauses = core.Causes

// Errors to test with errors.Is.
var (
	// ErrNoQuorum reports that no majority is reachable, or that this replica is far behind it. The
	// command was certainly not applied.
	ErrNoQuorum = core.ErrNoQuorum
	// ErrOutcomeUnknown reports that the command may have been applied, or may be applied later.
	ErrOutcomeUnknown = core.ErrOutcomeUnknown
	// ErrInvalidMembership reports a refused member list or membership change.
	ErrInvalidMembership = core.ErrInvalidMembership
	// ErrRemoved is the Status.Err of a replica whose name is not in the member table.
	ErrRemoved = core.ErrRemoved
	// ErrDiverged is the Status.Err of a replica whose committed log contradicts that of the other voters.
	ErrDiverged = core.ErrDiverged
	// ErrReplaced is the Status.Err of a replica that keeps the log of a cluster that another has replaced.
	ErrReplaced = core.ErrReplaced
	// ErrCongested reports that the context ended while the command waited for earlier ones. It was not applied.
	ErrCongested = errors.New("earlier commands are still being replicated")
	// ErrCommandTooLarge reports a command above MaxCommandBytes. It was not applied.
	ErrCommandTooLarge = errors.New("command is too large")
)

// Config configures one replica.
type Config struct {
	// Name is the replica's name, as in its peer certificate.
	Name string
	// Directory holds the log and nothing else. It is created if it is missing.
	Directory string
	// WitnessPath is a file outside the volume of Directory that holds the log's write count. Only Start uses it.
	WitnessPath string
	// FS is the file system of Directory. The default is vfs.Default.
	FS vfs.FS
	// StateMachine is the open state. If the state was corrupt, pass an empty one: the replica then
	// keeps its log and fetches the state of a peer.
	StateMachine StateMachine
	// Network carries peer traffic. Bootstrap does not use it.
	Network *peer.Network
	// Seeds are the peers that a replica without a usable log contacts in order to join, and that a
	// sole voter asks whether its disk is current. An entry for the replica itself is ignored.
	Seeds []peer.Address
	// CatchUp, if set, runs after a learner has received the state and before it is promoted. It may
	// call ReadBarrier, must not wait for Status.HasQuorum, and is called again after an error.
	// For an added voter it must succeed twice: see MemberStatus.LacksInitialCopy.
	CatchUp func(ctx context.Context) error
	// RetainedLogBytes is how much of the log compaction keeps in memory, 32 MiB by default.
	RetainedLogBytes int
	// ArchiveBytes is how far behind a member may be for its entries to stay on disk, 2 GiB by default.
	ArchiveBytes int
	// ObserveSync, if set, gets the duration of each log write with its sync. ObserveLoopDelay, if set, gets the
	// delay of each tick of the event loop. Neither may block.
	ObserveSync, ObserveLoopDelay func(time.Duration)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}
