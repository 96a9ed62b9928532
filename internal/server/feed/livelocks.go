package feed

import (
	"context"
	"sync"
)

// resetGroup lets the readers that need the live locks of one filter at the
// same time share a page. It exists while it has members.
type resetGroup struct {
	// memberCount is guarded by Feed.mutex.
	memberCount int

	mutex  sync.Mutex
	newest *page
}

// readLiveLocks returns a reset page as of minimum or later, encoded in form.
// The readers that arrive while one page is built share the next.
func (f *Feed) readLiveLocks(ctx context.Context, selection filter, minimum cursor, form pageForm) (*page, error) {
	group := f.joinResetGroup(selection)
	defer f.leaveResetGroup(selection, group)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if group.newest == nil || minimum.isAfter(group.newest.end) {
		found, err := f.readPage(ctx, selection, cursor{})
		if err != nil {
			return nil, err
		}
		group.newest = found
	}
	return group.newest, f.encodeLargePage(ctx, group.newest, form)
}

func (f *Feed) joinResetGroup(selection filter) *resetGroup {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.resetGroups[selection] == nil {
		f.resetGroups[selection] = &resetGroup{}
	}
	f.resetGroups[selection].memberCount++
	return f.resetGroups[selection]
}

func (f *Feed) leaveResetGroup(selection filter, group *resetGroup) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if group.memberCount--; group.memberCount == 0 {
		delete(f.resetGroups, selection)
	}
}
