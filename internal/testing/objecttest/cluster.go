// Package objecttest runs the components of object replication on three replicas in one process, without consensus.
package objecttest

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
	"testing/iotest"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Log orders the commands of three replicas. It is a mutex, and a command is applied to every replica before Propose returns.
type Log struct {
	T testing.TB
	// ID is the cluster's id. It is 0, as before a replica has joined, unless a test sets it.
	ID atomic.Uint64

	replicas []*Replica
	logMutex sync.Mutex
	logIndex uint64
}

// Node is a Replica with the components under test.
type Node interface {
	GetReplica() *Replica
	// StartJobs is called once all replicas exist.
	StartJobs()
}

// GetReplica implements Node.
func (r *Replica) GetReplica() *Replica { return r }

// Cluster is three nodes with real stores and peer ports.
type Cluster[R Node] struct {
	*Log
	A, B, C  R
	Replicas []R
}

// NewCluster gives replicas a, b and c the LFS stores that the three letters of storeNames name, so "xxy" makes a and
// b share one. newNode adds the components under test to each.
func NewCluster[R Node](t testing.TB, storeNames string, newNode func(*Replica) R) *Cluster[R] {
	cluster, peers, stores := &Cluster[R]{Log: &Log{T: t}}, peertest.NewCluster(t), map[byte]*blobstore.Directory{}
	for index, name := range []string{"a", "b", "c"} {
		if stores[storeNames[index]] == nil {
			store, err := blobstore.OpenDirectory(t.TempDir())
			require.NoError(t, err)
			stores[storeNames[index]] = store
		}
		replica := cluster.newReplica(name, peers, stores[storeNames[index]])
		cluster.replicas, cluster.Replicas = append(cluster.replicas, replica), append(cluster.Replicas, newNode(replica))
	}
	cluster.A, cluster.B, cluster.C = cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[2]
	cluster.replicas[0].Update(func(txn *state.Txn) { Keys.Settings().Put(txn, state.Repository{Name: Repository}) })
	for _, node := range cluster.Replicas {
		node.StartJobs()
	}
	return cluster
}

// Dependencies are what the components of gitsync and lfssync share.
type Dependencies struct {
	Jobs        *background.Runner
	Notes       *objectnotes.File
	Peers       *peerset.Set
	Directories *objectdir.Monitor
}

// NewDependencies returns those of r. The caller closes Jobs.
func (r *Replica) NewDependencies() Dependencies {
	notes, err := objectnotes.Load(r.Directory, r.Logger)
	require.NoError(r.Cluster.T, err)
	jobs := background.NewRunner(context.Background(), r.Logger)
	return Dependencies{
		Jobs: jobs, Notes: notes, Peers: peerset.New(r.Name, r.State, r.Network, jobs, r.Logger),
		Directories: objectdir.NewMonitor(r.Name, []string{r.Directory}, r.State, notes, r.Logger),
	}
}

// MainRef is the trunk.
const MainRef = "refs/heads/main"

// The repository that every test cluster has, and the longest wait for a condition.
const (
	Repository  = "game"
	Keys        = state.RepositoryKeys(Repository)
	WaitTimeout = time.Minute
)

// Replica is the stores and the peer port of one replica, and its end of the log.
type Replica struct {
	Cluster *Log
	// Role may be changed until the replica is started.
	Role      consensus.Role
	Directory string
	State     *state.Store
	GitStore  *gitstore.Store
	Network   *peer.Network
	Logger    *slog.Logger
	Name      string
	Store     *FaultyStore
	// inbound carries the bytes that peers send to this replica.
	Inbound             *netem.Link
	Address             string
	IsCutOff, IsLearner atomic.Bool
	LacksInitialCopy    atomic.Bool
	IsLagging           atomic.Bool
	ContactID           atomic.Uint64
	// BeforePropose, if set, runs once before this replica's next command.
	BeforePropose atomic.Pointer[func()]
	// BeforeReadBarrier, if set, runs in each of this replica's read barriers. What it commits is a command that was not applied yet.
	BeforeReadBarrier atomic.Pointer[func()]
}

// FaultyStore is a directory store that can be taken down.
type FaultyStore struct {
	*blobstore.Directory
	// OpenCount counts the objects that were opened.
	OpenCount atomic.Int64
	// ReadGate blocks the reads in the second half of an object while a test holds it.
	ReadGate sync.RWMutex
	// ObservePut, if set, is called at the start of each Put.
	ObservePut atomic.Pointer[func(blobstore.Object)]
	// PutGate blocks every Put while a test holds it.
	PutGate   sync.RWMutex
	IsDown    atomic.Bool
	StatCount atomic.Int64
	// AfterStat, if set, runs once, when the next Stat has its result.
	AfterStat atomic.Pointer[func()]
	// StatDelay is the time.Duration that each Stat takes.
	StatDelay atomic.Int64
	// IsUnreadable fails each read of an open object, as S3 does for a damaged one.
	IsUnreadable atomic.Bool
	// CutOffset, unless it is 0, is where the next Put or the next open object fails.
	CutOffset atomic.Int64
	// PostponesDeletes makes a Move copy the object and fail, as S3 does if its DELETE times out.
	PostponesDeletes atomic.Bool
	// StalledContent makes the store a bucket, whose PutGroup of that content lasts until StallEnd is closed.
	StalledContent atomic.Pointer[[]byte]
	StallEnd       chan struct{}
	StallCount     atomic.Int64
	// MaxDeleteDelay is the result of GetMaxDeleteDelay.
	MaxDeleteDelay atomic.Int64
}

// ErrStoreDown is the error of a store while IsDown is set.
var ErrStoreDown = errors.New("the store is down")

// Stat implements blobstore.Store.
func (s *FaultyStore) Stat(ctx context.Context, namespace string, id blobstore.ID) (blobstore.Info, error) {
	if s.StatCount.Add(1); s.IsDown.Load() {
		return blobstore.Info{}, ErrStoreDown
	}
	time.Sleep(time.Duration(s.StatDelay.Load()))
	if afterStat := s.AfterStat.Swap(nil); afterStat != nil {
		defer (*afterStat)()
	}
	return s.Directory.Stat(ctx, namespace, id)
}

// Open implements blobstore.Store.
func (s *FaultyStore) Open(ctx context.Context, namespace string, id blobstore.ID) (io.ReadSeekCloser, int64, error) {
	content, size, err := s.Directory.Open(ctx, namespace, id)
	if cutOffset := s.CutOffset.Swap(0); err == nil && cutOffset > 0 {
		return blobstore.NewRangeReader(size, func(int64) (io.ReadCloser, error) {
			return struct {
				io.Reader
				io.Closer
			}{CutReader(content, cutOffset), content}, nil
		}), size, nil
	}
	if err != nil {
		return nil, 0, err
	}
	if s.OpenCount.Add(1); !s.IsUnreadable.Load() {
		return gatedContent{content, size / 2, &s.ReadGate}, size, nil
	}
	return blobstore.NewRangeReader(size, func(int64) (io.ReadCloser, error) { return nil, blobstore.ErrUnavailable }), size, content.Close()
}

// gatedContent passes gate before each read that starts at or after gateOffset, which no read crosses.
type gatedContent struct {
	io.ReadSeekCloser
	gateOffset int64
	gate       *sync.RWMutex
}

func (c gatedContent) Read(buffer []byte) (int, error) {
	offset, err := c.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	if offset < c.gateOffset {
		return c.ReadSeekCloser.Read(buffer[:min(int64(len(buffer)), c.gateOffset-offset)])
	}
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.ReadSeekCloser.Read(buffer)
}

// Move implements blobstore.Store.
func (s *FaultyStore) Move(ctx context.Context, source, destination string, id blobstore.ID) error {
	if !s.PostponesDeletes.Load() {
		return s.Directory.Move(ctx, source, destination, id)
	}
	content, size, err := s.Directory.Open(ctx, source, id)
	if err != nil {
		return err
	}
	defer content.Close()
	return errors.Join(ErrStoreDown, blobstore.PutObject(ctx, s.Directory, destination, blobstore.Object{ID: id, Size: size}, content))
}

// GetLocation implements blobstore.Store.
func (s *FaultyStore) GetLocation() string {
	if s.StalledContent.Load() != nil {
		return "a bucket"
	}
	return s.Directory.GetLocation()
}

// GetMaxDeleteDelay implements blobstore.Store.
func (s *FaultyStore) GetMaxDeleteDelay() time.Duration {
	return time.Duration(s.MaxDeleteDelay.Load())
}

// Put implements blobstore.Store.
func (s *FaultyStore) Put(ctx context.Context, namespace string, spool *blobstore.Spool, body io.Reader) error {
	if observe := s.ObservePut.Load(); observe != nil {
		(*observe)(spool.GetObject())
	}
	s.PutGate.RLock()
	defer s.PutGate.RUnlock()
	if s.IsDown.Load() {
		// Like a real store, it still fills the spool.
		return errors.Join(ErrStoreDown, s.Directory.Put(ctx, "discarded", spool, body))
	}
	if cutOffset := s.CutOffset.Swap(0); cutOffset > 0 {
		body = CutReader(body, cutOffset)
	}
	return s.Directory.Put(ctx, namespace, spool, body)
}

// CutReader returns the first size bytes of source, and then fails like a broken connection.
func CutReader(source io.Reader, size int64) io.Reader {
	return io.MultiReader(io.LimitReader(source, size), iotest.ErrReader(io.ErrClosedPipe))
}

// WaitUntil polls condition, and fails t after WaitTimeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %s", description)
		}
	}
}

func (c *Log) newReplica(name string, peers *peertest.Cluster, store *blobstore.Directory) *Replica {
	t, directory := c.T, c.T.TempDir()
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
	replica := &Replica{
		Cluster: c, Name: name, Store: &FaultyStore{Directory: store}, Inbound: new(netem.Link),
		Role: consensus.RoleVoter, Directory: directory, State: stateStore, GitStore: git, Network: network, Logger: logger,
	}
	proxy, err := netem.Listen("127.0.0.1:0", network.GetAddress().HostPort, replica.Inbound, new(netem.Link))
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	replica.Address = proxy.GetAddress()
	return replica
}

// GetStatus shows a cut-off replica no peers that it could reach.
func (r *Replica) GetStatus() consensus.Status {
	status := consensus.Status{Name: r.Name, ClusterID: r.Cluster.ID.Load(), Leader: "a", HasQuorum: !r.IsCutOff.Load(), IsCaughtUp: true}
	status.IsLagging = r.IsLagging.Load()
	for _, replica := range r.Cluster.replicas {
		member := consensus.Member{Name: replica.Name, Address: replica.Address, Role: replica.Role}
		isReachable := replica == r || !r.IsCutOff.Load() && !replica.IsCutOff.Load()
		if !isReachable {
			member.Address = "" // Dialing fails at once.
		}
		status.Members = append(status.Members, consensus.MemberStatus{
			Member: member, IsReachable: isReachable, IsLearner: replica.IsLearner.Load(), LacksInitialCopy: replica.LacksInitialCopy.Load(),
			ContactID: replica.ContactID.Load(),
		})
	}
	return status
}

// ReadBarrier implements state.Log.
func (r *Replica) ReadBarrier(context.Context) error {
	if hook := r.BeforeReadBarrier.Load(); hook != nil {
		(*hook)()
	}
	if r.IsCutOff.Load() {
		return consensus.ErrNoQuorum
	}
	r.Cluster.logMutex.Lock()
	defer r.Cluster.logMutex.Unlock()
	return nil
}

// Propose implements state.Log.
func (r *Replica) Propose(_ context.Context, command []byte) (uint64, error) {
	if hook := r.BeforePropose.Swap(nil); hook != nil {
		(*hook)()
	}
	if r.IsCutOff.Load() {
		return 0, consensus.ErrNoQuorum
	}
	r.Cluster.logMutex.Lock()
	defer r.Cluster.logMutex.Unlock()
	r.Cluster.logIndex++
	var results []uint64
	for _, replica := range r.Cluster.replicas {
		var err error
		if results, err = replica.State.Apply(r.Cluster.logIndex, [][]byte{command}); err != nil {
			return 0, err
		}
	}
	return results[0], nil
}

// Update commits what write does.
func (r *Replica) Update(write func(*state.Txn)) {
	r.Cluster.T.Helper()
	_, err := state.NewDatabase(r.State, r).Update(r.Cluster.T.Context(), func(txn *state.Txn) error {
		write(txn)
		return nil
	})
	require.NoError(r.Cluster.T, err)
}

// Object is an LFS object with its content.
type Object struct {
	blobstore.Object
	Content []byte
}

// GenerateObject returns an object of size random bytes.
func GenerateObject(size int) Object {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return Object{blobstore.Object{ID: sha256.Sum256(content), Size: int64(size)}, content}
}

// StoreObject puts a new object in the stores of holders, and nowhere else.
func (c *Cluster[R]) StoreObject(holders ...R) Object {
	c.T.Helper()
	object := GenerateObject(1000)
	for _, holder := range holders {
		require.NoError(c.T, blobstore.PutObject(c.T.Context(), holder.GetReplica().Store, Repository, object.Object, bytes.NewReader(object.Content)))
	}
	return object
}

// RecordObjects commits a record for each of objects.
func (r *Replica) RecordObjects(objects ...Object) {
	r.Update(func(txn *state.Txn) {
		for _, object := range objects {
			Keys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
		}
	})
}

// HasValidCopy reports whether r's store has the content of object.
func (r *Replica) HasValidCopy(object Object) bool {
	content, err := os.ReadFile(r.Store.GetPath(Repository, object.ID))
	return err == nil && bytes.Equal(content, object.Content)
}

// CountValidCopies counts the replicas whose store has the content of object.
func (c *Cluster[R]) CountValidCopies(object Object) int {
	return len(slices.DeleteFunc(slices.Clone(c.replicas), func(replica *Replica) bool { return !replica.HasValidCopy(object) }))
}

// FlipByte corrupts the file at path.
func FlipByte(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, renameio.WriteFile(path, content, 0o600)) // Repair would replace a file that is briefly absent.
}

// GetGit returns r's Git objects of Repository.
func (r *Replica) GetGit() *gitstore.Repository {
	repository, err := r.GitStore.OpenRepository(Repository)
	require.NoError(r.Cluster.T, err)
	return repository
}

// CreateCommit stores, on this replica only, a child of parent (which may be
// zero) that adds a file. It returns the commit and its thin pack.
func (r *Replica) CreateCommit(parent oid.ID) (oid.ID, []byte) {
	t := r.Cluster.T
	t.Helper()
	incoming := r.GetGit().NewIncoming()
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

// SetRef commits a ref's tip, or its deletion, with an inline pack unless that is nil.
func (r *Replica) SetRef(name string, tip oid.ID, pack []byte) {
	r.Update(func(txn *state.Txn) {
		if tip.IsZero() {
			Keys.Ref(name).Delete(txn)
		} else {
			Keys.Ref(name).Put(txn, state.Ref{Name: name, Tip: tip})
		}
		if pack != nil {
			txn.AttachPack(Repository, pack)
		}
	})
}

// PushSmall moves a ref to a new child of parent, whose pack rides in the log.
func (r *Replica) PushSmall(name string, parent oid.ID) oid.ID {
	commit, pack := r.CreateCommit(parent)
	r.SetRef(name, commit, pack)
	return commit
}

// CountOutboxPacks counts the packs in r's outbox.
func (r *Replica) CountOutboxPacks() (packCount int) {
	r.Cluster.replicas[0].Update(func(txn *state.Txn) { Keys.LastEdit().Put(txn, state.Marker{}) }) // Views show a trim after the next command.
	require.NoError(r.Cluster.T, r.State.Read(func(view *state.View) error {
		packCount = len(slices.Collect(view.ScanOutbox(0)))
		return nil
	}))
	return packCount
}

// PutGroup implements blobstore.Store.
func (s *FaultyStore) PutGroup(ctx context.Context, namespace string, contents [][]byte) error {
	if stalled := s.StalledContent.Load(); stalled != nil && bytes.Equal(contents[0], *stalled) {
		s.StallCount.Add(1)
		<-s.StallEnd
	}
	if s.IsDown.Load() {
		return ErrStoreDown
	}
	return s.Directory.PutGroup(ctx, namespace, contents)
}
