package simulation

import (
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wal"
	"causal.example/causal/internal/consensus/wire"
)

// scenario injects random faults. Crashes and network faults are unlimited. Disks are lost only within
// the cluster's tolerance, because it could not make progress afterwards otherwise.
type scenario struct {
	*world
	// members and roles are the membership that the administrator has asked for.
	members []*replica
	roles   map[*replica]core.Role
	// isChangingMembers is true from a membership request until every member serves again.
	isChangingMembers bool
	// lostDisks are the voters that have not served since their disk was damaged.
	lostDisks []*replica
	backups   map[*replica]disk
	isHealed  bool
}

func (s *scenario) getVoters() []*replica {
	return slices.DeleteFunc(slices.Clone(s.members), func(r *replica) bool { return s.roles[r] != core.RoleVoter })
}

// drawVictim returns a member, and prefers a leader.
func (s *scenario) drawVictim() *replica {
	r := drawElement(s.world, s.members...)
	if leader := r.getStatus().Leader; leader != "" && s.drawChance(0.4) {
		return s.getReplica(leader)
	}
	return r
}

func (s *scenario) injectFault() {
	s.lostDisks = slices.DeleteFunc(s.lostDisks, func(r *replica) bool { return r.getStatus().IsCaughtUp && r.getStatus().HasQuorum })
	if len(s.lostDisks) == 0 && areReady(s.members) {
		s.isChangingMembers = false
	}
	drawElement(s.world,
		s.crashReplica, s.crashReplica, s.cutAllPower, s.failWrite, s.pauseProcess, s.slowDisk, s.stopGracefully,
		s.isolateReplica, s.isolateReplica, s.cutOneLink, (*replica).resetConnections, s.healAndWait, s.healAndWait,
		s.takeBackup, s.takeBackup, s.damageDisk, s.damageDisk, s.damageDisk, s.rollBackVolume, s.changeMembers,
	)(s.drawVictim())
}

// restartProcesses keeps starting stopped replicas, after a random downtime.
func (s *scenario) restartProcesses() {
	for _, r := range s.replicas {
		if r.process == nil && s.roles[r] != "" && (s.isHealed || s.drawChance(0.1)) {
			r.startProcess()
		}
	}
	s.scheduleEvent(100*time.Millisecond, s.restartProcesses)
}

func (s *scenario) crashReplica(r *replica) {
	s.recordOccurrence("crash", r)
	drawElement(s.world, r.killProcess, r.cutPower)()
	if s.drawChance(0.3) {
		r.startProcess()
	}
}

func (s *scenario) cutAllPower(victim *replica) {
	s.recordOccurrence("total power loss", victim)
	for _, r := range s.replicas {
		r.cutPower()
	}
}

func (s *scenario) failWrite(r *replica) {
	if r.process != nil {
		r.process.logFS.operationsUntilFailure = 1 + s.random.IntN(20)
	}
}

func (s *scenario) pauseProcess(r *replica) {
	if r.process != nil {
		s.recordOccurrence("pause", r)
		r.process.pausedUntil = s.now + s.drawDuration(3*time.Second)
	}
}

func (s *scenario) slowDisk(r *replica) {
	s.recordOccurrence("slow disk", r)
	delay := drawElement(s.world, &r.syncDelay, &r.applyDelay)
	*delay = s.drawDuration(2 * time.Second)
	s.scheduleEvent(s.drawDuration(3*time.Second), func() { *delay = 0 })
}

func (s *scenario) stopGracefully(r *replica) {
	if p := r.process; p != nil {
		s.recordOccurrence("graceful stop", r)
		p.handleInput(p.core.Retire)
		s.runUntil(3*time.Second, func() bool { return r.process != p || p.core.IsRetired() })
		r.killProcess()
	}
}

func (s *scenario) cutLinkTemporarily(from, to *replica, duration time.Duration) {
	path := s.getLink(from.name, to.name)
	path.isCut = true
	s.scheduleEvent(duration, func() { path.isCut = false })
}

func (s *scenario) isolateReplica(r *replica) {
	direction, duration := drawElement(s.world, "outgoing", "incoming", "two-way"), s.drawDuration(4*time.Second)
	s.recordOccurrence(direction+" cut", r)
	for _, other := range s.replicas {
		if direction != "incoming" {
			s.cutLinkTemporarily(r, other, duration)
		}
		if direction != "outgoing" {
			s.cutLinkTemporarily(other, r, duration)
		}
	}
}

func (s *scenario) cutOneLink(r *replica) {
	s.recordOccurrence("single link cut", r)
	other, duration := drawElement(s.world, s.members...), s.drawDuration(6*time.Second)
	s.cutLinkTemporarily(r, other, duration)
	if s.drawChance(0.5) {
		s.cutLinkTemporarily(other, r, duration)
	}
}

// healFaults ends all cuts, pauses and planned disk failures, and restarts the replicas.
func (s *scenario) healFaults() {
	s.isHealed = true
	for _, path := range s.links {
		path.isCut = false
	}
	for _, r := range s.replicas {
		r.syncDelay, r.applyDelay = 0, 0
		if r.process != nil {
			r.process.logFS.operationsUntilFailure, r.process.pausedUntil = 0, 0
			s.scheduleEvent(0, r.process.resumeSteps)
		}
	}
}

// healAndWait requires the cluster to recover completely.
func (s *scenario) healAndWait(*replica) {
	s.healFaults()
	s.waitUntilReady(s.members)
	s.isHealed = false
}

func (s *scenario) takeBackup(r *replica) { s.backups[r] = r.disk.cloneDurable() }

// reserveDiskLoss reports whether the cluster tolerates the loss of r's disk, and if so records it.
func (s *scenario) reserveDiskLoss(r *replica) bool {
	if s.roles[r] == core.RoleReader || slices.Contains(s.lostDisks, r) {
		return true
	}
	if s.isChangingMembers || len(s.lostDisks) >= (len(s.getVoters())-1)/2 {
		return false
	}
	s.lostDisks = append(s.lostDisks, r)
	return true
}

func (s *scenario) damageDisk(r *replica) {
	if !s.reserveDiskLoss(r) {
		return
	}
	r.cutPower()
	backup, hasBackup := s.backups[r]
	switch kind := drawElement(s.world, "restored copy", "restored copy", "lost log", "lost state", "corrupt log", "empty disk"); {
	case kind == "restored copy" && hasBackup:
		s.recordOccurrence(kind, r)
		r.disk = backup.cloneDurable()
		markAsCopy(r.getLogOptions())
	case kind == "lost log":
		s.recordOccurrence(kind, r)
		r.disk.log = vfs.NewCrashableMem()
	case kind == "lost state":
		s.recordOccurrence(kind, r)
		r.disk.state = vfs.NewCrashableMem()
	case kind == "corrupt log":
		s.recordOccurrence(kind, r)
		s.corruptLog(r.getLogOptions())
	default:
		s.recordOccurrence("empty disk", r)
		r.disk = newDisk()
	}
}

// markAsCopy does what package wal does for copied files. Files in memory have no identity to compare.
func markAsCopy(options wal.Options) {
	log, contents, err := wal.Open(options)
	if errors.Is(err, wal.ErrCorrupt) {
		return
	}
	requireNoError(err)
	contents.State.IsCopy = true
	requireNoError(errors.Join(log.Append(&wire.LogRecord{State: contents.State}), log.Close()))
}

// corruptLog flips a bit near the start of a segment, which cannot be mistaken for a torn write.
func (s *scenario) corruptLog(options wal.Options) {
	names, err := options.FS.List(options.Directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if err != nil || len(names) == 0 {
		return
	}
	slices.Sort(names)
	file, err := options.FS.OpenReadWrite(options.FS.PathJoin(options.Directory, drawElement(s.world, names...)), vfs.WriteCategoryUnspecified)
	requireNoError(err)
	data, err := io.ReadAll(io.LimitReader(file, 56))
	requireNoError(err)
	if len(data) > 0 {
		data[s.random.IntN(len(data))] ^= 1
	}
	_, err = file.WriteAt(data, 0)
	requireNoError(errors.Join(err, file.Sync(), file.Close()))
}

// rollBackVolume restores a block-level snapshot, which only the peers can detect. It is therefore not
// combined with faults that make them unreachable.
func (s *scenario) rollBackVolume(r *replica) {
	backup, hasBackup := s.backups[r]
	if !hasBackup {
		return
	}
	s.healFaults()
	s.waitUntilReady(s.members)
	s.runFor(3 * time.Second)
	if areReady(s.members) && s.reserveDiskLoss(r) {
		s.recordOccurrence("volume rollback", r)
		r.killProcess()
		r.disk = backup.cloneDurable()
	}
	s.healAndWait(r)
}

// changeMembers removes r or adds a replica.
func (s *scenario) changeMembers(r *replica) {
	if s.isChangingMembers || len(s.lostDisks) > 0 {
		return
	}
	spare := drawElement(s.world, s.replicas...)
	isRemoval := slices.Contains(s.members, spare)
	switch {
	case !isRemoval:
		r, s.roles[spare] = spare, drawElement(s.world, core.RoleVoter, core.RoleVoter, core.RoleReader)
		s.members = append(s.members, r)
		s.recordOccurrence("add "+string(s.roles[r]), r)
	case len(s.getVoters()) > 1 && slices.Contains(s.members, r):
		s.members = slices.DeleteFunc(s.members, func(member *replica) bool { return member == r })
		s.recordOccurrence("remove member", r)
	default:
		return
	}
	s.isChangingMembers = true
	s.repeatMemberRequest(r, isRemoval, new(bool))
}

// repeatMemberRequest acts as an administrator who retries until the request has succeeded.
func (s *scenario) repeatMemberRequest(r *replica, isRemoval bool, isDone *bool) {
	if *isDone = *isDone || areReady(s.members); *isDone {
		return
	}
	s.scheduleEvent(time.Second, func() { s.repeatMemberRequest(r, isRemoval, isDone) })
	p := drawElement(s.world, s.members...).process
	if p == nil {
		return
	}
	onReply := func(_ uint64, err error) { *isDone = *isDone || err == nil }
	p.callBarrier(func(err error) {
		if err != nil || *isDone || slices.Contains(s.members, r) == isRemoval {
			return
		}
		if isRemoval {
			p.handleInput(func() { p.core.RemoveMember(r.name, onReply) })
		} else {
			p.handleInput(func() { p.core.AddMember(r.getMember(s.roles[r]), onReply) })
		}
	})
}
