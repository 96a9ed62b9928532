package simulation

import (
	"fmt"
	"strings"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

const repositoryName = "game"

var fileNames = []string{"harbor.umap", "hero.uasset", "sky.uasset"}

func getFileKey(name string) state.Key[state.File] {
	return state.FileID{Repository: repositoryName, Scope: "default", Key: filekey.Key(name)}.Record()
}

// proposeCommand proposes a command that cannot conflict.
func (p *process) proposeCommand(onReply func(error)) {
	p.proposeWith((*core.Core).Propose, "", 0, onReply)
}

type proposeMethod func(*core.Core, wire.Command, core.Callback)

// proposeWith grants or releases file according to the local state, which may be stale. If file is "", the
// command cannot conflict. paddingBytes makes it longer.
func (p *process) proposeWith(propose proposeMethod, file string, paddingBytes int, onReply func(error)) {
	p.handleInput(func() {
		checker := p.replica.world.checker
		op := &operation{id: fmt.Sprint("op", len(checker.operations)), file: file}
		command, err := p.machine.Evaluate(func(txn *state.Txn) error {
			release := state.ForcedRelease{Reason: op.id + strings.Repeat(" ", paddingBytes)}
			state.RepositoryKeys(repositoryName).ForcedRelease("last").Put(txn, release)
			if file != "" {
				toggleLock(txn, op)
			}
			return nil
		})
		requireNoError(err)
		checker.operations[string(command)] = op
		p.pendingCount++
		propose(p.core, wire.EncodeCommand(command), func(result uint64, err error) {
			p.pendingCount--
			checker.checkReply(op, result, err, p.machine.GetSequence())
			onReply(err)
		})
	})
}

func toggleLock(txn *state.Txn, op *operation) {
	record, _ := getFileKey(op.file).Get(txn)
	if record.Lock == nil {
		record.Lock = &state.Lock{ID: op.id, Holder: op.id}
	} else {
		op.releasedLockID, record.Lock = record.Lock.ID, nil
	}
	getFileKey(op.file).Put(txn, record)
}

func (p *process) callBarrier(onReply func(error)) {
	p.handleInput(func() {
		check := p.replica.world.checker.startBarrier()
		p.pendingCount++
		p.core.ReadBarrier(func(_ uint64, err error) {
			p.pendingCount--
			if err == nil {
				check(p.machine.GetSequence())
			}
			onReply(err)
		})
	})
}

func (p *process) getLockIDs() map[string]string {
	lockIDs := map[string]string{}
	requireNoError(p.machine.Read(func(view *state.View) error {
		for _, name := range fileNames {
			if record, _ := getFileKey(name).Get(view); record.Lock != nil {
				lockIDs[name] = record.Lock.ID
			}
		}
		return nil
	}))
	return lockIDs
}
