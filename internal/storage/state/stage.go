package state

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/timing"
)

// A large command would delay every entry behind it, on each link and in Apply. So it is staged: its
// bytes are committed as pieces, which are ordinary records that no reader looks at, and a small final
// command names them. Applying that one equals applying the large command in its position, so the change
// is atomic for views, events, snapshots and restarts. stageapply.go makes it quick.

const (
	// minStagedSize and minStagedCompressedSize are the sizes in bytes from which a command is staged.
	// A push with the largest inline pack stays below them, and so takes one round trip.
	minStagedSize           = 1 << 20
	minStagedCompressedSize = 384 << 10

	stagePieceSize = 32 << 10
	// stagePieceInterval and maxPiecesInFlight apply to all stages of one replica together. The interval
	// spreads pieces to 16 MB/s. On a slower link, the log gives them only the capacity that other commands leave.
	stagePieceInterval = 2 * time.Millisecond
	maxPiecesInFlight  = 64

	numberSize = 8
)

// stageID is the prefix of the keys of one stage's pieces. It ends with their count, and each key adds an index.
type stageID string

func newStageID(pieceCount int) stageID {
	return stageID(joinKey(tableStage, rand.Text()) + encodeNumber(uint64(pieceCount)))
}

func parseStageID(pieceKey string) stageID { return stageID(pieceKey[:len(pieceKey)-numberSize]) }

func (id stageID) getPieceCount() int { return int(decodeNumber(string(id[len(id)-numberSize:]))) }

func (id stageID) getPiece(index int) Key[[]byte] {
	return Key[[]byte]{string(id) + encodeNumber(uint64(index))}
}

// deletePieces reports whether all pieces exist. It adds them to the read set.
func (id stageID) deletePieces(txn *Txn) (isComplete bool) {
	isComplete = true
	for index := range id.getPieceCount() {
		piece := id.getPiece(index)
		if piece.GetVersion(txn) == 0 {
			isComplete = false
			continue
		}
		piece.Delete(txn)
	}
	return isComplete
}

// addFinalOperations makes txn a final command, and reports whether all pieces exist.
func (id stageID) addFinalOperations(txn *Txn) (isComplete bool) {
	txn.appends = append(txn.appends, operation{kind: operationStage, key: string(id)})
	return id.deletePieces(txn)
}

// buildFinalCommand returns nil if a piece has been dropped.
func (s *Store) buildFinalCommand(id stageID) ([]byte, error) {
	isComplete := false
	final, err := s.Evaluate(func(txn *Txn) error {
		isComplete = id.addFinalOperations(txn)
		return nil
	})
	if !isComplete {
		return nil, err
	}
	return final, err
}

// piecePacer limits the rate of pieces and the number in flight.
type piecePacer struct {
	mutex sync.Mutex
	slots chan struct{}
}

// acquireSlot waits until a piece may be sent. The caller then receives from slots once it is applied.
func (p *piecePacer) acquireSlot(ctx context.Context) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !timing.Sleep(ctx, stagePieceInterval) {
		return false
	}
	select {
	case p.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// stageCommand commits the pieces of command, and returns when its final command would not pause Apply.
func (d *Database) stageCommand(ctx context.Context, command []byte) (stageID, error) {
	id := newStageID((len(command) + stagePieceSize - 1) / stagePieceSize)
	if err := d.proposePieces(ctx, id, command); err != nil {
		return "", err
	}
	// A replica that is still preparing the stage at the final command pauses its Apply. The others began
	// at about the same time as this one, and get half as long again.
	startTime := time.Now()
	d.waitForStage(id)
	if !timing.Sleep(ctx, time.Since(startTime)/2) {
		return "", errEndedBeforeCommit
	}
	return id, nil
}

// proposeStaged has the result of proposeEntry for a command of any size.
func (d *Database) proposeStaged(ctx context.Context, command []byte) (uint64, error) {
	id, err := d.stageCommand(ctx, command)
	if err != nil {
		return 0, err
	}
	final, err := d.buildFinalCommand(id)
	if err != nil {
		return 0, err
	}
	result := uint64(ResultConflict)
	if final != nil {
		if result, err = d.proposeEntry(ctx, compressCommand(final)); err != nil || result != ResultConflict {
			return result, err
		}
	}
	d.DropStage(ctx, &Stage{id: id}) // A rejected command writes nothing.
	return result, nil
}

func (d *Database) proposePieces(ctx context.Context, id stageID, command []byte) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for index := range id.getPieceCount() {
		if !d.pacer.acquireSlot(groupCtx) {
			return cmp.Or(group.Wait(), errEndedBeforeCommit)
		}
		group.Go(func() error {
			defer func() { <-d.pacer.slots }()
			start := index * stagePieceSize
			piece, err := d.Evaluate(func(txn *Txn) error {
				id.getPiece(index).Put(txn, command[start:min(start+stagePieceSize, len(command))])
				return nil
			})
			if err == nil {
				_, err = d.proposeEntry(groupCtx, piece)
			}
			return err
		})
	}
	return group.Wait()
}

// DropStages deletes each stage that has gained no piece after the command with the number sequence.
// Its proposer has probably crashed. One that has not gets a conflict, and stages the command again.
func (d *Database) DropStages(ctx context.Context, sequence uint64) error {
	lastVersions := map[stageID]uint64{}
	err := d.Read(func(view *View) error {
		for key, piece := range view.scan(joinKey(tableStage), joinKey(tableStage+1)) {
			id := parseStageID(key)
			lastVersions[id] = max(lastVersions[id], piece.version)
		}
		return nil
	})
	for id, lastVersion := range lastVersions {
		if err == nil && lastVersion <= sequence {
			_, err = d.Update(ctx, func(txn *Txn) error {
				id.deletePieces(txn)
				return nil
			})
		}
	}
	return err
}
