// Package recovery starts a new cluster from one stopped replica of a cluster that has lost its majority.
//
// Invariants:
//
//  1. The new cluster's state has every entry of that replica's log, and a higher epoch. Only Options.DiscardsAbsent undoes any.
//  2. No Git object, LFS object or provisional push is deleted.
//  3. Nothing is changed if the members that answer have a majority, or one has a later log.
//  4. Nothing is changed if the voters change, unless the admin has declared every silent voter lost.
//  5. An interrupted run can be repeated. See [consensus.Survivor.StartSuccessor].
package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Options holds the parameters of Run.
type Options struct {
	Settings *config.Config
	// Voters replace the old cluster's voters, unless there are none. Its other read replicas stay.
	Voters []consensus.Member
	// LostNames are the voters that the admin declares gone for good.
	LostNames []string
	// KeepsTokens leaves the tokens valid, although the log may lack revocations.
	KeepsTokens bool
	// DiscardsAbsent undoes the pushes whose commits this replica lacks.
	DiscardsAbsent bool
	// IsDryRun ends Run after the comparison with the peers.
	IsDryRun bool
}

// Report describes what the new cluster starts from. Run fills it as far as it gets.
type Report struct {
	// LastIndex, LastTerm and LastWrittenAt are those of consensus.Survivor.
	LastIndex, LastTerm uint64
	LastWrittenAt       time.Time
	Peers               []PeerReport
	// Members are those of the new cluster.
	Members []consensus.Member
	Absent  []objectsync.AbsentObjects
	// Discards is the effect of Options.DiscardsAbsent.
	Discards []Discard
}

// job is one Run, with the parts of the replica that it has opened.
type job struct {
	Options
	directory *datadir.Directory
	store     *state.Store
	network   *peer.Network
	report    Report
	// endedEpoch is that of the old cluster.
	endedEpoch uint64
}

// Run makes the stopped replica that options.Settings describe the first voter of a new cluster.
func Run(ctx context.Context, options Options) (_ Report, err error) {
	j := &job{Options: options}
	if j.Settings.CacheSize != 0 {
		return Report{}, newCacheError(j.Settings.Name)
	}
	credentials, err := j.Settings.Peer.ReadCredentials()
	if err != nil {
		return Report{}, err
	}
	j.network, err = peer.Listen(peer.Config{
		ListenAddress: "127.0.0.1:0", Credentials: credentials, AddressOverrides: j.Settings.Peer.AddressOverrides,
		IsTCPOnly: j.Settings.Peer.IsTCPOnly,
	})
	if err != nil {
		return Report{}, err
	}
	defer j.network.Close()
	if j.directory, err = datadir.Open(j.Settings.DataDirectory); err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, j.directory.Close()) }()
	if j.store, err = state.Open(j.directory.GetPath(datadir.PartState), state.Options{}); err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, j.store.Close()) }()
	if err := j.replaceCluster(ctx); err != nil || j.IsDryRun {
		return j.report, err
	}
	return j.report, consensus.ConfirmLog(consensus.Config{Directory: j.directory.GetPath(datadir.PartLog)})
}

func (j *job) replaceCluster(ctx context.Context) (err error) {
	logDirectory := j.directory.GetPath(datadir.PartLog)
	survivor, err := consensus.OpenSurvivor(consensus.Config{Directory: logDirectory, StateMachine: j.store})
	if err != nil {
		return fmt.Errorf("replica %s has nothing to recover from: %w", j.Settings.Name, err)
	}
	defer func() { err = errors.Join(err, survivor.Close()) }()
	previous := survivor.ListMembers()
	if slices.ContainsFunc(previous, func(member consensus.Member) bool {
		return member.Name == j.Settings.Name && member.Role == consensus.RoleCache
	}) {
		return newCacheError(j.Settings.Name)
	}
	if len(previous) == 0 {
		for _, seed := range j.Settings.Peer.GetSeeds() {
			voter := consensus.Member{Name: seed.Name, Address: seed.HostPort, Role: consensus.RoleVoter}
			previous = append(previous, voter)
		}
	}
	j.report = Report{
		LastIndex: survivor.LastIndex, LastTerm: survivor.LastTerm, LastWrittenAt: survivor.LastWrittenAt,
		Peers: askPeers(ctx, j.network, addSeeds(previous, j.Settings.Peer.GetSeeds())), Members: replaceVoters(previous, j.Voters),
	}
	if err := errors.Join(ctx.Err(), checkPeers(survivor, j.Settings.Name, j.report.Peers)); err != nil || j.IsDryRun {
		return err
	}
	if err := checkLostVoters(previous, j.report, j.LostNames); err != nil {
		return err
	}
	if err := j.checkPendingRestore(previous); err != nil {
		return err
	}
	return survivor.StartSuccessor(j.Settings.Name, j.report.Members, func() error {
		j.endedEpoch = j.store.GetEpoch()
		if err := j.store.RaiseEpoch(uint64(time.Now().Unix())); err != nil {
			return err
		}
		if err := j.findAbsentObjects(ctx); err != nil || j.KeepsTokens {
			return err
		}
		return accounts.SuspendTokens(j.store)
	})
}

// checkPendingRestore refuses to drop the replica that reads a backup from previous. The new cluster would end the
// restore, and give up every LFS object that is not copied yet.
func (j *job) checkPendingRestore(previous []consensus.Member) error {
	return j.store.Read(func(view *state.View) error {
		pending, _ := state.PendingRestoreKey.Get(view)
		isSource := func(member consensus.Member) bool { return member.Name == pending.Replica }
		if !slices.ContainsFunc(previous, isSource) || slices.ContainsFunc(j.report.Members, isSource) {
			return nil
		}
		return fmt.Errorf("replica %[1]s is still copying LFS objects from the backup in %[2]s: list %[1]s=HOST:PORT among the voters, "+
			"and start it with an empty data directory and the backup at that path", pending.Replica, pending.Directory)
	})
}

func newCacheError(name string) error {
	return fmt.Errorf("replica %s is a cache replica, which lacks most LFS objects: run this command at a voter or a read replica, "+
		"or restore a backup", name)
}

// addSeeds returns members and, without a role, the seeds that have another name or address. Those may have joined or
// moved after the end of the survivor's log.
func addSeeds(members []consensus.Member, seeds []peer.Address) []consensus.Member {
	extended := slices.Clone(members)
	for _, seed := range seeds {
		if !slices.ContainsFunc(members, func(member consensus.Member) bool { return member.Name == seed.Name && member.Address == seed.HostPort }) {
			extended = append(extended, consensus.Member{Name: seed.Name, Address: seed.HostPort})
		}
	}
	return extended
}

// replaceVoters returns voters and the other read replicas of previous, or previous if voters is empty.
func replaceVoters(previous, voters []consensus.Member) []consensus.Member {
	if len(voters) == 0 {
		return previous
	}
	members := slices.Clone(voters)
	for _, member := range previous {
		isListed := slices.ContainsFunc(voters, func(voter consensus.Member) bool { return voter.Name == member.Name })
		if member.Role != consensus.RoleVoter && !isListed {
			members = append(members, member)
		}
	}
	return members
}

func (j *job) findAbsentObjects(ctx context.Context) (err error) {
	lfs, err := j.directory.OpenLFSStore(j.Settings.S3)
	if err != nil {
		return err
	}
	git, err := gitstore.Open(gitstore.Config{Directory: j.directory.GetPath(datadir.PartGit)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, git.Close()) }()
	objects, err := objectsync.New(objectsync.Config{
		Name: j.Settings.Name, Directory: j.directory.GetPath(datadir.PartObjectSync),
		State: j.store, Git: git, LFS: lfs, Network: j.network,
	})
	if err != nil {
		return err
	}
	j.report.Absent, err = objects.ListAbsentObjects(ctx)
	if err == nil && j.DiscardsAbsent {
		if err = j.discardLostCommits(ctx, objects); err == nil {
			j.report.Absent, err = objects.ListAbsentObjects(ctx)
		}
	}
	if err == nil {
		objects.Directories.AcceptObjectDirectories() // The report lists what they lack.
	}
	return errors.Join(err, objects.Close())
}
