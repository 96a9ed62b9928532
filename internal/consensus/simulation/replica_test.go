package simulation

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/storage"
	"causal.example/causal/internal/consensus/wal"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/storage/state"
)

// replica is a machine: a name, a disk and at most one process.
type replica struct {
	world   *world
	name    string
	disk    disk
	process *process
	// syncDelay is added to every log write.
	syncDelay time.Duration
	// applyDelay is added to every apply.
	applyDelay time.Duration
	hasNoSeeds bool
}

func newReplica(w *world, name string) *replica {
	return &replica{world: w, name: name, disk: newDisk()}
}

func (r *replica) getMember(role core.Role) core.Member {
	return core.Member{Name: r.name, Address: r.name + ":1", Role: role}
}

func (r *replica) getStatus() core.Status {
	if r.process == nil {
		return core.Status{Name: r.name}
	}
	return r.process.status
}

func (r *replica) getLogOptions() wal.Options {
	return wal.Options{FS: r.disk.log, Directory: "/log", SegmentBytes: 8 << 10, IsSynchronous: true}
}

func (r *replica) openMachine() observedMachine {
	store, err := state.Open("/state", state.Options{FS: r.disk.state, CacheSize: 1 << 20, MemTableSize: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(err)
	return observedMachine{Store: store, checker: r.world.checker}
}

func (r *replica) bootstrapCluster(members []core.Member) {
	machine := r.openMachine()
	requireNoError(storage.Bootstrap(r.getLogOptions(), machine, r.name, members, r.world.random))
	requireNoError(machine.Close())
}

func (r *replica) startProcess() { r.startSession(r.openMachine(), nil) }

// startSession starts a Core as package consensus does. previous is the Core that must rejoin, or nil.
func (r *replica) startSession(machine observedMachine, previous *core.Core) {
	w, options := r.world, r.getLogOptions()
	p := &process{replica: r, machine: machine, logFS: &failingFS{FS: options.FS}, clock: w.now}
	options.FS = p.logFS
	config := core.Config{Name: r.name, RetainedLogBytes: w.retainedLogBytes, Random: w.random, Logger: w.logger.With("replica", r.name)}
	config.ArchiveBytes = 16 * w.retainedLogBytes
	for _, other := range w.replicas {
		config.Seeds = append(config.Seeds, core.Destination{Name: other.name, Address: other.name + ":1"})
	}
	if r.hasNoSeeds {
		config.Seeds = nil
	}
	err := storage.ErrUnusable
	if previous == nil {
		p.storage, config.Recovered, err = storage.Open(options, machine)
	} else {
		config.KnownTable = previous.GetKnownTable()
	}
	if errors.Is(err, storage.ErrUnusable) {
		w.logger.Info("simulation", "event", "erase the log", "replica", r.name, "reason", err)
		p.storage, err = storage.OpenEmpty(options, machine)
	}
	requireNoError(err)
	p.core, err = core.New(config)
	requireNoError(err)
	r.process, p.durableState = p, config.Recovered.State
	p.scheduleTick()
}

// endProcess ends the process, if any, without a sign to its peers. What it wrote stays in the page cache.
func (r *replica) endProcess() {
	if p := r.process; p != nil {
		r.process = nil
		p.closeStorage()
		requireNoError(p.machine.Close())
	}
}

// closeStorage closes p.storage once. Close returns the error of the log's background tasks, which can be errInjected.
func (p *process) closeStorage() (hasInjectedFailure bool) {
	if p.storage == nil {
		return false
	}
	err := p.storage.Close()
	if p.storage = nil; !errors.Is(err, errInjected) {
		requireNoError(err)
	}
	return err != nil
}

func (r *replica) killProcess() {
	r.endProcess()
	r.resetConnections()
}

func (r *replica) cutPower() {
	r.endProcess()
	r.disk = r.disk.cloneDurable()
}

// resetConnections lets the peers see the end of each connection from r.
func (r *replica) resetConnections() {
	for _, other := range r.world.replicas {
		if p, path := other.process, r.world.getLink(r.name, other.name); p != nil && !path.isCut {
			p.scheduleInput(r.world.drawDelay(path, core.ControlStream, false), func() { p.core.ReportDisconnect(r.name) })
		}
	}
}

// process performs one Core's output in virtual time.
type process struct {
	replica *replica
	core    *core.Core
	storage *storage.Storage
	machine observedMachine
	logFS   *failingFS
	staged  storage.StagedSnapshot
	status  core.Status
	// durableState is the last state that the log has stored.
	durableState *wire.ReplicaState
	// pendingCount is the number of commands and barriers without a reply.
	pendingCount int
	// clock is the time of the last input.
	clock       time.Duration
	pausedUntil time.Duration
	// pausedSteps wait for the end of the pause.
	pausedSteps []func()
	// isDrainScheduled is true while inputs wait to be processed together.
	isDrainScheduled bool
	// drainAt is the time of the last Drain that the core has asked for.
	drainAt time.Duration
}

// scheduleStep runs step after delay, unless the process has ended, and not while it is paused.
func (p *process) scheduleStep(delay time.Duration, step func()) {
	p.replica.world.scheduleEvent(delay, func() { p.runStep(step) })
}

func (p *process) runStep(step func()) {
	switch now := p.replica.world.now; {
	case p.replica.process != p:
	case now < p.pausedUntil:
		if p.pausedSteps = append(p.pausedSteps, step); len(p.pausedSteps) == 1 {
			p.replica.world.scheduleEvent(p.pausedUntil-now, p.resumeSteps)
		}
	default:
		step()
	}
}

// resumeSteps runs the steps that a pause has held, unless another pause has begun.
func (p *process) resumeSteps() {
	steps := p.pausedSteps
	p.pausedSteps = nil
	for _, step := range steps {
		p.runStep(step)
	}
}

// handleInput passes an input to the core. Inputs that arrive close together share one Drain.
func (p *process) handleInput(input func()) {
	p.runStep(func() {
		w := p.replica.world
		p.core.AdvanceClock(w.now - p.clock)
		p.clock = w.now
		input()
		if !p.isDrainScheduled {
			p.isDrainScheduled = true
			p.scheduleStep(w.drawDuration(w.syncLatency/10), p.performOutput)
		}
	})
}

func (p *process) scheduleInput(delay time.Duration, input func()) {
	p.replica.world.scheduleEvent(delay, func() { p.handleInput(input) })
}

func (p *process) scheduleTick() { p.scheduleInput(core.TickInterval, p.scheduleTick) }

func (p *process) performOutput() {
	r, w, output := p.replica, p.replica.world, p.core.Drain()
	p.isDrainScheduled, p.status = false, p.core.GetStatus()
	w.checker.checkStatus(p.status)
	for _, message := range output.Messages {
		checkVoteIsDurable(message.Envelope.GetRaft(), p.durableState)
		w.sendMessage(r.name, message)
	}
	if output.Write != nil {
		p.startWrite(output.Write)
	}
	if output.Apply != nil {
		p.startApply(output.Apply)
	}
	if output.DrainDelay > 0 && p.drainAt <= w.now {
		p.drainAt = w.now + output.DrainDelay
		p.scheduleInput(output.DrainDelay, func() {})
	}
	if output.Read != nil {
		p.scheduleStep(w.drawDuration(w.syncLatency), func() {
			w.counts["archive read"]++
			entries, err := p.storage.Read(output.Read)
			requireNoError(err)
			if w.lossRate > 0 && len(entries) > 0 {
				// A simulated log is smaller than one read.
				entries = entries[:1+w.random.IntN(len(entries))]
			}
			p.scheduleInput(w.drawDuration(w.syncLatency), func() { p.core.FinishRead(entries) })
		})
	}
	if output.ShouldFlush {
		p.scheduleStep(w.drawDuration(100*time.Millisecond), func() {
			w.counts["compaction"]++
			index, err := p.machine.Flush()
			requireNoError(err)
			p.scheduleInput(w.drawDuration(100*time.Millisecond), func() { p.core.FinishFlush(index) })
		})
	}
	if output.ShouldCatchUp {
		p.scheduleInput(w.drawDuration(500*time.Millisecond), p.core.FinishCatchUp)
	}
	for _, reply := range output.Replies {
		reply.Callback(reply.Result, reply.Err)
	}
	p.handleHalt()
}

func (p *process) handleHalt() {
	switch r, reason := p.replica, p.core.GetHaltReason(); {
	case errors.Is(reason, core.ErrMustRejoin):
		r.world.recordOccurrence("rejoin", r)
		r.world.logger.Info("simulation", "reason", reason)
		if p.closeStorage() {
			r.killProcess() // Package consensus also starts no next session after this error.
		} else {
			r.startSession(p.machine, p.core)
		}
	case errors.Is(reason, core.ErrReplaced):
	case errors.Is(reason, errInjected):
		r.world.recordOccurrence("failed write", r)
		r.killProcess()
	default:
		requireNoError(reason)
	}
}

// startWrite stores record in the middle of the write's latency, so a crash can fall on either side.
func (p *process) startWrite(record *wire.LogRecord) {
	w := p.replica.world
	halfLatency := (p.replica.syncDelay + w.syncLatency/2 + w.drawDuration(w.syncLatency)) / 2
	p.scheduleStep(halfLatency, func() {
		staged := p.staged
		if record.IsSnapshot {
			w.recordOccurrence("snapshot", p.replica)
			p.staged = nil
			if w.lossRate > 0 && w.drawChance(0.2) {
				p.logFS.operationsUntilFailure = 1 + w.random.IntN(4)
			}
		}
		if err := p.storage.Write(record, staged); err != nil {
			p.handleInput(func() { p.core.Halt(err) })
		} else {
			p.durableState = record.State
			p.scheduleInput(halfLatency, p.core.FinishWrite)
		}
	})
}

func (p *process) startApply(task *core.ApplyTask) {
	w := p.replica.world
	p.scheduleStep(p.replica.applyDelay+w.drawDuration(w.syncLatency/2), func() {
		batches, snapshot, err := p.storage.Apply(task)
		requireNoError(err)
		var data bytes.Buffer
		if snapshot != nil {
			_, err := snapshot.WriteTo(&data)
			requireNoError(errors.Join(err, snapshot.Close()))
		}
		p.scheduleInput(w.drawDuration(w.syncLatency/2), func() {
			p.core.FinishApply(batches)
			if snapshot != nil {
				p.transferSnapshot(task.SnapshotRecipient, &data)
			}
		})
	})
}

func (p *process) transferSnapshot(recipientID uint64, data *bytes.Buffer) {
	message, isNeeded := p.core.StartSnapshot(recipientID)
	if !isNeeded {
		return
	}
	w, senderName := p.replica.world, p.replica.name
	path, isDelivered := w.getLink(senderName, message.Destination.Name), false
	duration := w.snapshotDelay + 4*path.delay + w.drawDuration(500*time.Millisecond)
	p.scheduleInput(duration+path.delay, func() { p.core.FinishSnapshot(recipientID, isDelivered) })
	w.scheduleEvent(duration, func() {
		recipient := w.getReplica(message.Destination.Name).process
		if recipient == nil || path.isCut || w.drawChance(w.lossRate) {
			return
		}
		recipient.handleInput(func() { isDelivered = recipient.receiveSnapshot(senderName, message.Envelope, data) })
	})
}

func (p *process) receiveSnapshot(senderName string, envelope *wire.Envelope, data *bytes.Buffer) bool {
	if !p.core.CheckSnapshot(senderName, envelope) {
		return false
	}
	staged, err := p.machine.StageSnapshot(context.Background(), data)
	requireNoError(err)
	if p.core.ReceiveSnapshot(senderName, envelope) {
		p.staged = staged
	} else {
		staged.Discard()
	}
	return true
}
