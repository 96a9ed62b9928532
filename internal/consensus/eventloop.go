package consensus

import (
	"sync/atomic"
	"time"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/panics"
)

const (
	eventQueueLength = 8192
	// maxIdleWorkerCount covers a log write, an apply and a spare.
	maxIdleWorkerCount = 3
)

// event is an input of a session. task is blocking work of a session, and returns the event that reports its end.
type (
	event func(*session)
	task  func() event
)

// eventLoop runs the events of a session one at a time. It works in turns: a turn runs all queued events, drains
// the core and performs its output, so those events share one batch, one write and one barrier round.
//
// The goroutine that posts an event runs the turn itself if none is running, and a worker goes on with a task that its
// turn has started. Passing the work to another goroutine would wake a thread on an idle machine, and would wait
// behind all requests in Go's run queue on a busy one.
//
// Invariants:
//  1. Only the goroutine that has set isBusy uses the session. runSession holds it between sessions.
//  2. Whoever clears isBusy then checks events, so no event is left waiting for the next tick.
//  3. A turn never blocks.
//  4. A panic in a turn ends the process, also on the goroutine of a request, which recovers its own.
type eventLoop struct {
	events  chan event
	isBusy  atomic.Bool
	session *session
	// isDrainScheduled is true if drainTimer will start a turn soon. drainAt is its deadline.
	isDrainScheduled atomic.Bool
	drainTimer       *time.Timer
	drainAt          time.Time
	// needsTurn and sessionEnded wake runSession. Both have a capacity of one.
	needsTurn, sessionEnded chan struct{}
	// tasks is unbuffered, and read by idleWorkerCount workers.
	tasks           chan task
	idleWorkerCount atomic.Int32
	// loopDone is closed after the last session.
	loopDone chan struct{}
}

func newEventLoop() *eventLoop {
	l := &eventLoop{
		events:       make(chan event, eventQueueLength),
		drainTimer:   time.NewTimer(core.TickInterval),
		needsTurn:    make(chan struct{}, 1),
		sessionEnded: make(chan struct{}, 1),
		tasks:        make(chan task),
		loopDone:     make(chan struct{}),
	}
	l.isBusy.Store(true)
	return l
}

// runSession returns when s has ended. Meanwhile it runs the turns that timers ask for or other goroutines leave.
func (l *eventLoop) runSession(s *session) {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	l.session = s
	l.finishTurn()
	for {
		select {
		case <-l.sessionEnded:
			return
		case <-l.needsTurn:
		case <-ticker.C:
		case <-l.drainTimer.C:
			// A running turn may have read the clock before the deadline, so an event makes another follow it.
			l.isDrainScheduled.Store(false)
			select {
			case l.events <- func(*session) {}:
			default:
			}
		}
		l.startTasks(l.tryTurn())
	}
}

// tryTurn runs a turn unless one is running, and returns the tasks that it has started.
func (l *eventLoop) tryTurn() []task {
	if !l.isBusy.CompareAndSwap(false, true) {
		return nil
	}
	defer panics.EndProcess()
	s := l.session
	s.advanceClock()
	for range len(l.events) {
		(<-l.events)(s)
	}
	output := s.core.Drain()
	l.scheduleDrain(s.clockTime, output.DrainDelay)
	s.performOutput(output)
	tasks := s.newTasks
	s.newTasks = nil
	if s.hasEnded() {
		l.sessionEnded <- struct{}{}
	} else {
		l.finishTurn()
	}
	return tasks
}

func (l *eventLoop) finishTurn() {
	l.isBusy.Store(false)
	if len(l.events) > 0 {
		select {
		case l.needsTurn <- struct{}{}:
		default:
		}
	}
}

// scheduleDrain sets the timer to delay after now, or stops it if delay is 0.
func (l *eventLoop) scheduleDrain(now time.Time, delay time.Duration) {
	switch drainAt := now.Add(delay); {
	case delay == 0:
		if l.isDrainScheduled.Swap(false) {
			l.drainTimer.Stop()
		}
	case !l.isDrainScheduled.Swap(true) || !drainAt.Equal(l.drainAt):
		l.drainAt = drainAt
		l.drainTimer.Reset(delay)
	}
}

func (l *eventLoop) startTasks(tasks []task) {
	for _, next := range tasks {
		select {
		case l.tasks <- next:
		default:
			go l.runWorker(next)
		}
	}
}

// runWorker runs next and further tasks. Unlike a new goroutine for each, it grows its stack only once.
func (l *eventLoop) runWorker(next task) {
	for next != nil {
		l.queueEvent(next())
		if tasks := l.tryTurn(); len(tasks) > 0 {
			next = tasks[len(tasks)-1]
			l.startTasks(tasks[:len(tasks)-1])
		} else {
			next = l.waitForTask()
		}
	}
}

// waitForTask returns nil if the worker is not needed.
func (l *eventLoop) waitForTask() task {
	defer l.idleWorkerCount.Add(-1)
	if l.idleWorkerCount.Add(1) > maxIdleWorkerCount {
		return nil
	}
	select {
	case next := <-l.tasks:
		return next
	case <-l.loopDone:
		return nil
	}
}

// queueEvent drops next if the loop ends first.
func (l *eventLoop) queueEvent(next event) {
	select {
	case l.events <- next:
	default:
		select {
		case l.events <- next:
		case <-l.loopDone:
		}
	}
}

// postEvent runs next now, or queues it for the next turn.
func (l *eventLoop) postEvent(next event) {
	l.queueEvent(next)
	l.startTasks(l.tryTurn())
}

// postRequest is postEvent for a command or a barrier. While the core paces its messages, it would only hold the
// request until the scheduled turn.
func (l *eventLoop) postRequest(next event) {
	l.queueEvent(next)
	if !l.isDrainScheduled.Load() {
		l.startTasks(l.tryTurn())
	}
}

// runEvent runs next and waits for it. It returns false if the loop ended first.
func (l *eventLoop) runEvent(next event) bool {
	done := make(chan struct{})
	l.postEvent(func(s *session) {
		next(s)
		close(done)
	})
	select {
	case <-done:
	case <-l.loopDone:
	}
	return isClosed(done)
}
