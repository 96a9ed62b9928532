package ui

import (
	"bufio"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/timing"
)

const (
	// While a page is open, status also runs at these intervals: with file events, which miss a write through mmap, and without them.
	rescanInterval, pollInterval = 30 * time.Second, 3 * time.Second
	feedRestartDelay             = 2 * time.Second
	maxStatusAttempts            = 3
)

// monitor keeps the page's state current, and runs its jobs.
type monitor struct {
	ctx     context.Context
	root    string
	workers sync.WaitGroup
	// clone is only read. It is replaced, and never updated, after HEAD may have moved.
	clone atomic.Pointer[workspace.Workspace]
	// commandSlot keeps status from reading a working copy that a job has half updated.
	commandSlot *semaphore.Weighted
	pageCount   atomic.Int32
	view        viewCache
	// Each of these holds at most one request, so that a burst causes one more run.
	statusRequests, prefetchRequests, watchRequests chan struct{}

	mutex sync.Mutex
	state pageState
	// changed is closed and replaced when state changes.
	changed chan struct{}
	// isInStatus has the files of state.Status, and isSubscribed those of the listings.
	isInStatus, isSubscribed map[filekey.Key]bool
	// stopFeed ends the current watch of the locks, which followFeed then restarts.
	stopFeed context.CancelFunc
}

// startMonitor returns a monitor whose stop interrupts its commands and waits for them.
func startMonitor(ctx context.Context, clone *workspace.Workspace) (m *monitor, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	m = &monitor{
		ctx: ctx, root: clone.Repo.Root, commandSlot: semaphore.NewWeighted(1),
		statusRequests: make(chan struct{}, 1), prefetchRequests: make(chan struct{}, 1), watchRequests: make(chan struct{}, 1),
		state:   pageState{Root: clone.Repo.Root, User: clone.Server.Credentials.GetAccountName(), LocalBranch: api.EncodePath(clone.Repo.Branch)},
		changed: make(chan struct{}), isInStatus: map[filekey.Key]bool{}, isSubscribed: map[filekey.Key]bool{}, stopFeed: func() {},
	}
	m.clone.Store(clone)
	for _, work := range []func(){m.followStatus, m.followFeed, m.followFileEvents, m.prefetchAwaitedFiles} {
		m.workers.Go(work)
	}
	return m, func() {
		m.updateState(func(*pageState) { cancel() }) // No job starts after this.
		m.workers.Wait()
	}
}

func requestRun(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// updateState calls update under the mutex, and then sends the state to each page.
func (m *monitor) updateState(update func(*pageState)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.state)
	m.notifyPages()
}

// notifyPages sends the state to each page. The caller holds the mutex.
func (m *monitor) notifyPages() {
	close(m.changed)
	m.changed = make(chan struct{})
}

// reopenClone keeps the old clone if it fails. Status fails for the same reason, and reports it.
func (m *monitor) reopenClone() {
	if clone, err := workspace.Open(m.ctx, m.root, output.NewPrinter(io.Discard, io.Discard)); err == nil {
		// These caches have the decoded index, which notices a new file, and the trees that a search has decoded.
		old := m.clone.Load().Repo
		if clone.Repo.Index = old.Index; clone.Repo.Head == old.Head {
			clone.Repo.Trees = old.Trees
		}
		m.clone.Store(clone)
	}
}

// getClone notices a checkout in a terminal, after which an old clone would report an updated file as behind.
func (m *monitor) getClone() *workspace.Workspace {
	repo := m.clone.Load().Repo
	if head, err := repo.Refs.ReadHead(m.ctx); err != nil || head.Commit != repo.Head || head.Branch != repo.Branch {
		m.reopenClone()
	}
	return m.clone.Load()
}

// readStatus repeats a status during which a wait or the user's own command has updated the working copy.
// That status may have taken an updated file for an edit, which would cause a false warning.
// It also repeats a status with an unstable report. The last attempt can still have one.
func (m *monitor) readStatus(mayLockIndex bool) (result statusResult, localBranch string) {
	repo := m.clone.Load().Repo
	m.mutex.Lock()
	signatures := m.state.listSignatures()
	m.mutex.Unlock()
	for range maxStatusAttempts {
		command := newProcess(m.ctx, m.root, []string{"git", "causal", "status"})
		if !mayLockIndex {
			// A refresh of the index or of the files' modes takes index.lock, which would make the user's own Git command fail.
			command.Env = append(command.Env, "GIT_OPTIONAL_LOCKS=0")
		}
		oldIndex, _ := repo.Index.Read() // Status reports these errors.
		oldHead, _ := repo.Refs.ReadHead(m.ctx)
		result, localBranch = statusResult{}, api.EncodePath(oldHead.Branch)
		runProcess(command, &result, &result.messages)
		// Status repeats these two kinds for as long as they hold.
		isRepeated := func(n notice.Notice) bool { return n.Kind == notice.KindInfo || n.Kind == notice.KindMissing }
		if events := slices.DeleteFunc(slices.Clone(result.Notices), isRepeated); len(events) > 0 {
			m.updateState(func(state *pageState) { state.keepNotices(events) })
		}
		result.Notices = slices.DeleteFunc(result.Notices, func(n notice.Notice) bool { return !isRepeated(n) })
		hasUnstable := result.markUnstableReports(newWorkingFiles(repo), signatures)
		signatures = result.signatures
		isLocked := isIndexLocked(repo.GitDirectory)
		index, _ := repo.Index.Read()
		if head, _ := repo.Refs.ReadHead(m.ctx); !hasUnstable && !isLocked && index == oldIndex && head == oldHead || !timing.Sleep(m.ctx, statusDelay) {
			break
		}
	}
	return result, localBranch
}

// followStatus runs status on request, and periodically while a page is open.
func (m *monitor) followStatus() {
	for isFirst := true; m.commandSlot.Acquire(m.ctx, 1) == nil; isFirst = false {
		m.mutex.Lock()
		coveredSaveCount := m.state.SaveCount
		m.mutex.Unlock()
		result, localBranch := m.readStatus(isFirst)
		if len(result.Files) > maxStatusFiles {
			result.ChangesDigest = digestChanges(m.clone.Load().Repo, result.Files)
		}
		m.reopenClone()
		m.commandSlot.Release(1)
		result.limitFiles()
		interval := rescanInterval
		m.updateState(func(state *pageState) {
			if state.Status != nil && state.Status.Scope != result.Scope {
				m.stopFeed()
			}
			hasReplaced := result.replaceUnstableReports(state.listFiles())
			if result.Code == api.CodeUnauthenticated && state.Status != nil && state.LocalBranch == localBranch {
				// The user's work stays listed until they have signed in again.
				result.Files = state.Status.Files
			} else {
				state.Saves = slices.DeleteFunc(state.Saves, func(save fileReport) bool { return save.saveNumber <= coveredSaveCount })
			}
			state.Status, state.LocalBranch = &result, localBranch
			// The event of a file can have been handled since the status ended.
			hasWithdrawn := state.withdrawOutdatedReports(newWorkingFiles(m.clone.Load().Repo), filestate.MatchEveryPath)
			clear(m.isInStatus)
			for _, file := range result.Files {
				m.isInStatus[filekey.GetGroupKey(filekey.FromPath(api.DecodePath(file.Path)))] = true
			}
			if m.invalidateListings(); state.IsPolling || result.Code != "" || result.IsOffline || hasReplaced || hasWithdrawn {
				interval = pollInterval
			}
		})
		requestRun(m.watchRequests)
		for isDue := false; !isDue; {
			select {
			case <-m.ctx.Done():
				return
			case <-m.statusRequests:
				isDue = true
			case <-time.After(interval):
				isDue = m.pageCount.Load() > 0
			}
		}
	}
}

// followFeed runs "git causal locks --watch", which also keeps the clone's view current for offline work.
func (m *monitor) followFeed() {
	for isRunning := true; isRunning; isRunning = timing.Sleep(m.ctx, feedRestartDelay) {
		ctx, cancel := context.WithCancel(m.ctx)
		m.updateState(func(*pageState) { m.stopFeed = cancel })
		command := newProcess(ctx, m.root, []string{"git", "causal", "locks", "--watch"})
		// Status reports whatever makes this command fail.
		if stdout, err := command.StdoutPipe(); err == nil && command.Start() == nil {
			for lines := bufio.NewReader(stdout); ; {
				var event feedEvent
				if line, err := lines.ReadBytes('\n'); err != nil || api.UnmarshalJSON(line, &event) != nil {
					break
				}
				m.applyFeedEvent(event)
			}
			m.view.load(m.clone.Load().Store, "")
			cancel()
			_ = command.Wait()
		}
		cancel()
	}
}

// feedEvent is a line of "git causal locks --watch".
type feedEvent struct {
	View *struct {
		Scope string `json:"scope"`
	} `json:"view"`
	Records []api.Record    `json:"records"`
	Waiters []api.WaitQueue `json:"waiters"`
	Notices []notice.Notice `json:"notices"`
}

// applyFeedEvent tells no page of the files that it does not show, which in a large studio are nearly all.
func (m *monitor) applyFeedEvent(event feedEvent) {
	if event.View != nil {
		m.view.load(m.clone.Load().Store, event.View.Scope)
	} else if event.Records != nil {
		m.view.mergeRecords(event.Records)
	}
	m.mutex.Lock()
	affectsStatus, affectsListing := event.View != nil || event.Waiters != nil, len(event.Notices) > 0
	for _, record := range event.Records {
		key := filekey.FromPath(record.Path)
		affectsStatus = affectsStatus || record.Owner == m.state.User || m.isInStatus[filekey.GetGroupKey(key)]
		affectsListing = affectsListing || m.isSubscribed[key] || m.isSubscribed[everyPath]
	}
	m.mutex.Unlock()
	if affectsListing {
		m.updateState(func(state *pageState) { state.keepNotices(event.Notices); m.invalidateListings() })
	}
	if affectsStatus {
		requestRun(m.statusRequests)
	}
}

// everyPath stands for all paths in subscribeToPaths.
const everyPath = ""

// subscribeToPaths makes the next record of one of paths invalidate the listings.
func (m *monitor) subscribeToPaths(paths []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, path := range paths {
		m.isSubscribed[filekey.GetGroupKey(filekey.FromPath(path))], m.isSubscribed[filekey.FromPath(path)] = true, true
	}
}

// invalidateListings makes each page and the prefetch ask again, which renews their subscriptions. The caller holds the mutex.
func (m *monitor) invalidateListings() {
	m.state.ListingVersion++
	clear(m.isSubscribed)
	requestRun(m.prefetchRequests)
}
