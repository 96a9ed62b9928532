package webui

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/storage/state"
)

const (
	day = 24 * time.Hour
	// oldLockAge is the age from which a lock is highlighted.
	oldLockAge = 7 * day
	// topHolderCount is the length of the list of users with the most locks.
	topHolderCount = 8

	orderOldest = "oldest"
	orderNewest = "newest"
)

type holderCount struct {
	Name  string
	Count int
}

// lockSummary describes the locks that match a searchForm.
type lockSummary struct {
	MatchCount, HolderCount, BranchCount, OldCount int
	TopHolders                                     []holderCount
	// leadingFiles has the first matches in the search's order.
	leadingFiles []*state.VersionedFile
}

type lockRow struct {
	*api.Lock
	IsOld bool
}

func (s *site) showLocks(v *visit) error {
	search := parseSearch(v.request.Form)
	pageNumber, err := v.getPageNumber(maxPageNumber)
	if err != nil {
		return err
	}
	content := struct {
		lockSummary
		Search searchForm
		Filter string
		// CanRelease reports a row that the user may release.
		CanRelease bool
		Rows       []lockRow
		Pager      pager
	}{Search: search, Filter: v.request.URL.RawQuery}

	now := time.Now()
	v.page.IsStale, err = s.Repo.Locks.ListLocks(v.ctx, v.identity, api.LockFilter{Scope: search.Scope, Owner: search.User}, func(listing locks.LockListing) (err error) {
		content.lockSummary, err = search.summarizeLocks(listing.Files, pageNumber*rowsPerPage, now)
		return err
	})
	if err != nil {
		return err
	}
	var files []*state.VersionedFile
	files, content.Pager = selectPage(v, pageNumber, content.leadingFiles, content.MatchCount)
	for _, file := range files {
		content.Rows = append(content.Rows, lockRow{file.RenderLock(file.Scope), now.Sub(file.Lock.Time) >= oldLockAge})
		content.CanRelease = content.CanRelease || v.page.CanUndo(file.Lock.Holder)
	}
	return v.render("locks", "Locks", content)
}

// summarizeLocks makes one pass over files, which are in path order, in memory proportional to leadingCount.
func (f searchForm) summarizeLocks(files iter.Seq[*state.VersionedFile], leadingCount int, now time.Time) (summary lockSummary, err error) {
	matcher, err := f.newMatcher(now)
	if err != nil {
		return summary, err
	}
	oldTime := now.Add(-oldLockAge)
	leading := leadingFiles{limit: leadingCount, order: f.Order}
	countByHolder, branches := map[string]int{}, map[string]struct{}{}
	for file := range files {
		lock := file.Lock
		if !matcher.matchLock(file) {
			continue
		}
		summary.MatchCount++
		if !lock.Time.After(oldTime) {
			summary.OldCount++
		}
		countByHolder[lock.Holder]++
		branches[lock.Branch] = struct{}{}
		leading.addFile(file)
	}
	leading.sortAndTrim()
	summary.leadingFiles, summary.HolderCount, summary.BranchCount = leading.files, len(countByHolder), len(branches)
	holders := slices.SortedFunc(maps.Keys(countByHolder), func(left, right string) int {
		return cmp.Or(cmp.Compare(countByHolder[right], countByHolder[left]), cmp.Compare(left, right))
	})
	for _, name := range holders[:min(len(holders), topHolderCount)] {
		summary.TopHolders = append(summary.TopHolders, holderCount{name, countByHolder[name]})
	}
	return summary, nil
}

// leadingFiles keeps the first limit files in an order, of files that arrive in path order.
type leadingFiles struct {
	limit int
	order string
	files []*state.VersionedFile
	// last is the last of limit sorted files, once there have been that many.
	last *state.VersionedFile
}

func (l *leadingFiles) compareFiles(left, right *state.VersionedFile) int {
	switch l.order {
	case orderOldest:
		return left.Lock.Time.Compare(right.Lock.Time)
	case orderNewest:
		return right.Lock.Time.Compare(left.Lock.Time)
	default:
		return 0
	}
}

func (l *leadingFiles) addFile(file *state.VersionedFile) {
	if l.last != nil && l.compareFiles(file, l.last) >= 0 {
		return
	}
	if l.files = append(l.files, file); len(l.files) == 2*l.limit {
		l.sortAndTrim()
		l.last = l.files[l.limit-1]
	}
}

func (l *leadingFiles) sortAndTrim() {
	slices.SortStableFunc(l.files, l.compareFiles)
	l.files = l.files[:min(len(l.files), l.limit)]
}
