package state

import (
	"context"
	"errors"
)

// ErrStageUnusable reports that a Stage was dropped, or that a Txn writes one of its records.
var ErrStageUnusable = errors.New("the staged command cannot be committed")

// Stage is a command whose pieces are in the log, and which a later Txn commits together with
// its own writes. A long evaluation thus need not depend on a key that changes often.
type Stage struct {
	id stageID
	// records has the value of each write by key, and nil for a deletion.
	records map[string]any
}

// Stage evaluates a command on a current view and stages it, which changes nothing that a reader
// sees. It returns nil if evaluate writes nothing. Unless it commits, pass the result to DropStage.
func (d *Database) Stage(ctx context.Context, evaluate func(*Txn) error) (*Stage, error) {
	if err := d.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	stage := &Stage{}
	var commitSteps []func() error
	encoded, err := d.evaluate(true, func(txn *Txn) error {
		if err := evaluate(txn); err != nil {
			return err
		}
		commitSteps, stage.records = txn.commitSteps, make(map[string]any, len(txn.slots))
		for index := range txn.slots {
			if known := &txn.slots[index]; known.kind != operationNone {
				stage.records[known.key] = known.record
			}
		}
		return nil
	})
	if encoded == nil {
		return nil, err
	}
	compressed, err := compressWithinLimit(encoded)
	if err != nil {
		return nil, err
	}
	if err := runSteps(commitSteps); err != nil {
		return nil, err
	}
	if stage.id, err = d.stageCommand(ctx, compressed); err != nil {
		return nil, err
	}
	return stage, nil
}

// DropStage deletes the pieces of a stage that has not committed. If that fails, DropStages removes them.
func (d *Database) DropStage(ctx context.Context, stage *Stage) {
	_, _ = d.Update(ctx, func(txn *Txn) error {
		stage.id.deletePieces(txn)
		return nil
	})
}

// CommitStage makes t commit stage, atomically and only if all that stage read is unchanged. It calls evaluate,
// whose reads of single keys see the writes of stage. t must gain no write after the call.
func (t *Txn) CommitStage(stage *Stage, evaluate func() error) error {
	t.stagedRecords = stage.records
	err := evaluate()
	t.stagedRecords = nil
	if err != nil {
		return err
	}
	for index := range t.slots {
		known := &t.slots[index]
		if staged, isStaged := stage.records[known.key]; isStaged && known.kind != operationNone {
			// A command writes each key once. Two writes of a marker have the effect of one.
			if !isMarker(staged) || !isMarker(known.record) {
				return ErrStageUnusable
			}
			known.kind, known.record = operationNone, nil
		}
	}
	if !stage.id.addFinalOperations(t) {
		return ErrStageUnusable
	}
	return nil
}

func isMarker(record any) bool {
	_, isMarker := record.(*Marker)
	return isMarker
}

// Forget removes the record from the read set and the writes of txn.
func (k Key[T]) Forget(txn *Txn) {
	txn.slots[txn.getSlot(k.raw)] = slot{key: k.raw}
}
