package objectsync

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/netem"
)

const (
	testRepository = "game"
	testKeys       = state.RepositoryKeys(testRepository)
	waitTimeout    = time.Minute
)

// testCluster is three services with real stores and peer ports. The log is a
// mutex, and a command is applied to every replica before Propose returns.
type testCluster struct {
	t        testing.TB
	a, b, c  *testReplica
	replicas []*testReplica

	logMutex sync.Mutex
	logIndex uint64
	// id is 0, as before a replica has joined, unless a test sets it.
	id atomic.Uint64
}

type testReplica struct {
	*Service
	cluster *testCluster
	name    string
	store   *faultyStore
	// inbound carries the bytes that peers send to this replica.
	inbound             *netem.Link
	address             string
	isCutOff, isLearner atomic.Bool
	lacksInitialCopy    atomic.Bool
	contactID           atomic.Uint64
	// beforePropose, if set, runs once before this replica's next command.
	beforePropose atomic.Pointer[func()]
}

// faultyStore is a directory store that can be taken down.
type faultyStore struct {
	*blobstore.Directory
	isDown    atomic.Bool
	statCount atomic.Int64
	// statDelay is the time.Duration that each Stat takes.
	statDelay atomic.Int64
	// isUnreadable fails each read of an open object, as S3 does for a damaged one.
	isUnreadable atomic.Bool
	// postponesDeletes makes a Move copy the object and fail, as S3 does if its DELETE times out.
	postponesDeletes atomic.Bool
	// stalledContent makes the store a bucket, whose PutGroup of that content lasts until stallEnd is closed.
	stalledContent atomic.Pointer[[]byte]
	stallEnd       chan struct{}
	stallCount     atomic.Int64
	// maxDeleteDelay is the result of GetMaxDeleteDelay.
	maxDeleteDelay atomic.Int64
}

var errStoreDown = errors.New("the store is down")

func (s *faultyStore) Stat(ctx context.Context, namespace string, id blobstore.ID) (blobstore.Info, error) {
	if s.statCount.Add(1); s.isDown.Load() {
		return blobstore.Info{}, errStoreDown
	}
	time.Sleep(time.Duration(s.statDelay.Load()))
	return s.Directory.Stat(ctx, namespace, id)
}

func (s *faultyStore) Open(ctx context.Context, namespace string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	content, size, err := s.Directory.Open(ctx, namespace, id)
	if err != nil || !s.isUnreadable.Load() {
		return content, size, err
	}
	return blobstore.NewRangeReader(size, func(int64) (io.ReadCloser, error) { return nil, blobstore.ErrUnavailable }), size, content.Close()
}

func (s *faultyStore) Move(ctx context.Context, source, destination string, id blobstore.ID) error {
	if !s.postponesDeletes.Load() {
		return s.Directory.Move(ctx, source, destination, id)
	}
	content, size, err := s.Directory.Open(ctx, source, id)
	if err != nil {
		return err
	}
	defer content.Close()
	return errors.Join(errStoreDown, blobstore.PutObject(ctx, s.Directory, destination, blobstore.Object{ID: id, Size: size}, content))
}

func (s *faultyStore) GetLocation() string {
	if s.stalledContent.Load() != nil {
		return "a bucket"
	}
	return s.Directory.GetLocation()
}

func (s *faultyStore) GetMaxDeleteDelay() time.Duration {
	return time.Duration(s.maxDeleteDelay.Load())
}

func (s *faultyStore) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	if s.isDown.Load() {
		// Like a real store, it still fills the spool.
		return errors.Join(errStoreDown, s.Directory.Put(ctx, "discarded", spool, body))
	}
	return s.Directory.Put(ctx, namespace, spool, body)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %s", description)
		}
	}
}

// startTestCluster gives replicas a, b and c the LFS stores that the three
// letters of storeNames name, so "xxy" makes a and b share one.
func startTestCluster(t *testing.T, storeNames string) *testCluster {
	t.Parallel()
	return newTestCluster(t, storeNames)
}

func newTestCluster(t testing.TB, storeNames string) *testCluster {
	cluster, peers, stores := &testCluster{t: t}, peertest.NewCluster(t), map[byte]*blobstore.Directory{}
	for index, name := range []string{"a", "b", "c"} {
		if stores[storeNames[index]] == nil {
			store, err := blobstore.OpenDirectory(t.TempDir())
			require.NoError(t, err)
			stores[storeNames[index]] = store
		}
		cluster.replicas = append(cluster.replicas, cluster.newReplica(name, peers, stores[storeNames[index]]))
	}
	cluster.a, cluster.b, cluster.c = cluster.replicas[0], cluster.replicas[1], cluster.replicas[2]
	cluster.a.update(func(txn *state.Txn) { testKeys.Settings().Put(txn, state.Repository{Name: testRepository}) })
	for _, replica := range cluster.replicas {
		replica.Start(replica)
		t.Cleanup(func() { require.NoError(t, replica.Close()) })
	}
	for _, replica := range cluster.replicas {
		require.NoError(t, replica.refreshStoreIDs(t.Context()))
	}
	return cluster
}

func (c *testCluster) newReplica(name string, peers *peertest.Cluster, store *blobstore.Directory) *testReplica {
	t, directory := c.t, c.t.TempDir()
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("CAUSAL_TEST_LOG") != "" {
		logger = slog.Default().With("test", t.Name(), "at", name)
	}
	stateStore, err := state.Open(filepath.Join(directory, "state"), state.Options{CacheSize: 1 << 20, MemTableSize: 4 << 20, Logger: logger})
	require.NoError(t, err)
	git, err := gitstore.Open(gitstore.Config{Directory: filepath.Join(directory, "git"), Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(git.Close(), stateStore.Close())) })
	peerConfig := peers.NewConfig(name)
	peerConfig.Logger = logger
	network := peers.ListenWithConfig(peerConfig)
	replica := &testReplica{cluster: c, name: name, store: &faultyStore{Directory: store}, inbound: new(netem.Link)}
	proxy, err := netem.Listen("127.0.0.1:0", network.GetAddress().HostPort, replica.inbound, new(netem.Link))
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	replica.address = proxy.GetAddress()
	replica.Service, err = New(Config{Name: name, Directory: directory, State: stateStore, Git: git, LFS: replica.store, Network: network, Logger: logger})
	require.NoError(t, err)
	return replica
}

// GetStatus shows a cut-off replica no peers that it could reach.
func (r *testReplica) GetStatus() consensus.Status {
	status := consensus.Status{Name: r.name, ClusterID: r.cluster.id.Load(), Leader: "a", HasQuorum: !r.isCutOff.Load(), IsCaughtUp: true}
	for _, replica := range r.cluster.replicas {
		member := consensus.Member{Name: replica.name, Address: replica.address, Role: consensus.RoleVoter}
		isReachable := replica == r || !r.isCutOff.Load() && !replica.isCutOff.Load()
		if !isReachable {
			member.Address = "" // Dialing fails at once.
		}
		status.Members = append(status.Members, consensus.MemberStatus{
			Member: member, IsReachable: isReachable, IsLearner: replica.isLearner.Load(), LacksInitialCopy: replica.lacksInitialCopy.Load(),
			ContactID: replica.contactID.Load(),
		})
	}
	return status
}

func (r *testReplica) ReadBarrier(context.Context) error {
	if r.isCutOff.Load() {
		return consensus.ErrNoQuorum
	}
	r.cluster.logMutex.Lock()
	defer r.cluster.logMutex.Unlock()
	return nil
}

func (r *testReplica) Propose(_ context.Context, command []byte) (uint64, error) {
	if hook := r.beforePropose.Swap(nil); hook != nil {
		(*hook)()
	}
	if r.isCutOff.Load() {
		return 0, consensus.ErrNoQuorum
	}
	r.cluster.logMutex.Lock()
	defer r.cluster.logMutex.Unlock()
	r.cluster.logIndex++
	var results []uint64
	for _, replica := range r.cluster.replicas {
		var err error
		if results, err = replica.config.State.Apply(r.cluster.logIndex, [][]byte{command}); err != nil {
			return 0, err
		}
	}
	return results[0], nil
}

func (r *testReplica) update(write func(*state.Txn)) {
	r.cluster.t.Helper()
	_, err := state.NewDatabase(r.config.State, r).Update(r.cluster.t.Context(), func(txn *state.Txn) error {
		write(txn)
		return nil
	})
	require.NoError(r.cluster.t, err)
}

// testObject is an LFS object with its content.
type testObject struct {
	blobstore.Object
	content []byte
}

func generateObject(size int) testObject {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return testObject{blobstore.Object{ID: sha256.Sum256(content), Size: int64(size)}, content}
}

func (r *testReplica) upload(object testObject) error {
	return r.UploadLFS(r.cluster.t.Context(), testRepository, "", object.Object, bytes.NewReader(object.content))
}

// waitForLateForwards returns when the transfers that outlive this replica's uploads have ended.
func (r *testReplica) waitForLateForwards() {
	require.NoError(r.cluster.t, r.lateForwardSlots.Acquire(r.cluster.t.Context(), maxLateForwardCount))
	r.lateForwardSlots.Release(maxLateForwardCount)
}

// storeObject puts a new object in the stores of holders, and nowhere else.
func (c *testCluster) storeObject(holders ...*testReplica) testObject {
	c.t.Helper()
	object := generateObject(1000)
	for _, holder := range holders {
		require.NoError(c.t, blobstore.PutObject(c.t.Context(), holder.store, testRepository, object.Object, bytes.NewReader(object.content)))
	}
	return object
}

func (r *testReplica) recordObjects(objects ...testObject) {
	r.update(func(txn *state.Txn) {
		for _, object := range objects {
			testKeys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
		}
	})
}

func (r *testReplica) hasValidCopy(object testObject) bool {
	content, err := os.ReadFile(r.store.GetPath(testRepository, object.ID))
	return err == nil && bytes.Equal(content, object.content)
}

func (c *testCluster) countValidCopies(object testObject) int {
	return len(slices.DeleteFunc(slices.Clone(c.replicas), func(replica *testReplica) bool { return !replica.hasValidCopy(object) }))
}

func (r *testReplica) confirm(objects ...blobstore.Object) ([]blobstore.Object, error) {
	gcEpoch, err := r.readGCEpoch(testRepository)
	require.NoError(r.cluster.t, err)
	return r.ConfirmLFS(r.cluster.t.Context(), testRepository, gcEpoch, objects)
}

func flipByte(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, renameio.WriteFile(path, content, 0o600)) // Repair would replace a file that is briefly absent.
}

func (r *testReplica) getGit() *gitstore.Repository {
	repository, err := r.GetRepository(testRepository)
	require.NoError(r.cluster.t, err)
	return repository
}

// createCommit stores, on this replica only, a child of parent (which may be
// zero) that adds a file. It returns the commit and its thin pack.
func (r *testReplica) createCommit(parent oid.ID) (oid.ID, []byte) {
	t := r.cluster.t
	t.Helper()
	incoming := r.getGit().NewIncoming()
	defer incoming.Discard()
	blob, err := incoming.WriteObject(object.TypeBlob, []byte(rand.Text()))
	require.NoError(t, err)
	tree, parentLine := oid.Zero, ""
	if !parent.IsZero() {
		tree, err = incoming.GetTree(parent)
		require.NoError(t, err)
		parentLine = fmt.Sprintf("parent %s\n", parent)
	}
	tree, err = incoming.EditTree(tree, []gitstore.File{{Path: blob.String(), Entry: gitstore.Entry{Mode: object.ModeFile, ID: blob}}})
	require.NoError(t, err)
	const signature = "alice <alice@example.com> 1700000000 +0000"
	commit, err := incoming.WriteObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\n%sauthor %s\ncommitter %s\n\nAdd a file\n", tree, parentLine, signature, signature))
	require.NoError(t, err)
	pack, err := incoming.BuildThinPack(t.Context(), []oid.ID{commit}, 1<<20)
	require.NoError(t, errors.Join(err, incoming.Commit()))
	return commit, pack
}

// setRef commits a ref's tip, or its deletion, with an inline pack unless that is nil.
func (r *testReplica) setRef(name string, tip oid.ID, pack []byte) {
	r.update(func(txn *state.Txn) {
		if tip.IsZero() {
			testKeys.Ref(name).Delete(txn)
		} else {
			testKeys.Ref(name).Put(txn, state.Ref{Name: name, Tip: tip})
		}
		if pack != nil {
			txn.AttachPack(testRepository, pack)
		}
	})
}

// pushSmall moves a ref to a new child of parent, whose pack rides in the log.
func (r *testReplica) pushSmall(name string, parent oid.ID) oid.ID {
	commit, pack := r.createCommit(parent)
	r.setRef(name, commit, pack)
	return commit
}

func (r *testReplica) getServedTip(name string) oid.ID {
	r.cluster.t.Helper()
	list, err := r.ListServableRefs(r.cluster.t.Context(), testRepository)
	require.NoError(r.cluster.t, err)
	ref, _ := list.Get(name)
	return ref.ID
}

func (r *testReplica) countOutboxPacks() (packCount int) {
	r.cluster.a.update(func(txn *state.Txn) { testKeys.LastEdit().Put(txn, state.Marker{}) }) // Views show a trim after the next command.
	require.NoError(r.cluster.t, r.config.State.Read(func(view *state.View) error {
		packCount = len(slices.Collect(view.ScanOutbox(0)))
		return nil
	}))
	return packCount
}
