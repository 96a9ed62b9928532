package withdrawal

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/durable"
)

// abandonedGrantsName is the file in the journal's directory that has the abandoned grants.
const abandonedGrantsName = "abandoned-grants"

// lockOwner is a user of one repository.
type lockOwner struct {
	Repository string `cbor:"1,keyasint"`
	User       string `cbor:"2,keyasint"`
}

// GetLockOwner returns the caller of request in its repository.
func GetLockOwner(request evaluation.Request) lockOwner {
	return lockOwner{request.Repository, request.Caller.Name}
}

// Grant describes the new locks of one evaluation of a lock request.
type Grant struct {
	Owner     lockOwner      `cbor:"1,keyasint"`
	RequestID string         `cbor:"2,keyasint,omitempty"`
	Locks     []ProposedLock `cbor:"3,keyasint"`
	// ReadSequence is that of the evaluation's view, and so is below the version of Locks.
	ReadSequence uint64 `cbor:"4,keyasint"`
	// ListedSequence is that of the newest view in which this replica had shown Owner their locks
	// when it abandoned the grant.
	ListedSequence uint64 `cbor:"5,keyasint,omitempty"`

	// lockIDs indexes Locks for hasLock.
	lockIDs     map[string]bool
	lockIDsOnce sync.Once
}

func (g *Grant) hasLock(lockID string) bool {
	g.lockIDsOnce.Do(func() {
		g.lockIDs = make(map[string]bool, len(g.Locks))
		for _, lock := range g.Locks {
			g.lockIDs[lock.ID] = true
		}
	})
	return g.lockIDs[lockID]
}

// ProposedLock is one new lock of a Grant.
type ProposedLock struct {
	ID string `cbor:"1,keyasint"`
	// LinkCount is state.File.LinkCount at the grant.
	LinkCount int `cbor:"2,keyasint"`
}

// abandonedGrants has the grants that this replica proposed and did not report to their clients, until
// they are withdrawn. They are kept on disk for a restart during a partition. It is safe for concurrent use.
type abandonedGrants struct {
	path string
	// saveMutex orders the writes of path.
	saveMutex sync.Mutex
	// isSaveFailing keeps the retries of a save from filling the log.
	isSaveFailing atomic.Bool

	mutex           sync.Mutex
	grantsByOwner   map[lockOwner][]*Grant
	listedSequences map[lockOwner]uint64
	isDirty         bool
}

// openAbandonedGrants returns a usable, empty value with its error.
func openAbandonedGrants(path string) (*abandonedGrants, error) {
	opened := &abandonedGrants{
		path: path, grantsByOwner: map[lockOwner][]*Grant{}, listedSequences: map[lockOwner]uint64{},
	}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return opened, nil
	}
	var grants []*Grant
	if err == nil {
		err = decodeGrants(encoded, &grants)
	}
	if err != nil {
		return opened, fmt.Errorf("read %s: %w", path, err)
	}
	for _, grant := range grants {
		opened.grantsByOwner[grant.Owner] = append(opened.grantsByOwner[grant.Owner], grant)
	}
	return opened, nil
}

func decodeGrants(encoded []byte, grants *[]*Grant) error {
	decoder, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: api.MaxBatchSize}.DecMode()
	if err != nil {
		return err
	}
	return decoder.Unmarshal(encoded, grants)
}

func (a *abandonedGrants) addGrant(grant *Grant) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	grant.ListedSequence = a.listedSequences[grant.Owner]
	a.grantsByOwner[grant.Owner] = append(a.grantsByOwner[grant.Owner], grant)
	a.isDirty = true
}

func (a *abandonedGrants) removeGrant(grant *Grant) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isRemoved := func(other *Grant) bool { return other == grant }
	remaining := slices.DeleteFunc(a.grantsByOwner[grant.Owner], isRemoved)
	a.grantsByOwner[grant.Owner], a.isDirty = remaining, true
	if len(remaining) == 0 {
		delete(a.grantsByOwner, grant.Owner)
	}
}

func (a *abandonedGrants) listGrants() []*Grant {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(a.grantsByOwner))...)
}

func (a *abandonedGrants) listGrantsOf(owner lockOwner) []*Grant {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.grantsByOwner[owner])
}

// recordStaleListing is recordListing for a reply that omits the locks of the grants that are abandoned already.
func (a *abandonedGrants) recordStaleListing(owner lockOwner, sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.listedSequences[owner] = max(a.listedSequences[owner], sequence)
}

// recordListing notes that owner is shown their locks as of sequence, for the grants that are
// abandoned later. It returns false, and notes nothing, if one of theirs is abandoned already.
func (a *abandonedGrants) recordListing(owner lockOwner, sequence uint64) (isRecorded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.grantsByOwner[owner]) > 0 {
		return false
	}
	a.listedSequences[owner] = max(a.listedSequences[owner], sequence)
	return true
}

// saveChanges returns once all earlier changes are on disk. Concurrent calls share one write.
func (a *abandonedGrants) saveChanges() (err error) {
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	a.mutex.Lock()
	isDirty := a.isDirty
	a.isDirty = false
	a.mutex.Unlock()
	if !isDirty {
		return nil
	}
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.isDirty = a.isDirty || err != nil
	}()
	encoded, err := cbor.Marshal(a.listGrants())
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(a.path, encoded, 0o600); err != nil {
		return err
	}
	return durable.SyncPaths(filepath.Dir(a.path))
}
