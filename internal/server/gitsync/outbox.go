package gitsync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Ingester stores the packs that ride in the log.
type Ingester struct {
	state       *state.Store
	catalog     *Repositories
	directories *objectdir.Monitor
	peers       *peerset.Set
	jobs        *background.Runner
	logger      *slog.Logger
	outbox      *outbox
}

// lacksSpace reports whether a pack of repository is blocked by a full disk.
func (o *outbox) lacksSpace(repository string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(o.tasks, func(task *ingestionTask) bool {
		return task.failure != nil && task.failure.isDiskFull && task.failure.concerns(repository)
	})
}

// HasReceivedObject reports whether EnsureObjects would find id without a peer. A
// cut-off replica does not search a long backlog for it, and answers false.
func (i *Ingester) HasReceivedObject(ctx context.Context, name string, id oid.ID) (bool, error) {
	repository, err := i.catalog.openGitRepository(name)
	if err != nil {
		return false, err
	}
	absent, err := i.listUnreceived(ctx, repository, []oid.ID{id}, true)
	return len(absent) == 0, err
}

// listUnreceived returns the ids that are in neither the store nor the outbox. If
// they are optional, a cut-off replica returns those behind a long backlog too.
func (i *Ingester) listUnreceived(ctx context.Context, repository *gitRepository, ids []oid.ID, areOptional bool) ([]oid.ID, error) {
	if ids = repository.listAbsent(ids); len(ids) == 0 {
		return nil, nil
	}
	sequence, err := i.queueArrivals()
	for index := 0; index < len(ids) && err == nil; index++ {
		err = i.waitForOutbox(ctx, gitObject{repository, ids[index]}, sequence, areOptional)
	}
	if err != nil {
		return nil, err
	}
	return repository.listAbsent(ids), nil
}

const (
	// outboxFlushInterval is how long ingested packs collect in the Git store's
	// memory before they become one pack file.
	outboxFlushInterval = 5 * time.Second
	// maxShortBacklog is the number of commands for which a cut-off replica waits before it uses older tips.
	maxShortBacklog = 8
	// quorumCheckInterval is how often a request that can do without its objects checks for a cut.
	quorumCheckInterval = 100 * time.Millisecond
)

// outbox schedules the ingestion of the packs that rode in the log.
//
// Commands are ingested in parallel, oldest first, so a large pack delays only those that build on it. The
// Git store accepts a pack only if it has all that the pack references, so any order is safe. A pack that
// lacks an object is blocked until another pack or a pull supplies it, and is not trimmed meanwhile.
type outbox struct {
	arrivals    background.Signal
	needsRewind atomic.Bool // every pack must be ingested again

	// trimMutex is held by a trim, and by a prune to keep trims out.
	trimMutex sync.Mutex

	mutex sync.Mutex
	// cursor is the sequence number up to which every pack is stored or in tasks.
	cursor uint64
	// tasks is in the order of the log.
	tasks           []*ingestionTask
	freeWorkerCount int
	waiters         []*outboxWaiter
	hasUntrimmed    bool
	// blockedTasks indexes tasks by the object that they lack. It may also have tasks that are no longer blocked.
	blockedTasks map[gitObject][]*ingestionTask
}

// ingestionTask is one command with packs that are not stored. They stay in the state until a worker needs them.
type ingestionTask struct {
	sequence uint64
	// storedCount is the number of the command's leading packs that need no further attempt.
	storedCount int
	isRunning   bool
	// failure is nil unless the task is blocked.
	failure *packFailure
	// lastMissing is the object that blocked the task last.
	lastMissing oid.ID
}

type packFailure struct {
	repositoryName string
	// missing is zero if the cause is not an absent object. Only a repair retries such a pack.
	missing    gitObject
	isDiskFull bool
}

// gitObject is an object of a repository. The zero value is never present.
type gitObject struct {
	repository *gitRepository
	id         oid.ID
}

func (o gitObject) isPresent() bool { return o.repository != nil && o.repository.HasObject(o.id) }

// outboxWaiter waits until object is present, or every task up to sequence is blocked or finished.
type outboxWaiter struct {
	object   gitObject
	sequence uint64
	done     chan struct{}
}

func newOutbox() *outbox {
	return &outbox{
		arrivals: background.NewSignal(), freeWorkerCount: max(2, budget.CountCores()/2), blockedTasks: map[gitObject][]*ingestionTask{},
	}
}

// queueArrivals starts the ingestion of the packs in local state. It returns the sequence number of that state.
func (i *Ingester) queueArrivals() (sequence uint64, err error) {
	box := i.outbox
	box.mutex.Lock()
	defer box.mutex.Unlock()
	if box.needsRewind.Swap(false) {
		box.cursor, box.tasks = 0, nil
		clear(box.blockedTasks)
	}
	err = i.state.Read(func(view *state.View) error {
		for pack := range view.ScanOutbox(box.cursor) {
			if pack.Sequence > box.cursor { // One command may have several packs.
				box.tasks = append(box.tasks, &ingestionTask{sequence: pack.Sequence})
				box.cursor = pack.Sequence
			}
		}
		sequence = view.GetSequence()
		return nil
	})
	if err == nil {
		box.cursor = max(box.cursor, sequence)
	}
	i.startWorkersLocked()
	return sequence, err
}

// advanceOutboxLocked follows an addition of unknown objects to a Git store. It looks up an object for each blocked task.
func (i *Ingester) advanceOutboxLocked() {
	box := i.outbox
	clear(box.blockedTasks)
	for _, task := range box.tasks {
		box.recheckTaskLocked(task)
	}
	i.dispatchOutboxLocked()
}

// recheckTaskLocked unblocks task if the object that it lacked is present, and otherwise adds it to blockedTasks.
func (o *outbox) recheckTaskLocked(task *ingestionTask) {
	switch {
	case task.failure == nil || task.failure.missing == gitObject{}:
	case task.failure.missing.isPresent():
		task.failure = nil
	default:
		o.blockedTasks[task.failure.missing] = append(o.blockedTasks[task.failure.missing], task)
	}
}

// dispatchOutboxLocked starts the tasks that are not blocked, and releases the waiters that are done.
func (i *Ingester) dispatchOutboxLocked() {
	box := i.outbox
	isPresent := map[gitObject]bool{}
	checkPresence := func(object gitObject) bool {
		if _, isKnown := isPresent[object]; !isKnown {
			isPresent[object] = object.isPresent()
		}
		return isPresent[object]
	}
	i.startWorkersLocked()
	firstActive := box.findFirstActiveLocked()
	box.waiters = slices.DeleteFunc(box.waiters, func(waiter *outboxWaiter) bool {
		isDone := waiter.sequence < firstActive || checkPresence(waiter.object)
		if isDone {
			close(waiter.done)
		}
		return isDone
	})
}

func (i *Ingester) advanceOutbox() {
	i.outbox.mutex.Lock()
	defer i.outbox.mutex.Unlock()
	i.advanceOutboxLocked()
}

// findFirstActiveLocked returns the sequence number of the oldest task that is not blocked, or math.MaxUint64.
func (o *outbox) findFirstActiveLocked() uint64 {
	for _, task := range o.tasks {
		if task.failure == nil {
			return task.sequence
		}
	}
	return math.MaxUint64
}

func (i *Ingester) startWorkersLocked() {
	box := i.outbox
	for _, task := range box.tasks {
		if box.freeWorkerCount <= 0 || i.jobs.GetContext().Err() != nil {
			return
		}
		if !task.isRunning && task.failure == nil {
			task.isRunning = true
			box.freeWorkerCount--
			i.jobs.Spawn(func() { i.runTask(task) })
		}
	}
}

func (i *Ingester) runTask(task *ingestionTask) {
	added, failure := i.ingestPacks(task)
	box := i.outbox
	box.mutex.Lock()
	defer box.mutex.Unlock()
	box.freeWorkerCount++
	box.hasUntrimmed, task.isRunning, task.failure = true, false, failure
	// A rewind may have replaced the task.
	if index := slices.Index(box.tasks, task); index >= 0 && failure == nil {
		box.tasks = slices.Delete(box.tasks, index, index+1)
	}
	// Rechecking all blocked tasks here would take time quadratic in the backlog of a branch.
	box.recheckTaskLocked(task)
	for _, object := range added {
		dependents := box.blockedTasks[object]
		delete(box.blockedTasks, object)
		for _, dependent := range dependents {
			box.recheckTaskLocked(dependent)
		}
	}
	i.dispatchOutboxLocked()
}

// ingestPacks stores the remaining packs of task in order. It returns their new objects, and nil if none failed.
func (i *Ingester) ingestPacks(task *ingestionTask) (added []gitObject, _ *packFailure) {
	packs, err := i.readPacks(task.sequence)
	failure := &packFailure{}
	var repository *gitRepository
	for err == nil && task.storedCount < len(packs) {
		pack := packs[task.storedCount]
		failure.repositoryName = pack.Repository
		if repository, err = i.catalog.openGitRepository(pack.Repository); err != nil {
			break
		}
		var incoming *gitstore.Incoming
		if incoming, err = repository.ReceiveInlinePack(i.jobs.GetContext(), pack.Data); err == nil {
			err = incoming.VisitIDs(func(id oid.ID) error {
				added = append(added, gitObject{repository, id})
				return nil
			})
		}
		if err = commitReceived(incoming, err); err == nil {
			task.storedCount++
		}
	}
	missing, isMissing := errors.AsType[*gitstore.MissingObjectError](err)
	switch {
	case err == nil:
		return added, nil
	// If the store lists an object that it cannot read, a retry whenever it is present would never end.
	case isMissing && (missing.ID != task.lastMissing || !repository.HasObject(missing.ID)):
		failure.missing, task.lastMissing = gitObject{repository, missing.ID}, missing.ID
	case diskspace.IsFull(err):
		failure.isDiskFull = true // The repair logs it.
	case i.jobs.GetContext().Err() == nil:
		i.logger.Error("cannot ingest a pack from the log",
			"repository", failure.repositoryName, "sequence", task.sequence, "error", err)
	}
	return added, failure
}

func (i *Ingester) readPacks(sequence uint64) (packs []state.InlinePack, err error) {
	err = i.state.Read(func(view *state.View) error {
		for pack := range view.ScanOutbox(sequence - 1) {
			if pack.Sequence != sequence {
				break
			}
			packs = append(packs, pack)
		}
		return nil
	})
	return packs, err
}

// ReceivePack checks a pack of accepted objects and adds its objects to repository.
func ReceivePack(ctx context.Context, repository *gitstore.Repository, pack io.Reader) error {
	return commitReceived(repository.ReceiveAccepted(ctx, pack))
}

func commitReceived(incoming *gitstore.Incoming, err error) error {
	defer incoming.Discard()
	if err != nil {
		return err
	}
	return incoming.Commit()
}

// IngestOutbox returns once every pack that was in local state at the call is stored or blocked.
func (i *Ingester) IngestOutbox(ctx context.Context) error {
	sequence, err := i.queueArrivals()
	if err != nil {
		return err
	}
	return i.waitForOutbox(ctx, gitObject{}, sequence, false)
}

// waitForOutbox waits as an outboxWaiter. With isOptional, a cut-off replica does not wait for a long backlog.
func (i *Ingester) waitForOutbox(ctx context.Context, object gitObject, sequence uint64, isOptional bool) error {
	box := i.outbox
	waiter := &outboxWaiter{object: object, sequence: sequence, done: make(chan struct{})}
	if !box.addWaiter(waiter) {
		return nil
	}
	defer budget.Pause(ctx)()
	var quorumChecks <-chan time.Time
	if isOptional {
		quorumChecks = time.Tick(quorumCheckInterval)
	}
	for ctx.Err() == nil && i.jobs.GetContext().Err() == nil {
		if isOptional && !i.peers.GetStatus().HasQuorum && box.hasLongBacklog() {
			box.removeWaiter(waiter)
			return nil
		}
		select {
		case <-waiter.done:
			return nil
		case <-quorumChecks:
		case <-ctx.Done():
		case <-i.jobs.GetContext().Done():
		}
	}
	box.removeWaiter(waiter)
	return fmt.Errorf("%w: this replica is still storing the Git objects of recent pushes: %w",
		peerset.ErrUnavailable, errors.Join(ctx.Err(), i.jobs.GetContext().Err()))
}

// addWaiter returns false if waiter need not wait.
func (o *outbox) addWaiter(waiter *outboxWaiter) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if waiter.sequence < o.findFirstActiveLocked() || waiter.object.isPresent() {
		return false
	}
	o.waiters = append(o.waiters, waiter)
	return true
}

func (o *outbox) removeWaiter(waiter *outboxWaiter) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.waiters = slices.DeleteFunc(o.waiters, func(other *outboxWaiter) bool { return other == waiter })
}

// hasLongBacklog reports whether more than maxShortBacklog tasks are not blocked.
func (o *outbox) hasLongBacklog() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	activeCount := 0
	for _, task := range o.tasks {
		if task.failure == nil {
			activeCount++
		}
	}
	return activeCount > maxShortBacklog
}

// hasFailedPacks reports whether a pack of repository is blocked although no earlier task can supply anything.
func (o *outbox) hasFailedPacks(repository string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, task := range o.tasks {
		if task.failure == nil {
			return false
		}
		if task.failure.concerns(repository) {
			return true
		}
	}
	return false
}

// concerns is true of every repository if the packs could not be read from the state.
func (f *packFailure) concerns(repository string) bool {
	return f.repositoryName == repository || f.repositoryName == ""
}

// retryFailedPacks attempts a repository's blocked packs again. It skips
// those up to completeSequence, as of which the Git store has everything.
func (i *Ingester) retryFailedPacks(ctx context.Context, repository string, completeSequence uint64) error {
	box := i.outbox
	box.mutex.Lock()
	for _, task := range box.tasks {
		switch failure := task.failure; {
		case failure == nil || !failure.concerns(repository):
		case task.sequence <= completeSequence && failure.repositoryName == repository:
			task.failure, task.storedCount = nil, task.storedCount+1
		case failure.missing == gitObject{}:
			task.failure = nil
		}
	}
	i.advanceOutboxLocked()
	box.mutex.Unlock()
	return i.IngestOutbox(ctx)
}

// TrimOutbox makes the ingested packs durable and then drops them from the state.
func (i *Ingester) TrimOutbox(context.Context) error {
	box := i.outbox
	box.trimMutex.Lock()
	defer box.trimMutex.Unlock()
	box.mutex.Lock()
	sequence, hasUntrimmed := box.cursor, box.hasUntrimmed
	if len(box.tasks) > 0 {
		sequence = box.tasks[0].sequence - 1
	}
	if box.needsRewind.Load() {
		sequence = 0
	}
	box.hasUntrimmed = false
	box.mutex.Unlock()
	if !hasUntrimmed {
		return nil
	}
	var err error
	i.catalog.repositories.Range(func(_, repository any) bool {
		err = errors.Join(err, repository.(*gitRepository).Flush())
		return true
	})
	// A later mount would hide the packs that were flushed to a bare mount point.
	if err = errors.Join(err, i.directories.CheckGitAttachment()); err != nil {
		box.mutex.Lock()
		defer box.mutex.Unlock()
		box.hasUntrimmed = true
		return err
	}
	i.state.TrimOutbox(sequence)
	return nil
}

// ObserveGitEvent runs on the goroutine that applies the log, so it only takes notes.
func (i *Ingester) ObserveGitEvent(event *state.Event) {
	if event.IsReset {
		i.outbox.needsRewind.Store(true)
		i.catalog.repositories.Range(func(_, repository any) bool {
			repository.(*gitRepository).invalidate()
			return true
		})
	}
	for _, change := range event.Refs {
		// A repository that is not open yet reads all its refs when it opens.
		if repository, ok := i.catalog.repositories.Load(change.Repository); ok {
			repository.(*gitRepository).refs.markChanged(change.Name)
		}
	}
	if event.HasPacks {
		i.outbox.arrivals.Notify()
	}
}
