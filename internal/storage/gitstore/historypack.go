package gitstore

import (
	"context"
	"errors"
	"io"
	"os"

	"causal.example/causal/internal/git/oid"
)

// HistoryPack has the commits and trees that Tip reaches. A client that also gets
// the index need not inflate and hash every object, which is most of a clone's time.
type HistoryPack struct {
	Tip         oid.ID
	Data, Index *io.SectionReader
}

// OpenHistoryPack returns the cached pack of a recent ancestor of tip, or else generates that of tip.
func (r *Repository) OpenHistoryPack(ctx context.Context, tip oid.ID) (HistoryPack, error) {
	if base := r.findHistoryPack(tip); base != nil {
		return base.openHistory()
	}
	select {
	case r.clones.generationSlot <- struct{}{}:
		defer func() { <-r.clones.generationSlot }()
	case <-ctx.Done():
		return HistoryPack{}, ctx.Err()
	}
	base := r.findHistoryPack(tip)
	if base == nil {
		base = &clonePack{wants: wantedObjects{commits: []oid.ID{tip}}, omitsBlobs: true}
		if err := r.generateClonePack(ctx, base, base.wants.commits); err != nil {
			return HistoryPack{}, err
		}
		r.clones.addPack(base)
	}
	return base.openHistory()
}

// findHistoryPack returns nil if no cached pack fits.
func (r *Repository) findHistoryPack(tip oid.ID) *clonePack {
	for _, base := range r.clones.listPacks() {
		if !base.omitsBlobs || len(base.wants.commits) != 1 || len(base.wants.others) > 0 {
			continue
		}
		if _, err := r.listExclusiveCommits(base.wants.commits, []oid.ID{tip}, 0); err != nil {
			continue
		}
		if _, err := r.listExclusiveCommits([]oid.ID{tip}, base.wants.commits, cloneIncrementLimits.commitCount); err == nil {
			return base
		}
	}
	return nil
}

func (p *clonePack) openHistory() (HistoryPack, error) {
	data, dataError := openSection(p.data)
	index, indexError := openSection(p.indexData)
	return HistoryPack{Tip: p.wants.commits[0], Data: data, Index: index}, wrapStorageError(errors.Join(dataError, indexError))
}

func openSection(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(file, 0, info.Size()), nil
}
