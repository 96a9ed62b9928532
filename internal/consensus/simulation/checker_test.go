package simulation

import (
	"errors"
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/storage/state"
)

// operation is what a client asked for in one command, and what became of it.
type operation struct {
	id string
	// file is "" for a command that compares nothing, and so succeeds whenever it is applied.
	file string
	// releasedLockID is "" for a grant, whose lock id is id.
	releasedLockID string

	isApplied bool
	result    uint64
	isRefused bool
}

// checker holds the safety properties. It sees only the inputs and outputs of the replicas.
type checker struct {
	// operations is keyed by the command's bytes, which are unique.
	operations map[string]*operation
	// sequence is the number of accepted commands on the most advanced replica.
	sequence uint64
	// lockIDs maps each held file to its lock.
	lockIDs map[string]string
	leaders map[uint64]string
	// isForkExpected turns off the checks that assume one history.
	isForkExpected bool
}

func newChecker() *checker {
	return &checker{operations: map[string]*operation{}, lockIDs: map[string]string{}, leaders: map[uint64]string{}}
}

// observedMachine is the production state machine, with every result reported to the checker.
type observedMachine struct {
	*state.Store
	checker *checker
}

func (m observedMachine) Apply(index uint64, commands [][]byte) ([]uint64, error) {
	results, err := m.Store.Apply(index, commands)
	for i, result := range results {
		m.checker.checkApply(m.checker.operations[string(commands[i])], result)
	}
	return results, err
}

// checkApply checks that all replicas apply one sequence of commands, each at most once, and that a
// file never has two holders. A second application of a command has another result than the first.
func (c *checker) checkApply(op *operation, result uint64) {
	switch {
	case c.isForkExpected:
	case op.isRefused:
		failRun("command %s was applied after ErrNoQuorum", op.id)
	case op.isApplied && op.result != result:
		failRun("command %s was applied with result %d and again with result %d", op.id, op.result, result)
	case op.isApplied || result == state.ResultConflict:
	case result != c.sequence+1:
		failRun("command %s took sequence %d after sequence %d: an applied command was lost", op.id, result, c.sequence)
	default:
		c.sequence = result
		c.checkHolder(op)
	}
	op.isApplied, op.result = true, result
}

func (c *checker) checkHolder(op *operation) {
	switch {
	case op.file == "":
	case c.lockIDs[op.file] != op.releasedLockID:
		failRun("command %s succeeded on file %s while lock %q held it", op.id, op.file, c.lockIDs[op.file])
	case op.releasedLockID == "":
		c.lockIDs[op.file] = op.id
	default:
		delete(c.lockIDs, op.file)
	}
}

// checkReply checks the outcome of Propose. localSequence is the answering replica's.
func (c *checker) checkReply(op *operation, result uint64, err error, localSequence uint64) {
	op.isRefused = errors.Is(err, core.ErrNoQuorum)
	switch {
	case op.isRefused && op.isApplied:
		failRun("command %s was refused after it was applied", op.id)
	case err != nil && !op.isRefused && !errors.Is(err, core.ErrOutcomeUnknown):
		failRun("command %s failed with %v", op.id, err)
	case err == nil && (!op.isApplied || op.result != result || localSequence < result):
		failRun("command %s was acknowledged with result %d at local sequence %d, but its record is %+v", op.id, result, localSequence, *op)
	}
}

// startBarrier returns the check of a barrier that is called now.
func (c *checker) startBarrier() func(localSequence uint64) {
	expected := c.sequence
	return func(localSequence uint64) {
		if localSequence < expected {
			failRun("a barrier returned at sequence %d although sequence %d was applied before its call", localSequence, expected)
		}
	}
}

func (c *checker) checkStatus(status core.Status) {
	if c.isForkExpected {
		return
	}
	if errors.Is(status.Err, core.ErrDiverged) {
		failRun("replica %s reports a fork", status.Name)
	}
	if status.Leader != status.Name {
		return
	}
	if previous, isKnown := c.leaders[status.Term]; isKnown && previous != status.Name {
		failRun("replicas %s and %s both led term %d", previous, status.Name, status.Term)
	}
	c.leaders[status.Term] = status.Name
}

// checkVoteIsDurable checks that a replica requests or grants a vote only after it has stored its own.
func checkVoteIsDurable(message *raftpb.Message, durable *wire.ReplicaState) {
	candidateID := message.GetFrom()
	if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
		candidateID = message.GetTo()
	} else if message.GetType() != raftpb.MsgVote {
		return
	}
	if durable.GetTerm() < message.GetTerm() || durable.GetTerm() == message.GetTerm() && durable.GetVote() != candidateID {
		failRun("%v was sent while the log held %v", message, durable)
	}
}

// checkFinalState checks that a replica holds every accepted command.
func (c *checker) checkFinalState(name string, sequence uint64, lockIDs map[string]string) {
	if sequence != c.sequence || !maps.Equal(lockIDs, c.lockIDs) {
		failRun("replica %s ends at sequence %d with locks %v, expected %d and %v", name, sequence, lockIDs, c.sequence, c.lockIDs)
	}
}
