package feed

import (
	"context"
	"sync"

	"causal.example/causal/internal/storage/state"
)

// pageGroup lets the readers that need one page at the same time share it. It exists while it has members.
type pageGroup struct {
	// memberCount is guarded by Feed.mutex.
	memberCount int

	mutex  sync.Mutex
	newest *page
}

// readPage returns the page of the state that follows key.start, encoded in form. Unless it has hasMore,
// it ends at minimum or later. The zero cursor as key.start selects the live locks.
//
// One reader at a time builds the page of a key, and those that waited take its result if it is recent enough.
func (f *Feed) readPage(ctx context.Context, key pageKey, minimum cursor, form pageForm) (*page, error) {
	if cached := f.pages.findPage(key); cached != nil && cached.encodings[form].isCompressed.Load() {
		return cached, nil
	}
	group := f.joinPageGroup(key)
	defer f.leavePageGroup(key, group)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if cached := f.pages.findPage(key); cached != nil {
		group.newest = cached
	}
	if group.newest == nil || !group.newest.hasMore && minimum.isAfter(group.newest.end) {
		err := f.runInScanSlot(ctx, key.start, func() error {
			return f.database.Read(func(view *state.View) error {
				group.newest = buildPage(view, key.filter, key.start)
				return nil
			})
		})
		if err != nil {
			group.newest = nil // A failed read may have built an incomplete page.
			return nil, err
		}
		if group.newest.hasMore {
			f.pages.addPage(key, group.newest)
		}
	}
	return group.newest, f.encodeLargePage(ctx, key.start, group.newest, form)
}

func (f *Feed) joinPageGroup(key pageKey) *pageGroup {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pageGroups[key] == nil {
		f.pageGroups[key] = &pageGroup{}
	}
	f.pageGroups[key].memberCount++
	return f.pageGroups[key]
}

func (f *Feed) leavePageGroup(key pageKey, group *pageGroup) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if group.memberCount--; group.memberCount == 0 {
		delete(f.pageGroups, key)
	}
}
