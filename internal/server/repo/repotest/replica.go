// Package repotest has the fixtures of the tests of the use cases that package repo connects.
package repotest

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// ContentsByPath describes the files of a commit.
type ContentsByPath = map[string]string

// UploadQuota is the upload quota of a Replica, in bytes.
const UploadQuota = 1 << 30

// PushFiles pushes a child of parent as alice, and returns it.
func (r *Replica) PushFiles(branch string, parent oid.ID, files ContentsByPath) oid.ID {
	tip := r.BuildCommit(parent, files)
	_, err := r.PushCommit(r.T.Context(), "alice", state.BranchPrefix+branch, tip)
	require.NoError(r.T, err)
	return tip
}

// Repository is the name of the only repository of a Replica.
const Repository = "game"

// Replica is a repo.Services in the test's process, whose log lets a test act between two steps of a request.
type Replica struct {
	*repo.Services
	Database *state.Database
	Objects  *objectsync.Service
	Network  *peer.Network
	T        testing.TB
	Store    *state.Store
	// Client has the commits that the test builds.
	Client *gitstore.Incoming

	// ProposeDelay stands for the round trip of each command. CommandCount and CommandByteCount count the commands.
	ProposeDelay                   time.Duration
	CommandCount, CommandByteCount atomic.Int64

	// IsCutOff makes the replica act without a majority. IsCatchingUp only postpones its replays.
	IsCutOff, IsCatchingUp atomic.Bool

	logMutex sync.Mutex
	// BeforePropose runs once, before the next command is applied.
	BeforePropose atomic.Pointer[func()]
	// BeforeBarrier runs once, before the next read barrier ends.
	BeforeBarrier atomic.Pointer[func()]
	// AfterPropose runs once, between applying the next command and returning its result.
	AfterPropose atomic.Pointer[func()]
}

// StartReplica returns a Replica with an empty Repository, to which alice, bob and carol can write.
func StartReplica(t testing.TB) *Replica {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	store, err := state.Open("state", state.Options{FS: vfs.NewMem(), CacheSize: 1 << 20, MemTableSize: 1 << 20})
	require.NoError(t, err)
	git, err := gitstore.Open(gitstore.Config{Directory: filepath.Join(directory, "git"), Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(git.Close(), store.Close())) })
	lfs, err := blobstore.OpenDirectory(filepath.Join(directory, "lfs"))
	require.NoError(t, err)
	peers := peertest.NewCluster(t)
	network := peers.ListenWithConfig(peers.NewConfig("a"))
	objects, err := objectsync.New(objectsync.Config{
		Name: "a", Directory: directory, State: store, Git: git, LFS: lfs, Network: network, Logger: logger, UploadQuota: UploadQuota,
	})
	require.NoError(t, err)
	clientRepository, err := git.OpenRepository("client")
	require.NoError(t, err)
	replica := &Replica{T: t, Store: store, Client: clientRepository.NewIncoming()}
	objects.Start(replica)
	replica.Database, replica.Objects, replica.Network = state.NewDatabase(store, replica), objects, network
	replica.Services, err = repo.New(repo.Config{
		Database: replica.Database, Objects: objects, GetStatus: replica.GetStatus, Network: network,
		Budget: budget.New(2, 1<<30), JournalDirectory: filepath.Join(directory, "journal"), Logger: logger,
	})
	require.NoError(t, err)
	t.Cleanup(func() { replica.Close(); _ = objects.Close() })
	_, err = replica.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(Repository).Settings().Put(txn, state.Repository{Name: Repository})
		for _, name := range []string{"alice", "bob", "carol"} {
			state.UserKey(name).Put(txn, state.User{Name: name, Roles: map[string]state.Role{Repository: state.RoleWrite}})
		}
		return nil
	})
	require.NoError(t, err)
	return replica
}

// GetStatus implements state.Log. The replica is the only voter.
func (r *Replica) GetStatus() consensus.Status {
	member := consensus.MemberStatus{Member: consensus.Member{Name: "a", Role: consensus.RoleVoter}, IsReachable: true}
	return consensus.Status{
		Name: "a", Leader: "a", HasQuorum: !r.IsCutOff.Load(), IsCaughtUp: !r.IsCatchingUp.Load(), Members: []consensus.MemberStatus{member},
	}
}

// ReadBarrier implements state.Log. With a majority, the local state is always current.
func (r *Replica) ReadBarrier(context.Context) error {
	if r.IsCutOff.Load() {
		return consensus.ErrNoQuorum
	}
	if hook := r.BeforeBarrier.Swap(nil); hook != nil {
		(*hook)()
	}
	return nil
}

// Propose implements state.Log, and runs the hooks around command.
func (r *Replica) Propose(_ context.Context, command []byte) (uint64, error) {
	if r.IsCutOff.Load() {
		return 0, consensus.ErrNoQuorum
	}
	if hook := r.BeforePropose.Swap(nil); hook != nil {
		(*hook)()
	}
	if hook := r.AfterPropose.Swap(nil); hook != nil {
		defer (*hook)()
	}
	r.CommandCount.Add(1)
	r.CommandByteCount.Add(int64(len(command)))
	time.Sleep(r.ProposeDelay)
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	results, err := r.Store.Apply(r.Store.GetAppliedIndex()+1, [][]byte{command})
	if err != nil {
		return 0, err
	}
	return results[0], nil
}

// NewRequest returns a request of user to Repository.
func NewRequest(user string) evaluation.Request {
	return evaluation.Request{Repository: Repository, Caller: state.Caller{Name: user, IsDeferred: true}}
}

// BuildCommit returns a child of parent, which may be zero. An empty content deletes its file.
func (r *Replica) BuildCommit(parent oid.ID, contents map[string]string) oid.ID {
	author := object.Signature{Name: "Ada", Email: "ada@example.com", Time: time.Unix(1e9, 0).UTC()}
	commit := &object.Commit{Author: author, Committer: author, Message: "Edit\n"}
	var files []gitstore.File
	var err error
	for path, content := range contents {
		file := gitstore.File{Path: path}
		if content != "" {
			file.Mode = object.ModeFile
			file.ID, err = r.Client.WriteObject(object.TypeBlob, []byte(content))
			require.NoError(r.T, err)
		}
		files = append(files, file)
	}
	if !parent.IsZero() {
		commit.Parents = []oid.ID{parent}
		commit.Tree, err = r.Client.GetTree(parent)
		require.NoError(r.T, err)
	}
	commit.Tree, err = r.Client.EditTree(commit.Tree, files)
	require.NoError(r.T, err)
	id, err := r.Client.WriteCommit(commit)
	require.NoError(r.T, err)
	return id
}

// PushCommit sends the objects of tip alone, and releases the user's locks of its files.
func (r *Replica) PushCommit(ctx context.Context, user, refName string, tip oid.ID) ([]string, error) {
	pack, err := r.Client.BuildThinPack(ctx, []oid.ID{tip}, 1<<30)
	if err != nil {
		return nil, err
	}
	return r.Receiver.Push(ctx, NewRequest(user), push.Input{
		Commands: []gitproto.Command{{Ref: refName, Old: r.GetTip(refName), New: tip}},
		Options:  []string{api.PushOptionUnlock}, Pack: bytes.NewReader(pack),
	})
}

// GetTip returns oid.Zero if the ref does not exist.
func (r *Replica) GetTip(refName string) (tip oid.ID) {
	_ = r.Store.Read(func(view *state.View) error {
		ref, _ := state.RepositoryKeys(Repository).Ref(refName).Get(view)
		tip = ref.Tip
		return nil
	})
	return tip
}

// LockOnMain locks paths from the current tip of main.
func (r *Replica) LockOnMain(user string, paths ...string) error {
	_, err := r.Locks.Lock(r.T.Context(), NewRequest(user), api.LockRequest{
		Branch: "main", BaseRevision: r.GetTip(refname.DefaultBranch).String(), Paths: paths,
	})
	return err
}

// OpenMain returns the server's objects and the tip of main.
func (r *Replica) OpenMain() (*gitstore.Repository, oid.ID) {
	tip := r.GetTip(refname.DefaultBranch)
	require.NoError(r.T, r.Objects.Git.EnsureObjects(r.T.Context(), Repository, tip))
	repository, err := r.Objects.Git.GetRepository(Repository)
	require.NoError(r.T, err)
	return repository, tip
}

// FetchMain gives the client the tip of main, if it has the tip's parents and blobs.
func (r *Replica) FetchMain() oid.ID {
	repository, tip := r.OpenMain()
	commit, err := repository.ReadCommit(tip)
	require.NoError(r.T, err)
	var files []gitstore.File
	require.NoError(r.T, repository.DiffCommits(r.T.Context(), oid.Zero, tip, func(change gitstore.Change) error {
		files = append(files, gitstore.File{Path: change.Path, Entry: change.New})
		return nil
	}))
	_, err = r.Client.EditTree(oid.Zero, files)
	require.NoError(r.T, err)
	_, err = r.Client.WriteCommit(commit)
	require.NoError(r.T, err)
	return tip
}

// StartSeededReplica returns a replica whose main has files, and the tip of main.
func StartSeededReplica(t *testing.T, files ContentsByPath) (*Replica, oid.ID) {
	replica := StartReplica(t)
	base := replica.BuildCommit(oid.Zero, files)
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, base)
	require.NoError(t, err)
	return replica, base
}

// PushRefs pushes each of tips to refName in order, as alice.
func (r *Replica) PushRefs(refName string, tips ...oid.ID) {
	for _, tip := range tips {
		_, err := r.PushCommit(r.T.Context(), "alice", refName, tip)
		require.NoError(r.T, err)
	}
}
