package repo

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
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const singleRepository = "game"

// singleReplica is a Service in the test's process, whose log lets a test act between two steps of a request.
type singleReplica struct {
	*Service
	t     testing.TB
	store *state.Store
	// client has the commits that the test builds.
	client *gitstore.Incoming

	// proposeDelay stands for the round trip of each command. commandCount and commandByteCount count the commands.
	proposeDelay                   time.Duration
	commandCount, commandByteCount atomic.Int64

	logMutex sync.Mutex
	// beforePropose runs once, before the next command is applied.
	beforePropose atomic.Pointer[func()]
	// afterPropose runs once, between applying the next command and returning its result.
	afterPropose atomic.Pointer[func()]
}

func startSingleReplica(t testing.TB) *singleReplica {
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
		Name: "a", Directory: directory, State: store, Git: git, LFS: lfs, Network: network, Logger: logger,
	})
	require.NoError(t, err)
	clientRepository, err := git.OpenRepository("client")
	require.NoError(t, err)
	replica := &singleReplica{t: t, store: store, client: clientRepository.NewIncoming()}
	objects.Start(replica)
	replica.Service, err = New(Config{
		Database: state.NewDatabase(store, replica), Objects: objects, GetStatus: replica.GetStatus, Network: network,
		Budget: budget.New(2, 1<<30), JournalDirectory: filepath.Join(directory, "journal"), Logger: logger,
	})
	require.NoError(t, err)
	t.Cleanup(func() { replica.Close(); _ = objects.Close() })
	_, err = replica.database.Update(t.Context(), func(txn *state.Txn) error {
		state.RepositoryKeys(singleRepository).Settings().Put(txn, state.Repository{Name: singleRepository})
		for _, name := range []string{"alice", "bob", "carol"} {
			state.UserKey(name).Put(txn, state.User{Name: name, Roles: map[string]state.Role{singleRepository: state.RoleWrite}})
		}
		return nil
	})
	require.NoError(t, err)
	return replica
}

func (r *singleReplica) GetStatus() consensus.Status {
	member := consensus.MemberStatus{Member: consensus.Member{Name: "a", Role: consensus.RoleVoter}, IsReachable: true}
	return consensus.Status{
		Name: "a", Leader: "a", HasQuorum: true, IsCaughtUp: true, Members: []consensus.MemberStatus{member},
	}
}

func (r *singleReplica) ReadBarrier(context.Context) error { return nil }

func (r *singleReplica) Propose(_ context.Context, command []byte) (uint64, error) {
	if hook := r.beforePropose.Swap(nil); hook != nil {
		(*hook)()
	}
	if hook := r.afterPropose.Swap(nil); hook != nil {
		defer (*hook)()
	}
	r.commandCount.Add(1)
	r.commandByteCount.Add(int64(len(command)))
	time.Sleep(r.proposeDelay)
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	results, err := r.store.Apply(r.store.GetAppliedIndex()+1, [][]byte{command})
	if err != nil {
		return 0, err
	}
	return results[0], nil
}

func newSingleRequest(user string) Request {
	return Request{Repository: singleRepository, Caller: state.Caller{Name: user, IsDeferred: true}}
}

// buildCommit returns a child of parent, which may be zero. An empty content deletes its file.
func (r *singleReplica) buildCommit(parent oid.ID, contents map[string]string) oid.ID {
	author := object.Signature{Name: "Ada", Email: "ada@example.com", Time: time.Unix(1e9, 0).UTC()}
	commit := &object.Commit{Author: author, Committer: author, Message: "Edit\n"}
	var files []gitstore.File
	var err error
	for path, content := range contents {
		file := gitstore.File{Path: path}
		if content != "" {
			file.Mode = object.ModeFile
			file.ID, err = r.client.WriteObject(object.TypeBlob, []byte(content))
			require.NoError(r.t, err)
		}
		files = append(files, file)
	}
	if !parent.IsZero() {
		commit.Parents = []oid.ID{parent}
		commit.Tree, err = r.client.GetTree(parent)
		require.NoError(r.t, err)
	}
	commit.Tree, err = r.client.EditTree(commit.Tree, files)
	require.NoError(r.t, err)
	id, err := r.client.WriteCommit(commit)
	require.NoError(r.t, err)
	return id
}

// pushCommit sends the objects of tip alone, and releases the user's locks of its files.
func (r *singleReplica) pushCommit(ctx context.Context, user, refName string, tip oid.ID) ([]string, error) {
	pack, err := r.client.BuildThinPack(ctx, []oid.ID{tip}, 1<<30)
	if err != nil {
		return nil, err
	}
	return r.Push(ctx, newSingleRequest(user), Push{
		Commands: []gitproto.Command{{Ref: refName, Old: r.getTip(refName), New: tip}},
		Options:  []string{api.PushOptionUnlock}, Pack: bytes.NewReader(pack),
	})
}

func (r *singleReplica) getTip(refName string) (tip oid.ID) {
	_ = r.store.Read(func(view *state.View) error {
		ref, _ := state.RepositoryKeys(singleRepository).Ref(refName).Get(view)
		tip = ref.Tip
		return nil
	})
	return tip
}

func (r *singleReplica) lockOnMain(user string, paths ...string) error {
	_, err := r.Lock(r.t.Context(), newSingleRequest(user), api.LockRequest{
		Branch: "main", BaseRevision: r.getTip(defaultBranchRef).String(), Paths: paths,
	})
	return err
}

// openMain returns the server's objects and the tip of main.
func (r *singleReplica) openMain() (*gitstore.Repository, oid.ID) {
	tip := r.getTip(defaultBranchRef)
	require.NoError(r.t, r.objects.EnsureObjects(r.t.Context(), singleRepository, tip))
	repository, err := r.objects.GetRepository(singleRepository)
	require.NoError(r.t, err)
	return repository, tip
}

// fetchMain gives the client the tip of main, if it has the tip's parents and blobs.
func (r *singleReplica) fetchMain() oid.ID {
	repository, tip := r.openMain()
	commit, err := repository.ReadCommit(tip)
	require.NoError(r.t, err)
	var files []gitstore.File
	require.NoError(r.t, repository.DiffCommits(r.t.Context(), oid.Zero, tip, func(change gitstore.Change) error {
		files = append(files, gitstore.File{Path: change.Path, Entry: change.New})
		return nil
	}))
	_, err = r.client.EditTree(oid.Zero, files)
	require.NoError(r.t, err)
	_, err = r.client.WriteCommit(commit)
	require.NoError(r.t, err)
	return tip
}
