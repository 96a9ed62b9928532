package webui

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/repo"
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

type ageOption struct {
	Value, Label string
	age          time.Duration
}

var ageOptions = []ageOption{
	{"", "Any age", 0}, {"1h", "Over 1 hour", time.Hour}, {"1d", "Over 1 day", day}, {"7d", "Over 7 days", oldLockAge}, {"30d", "Over 30 days", 30 * day},
}

// lockSearch is the filter form of the lock page.
type lockSearch struct {
	Text, User, Branch, Scope, Age, Order string
}

type holderCount struct {
	Name  string
	Count int
}

// lockSummary describes the locks that match a lockSearch.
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
	getTrimmed := func(name string) string { return strings.TrimSpace(v.getField(name)) }
	search := lockSearch{
		Text: getTrimmed("q"), User: strings.ToLower(getTrimmed("user")), Branch: state.GetBranchName(getTrimmed("branch")),
		Scope: getTrimmed("scope"), Age: getTrimmed("age"), Order: getTrimmed("order"),
	}
	pageNumber, err := v.getPageNumber()
	if err != nil {
		return err
	}
	content := struct {
		lockSummary
		Search     lockSearch
		Filter     string
		AgeOptions []ageOption
		Rows       []lockRow
		Pager      pager
	}{Search: search, Filter: v.request.URL.RawQuery, AgeOptions: ageOptions}

	now := time.Now()
	v.page.IsStale, err = s.Repo.ListLocks(v.ctx, v.identity, api.LockFilter{Scope: search.Scope, Owner: search.User}, func(listing repo.LockListing) (err error) {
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
	}
	return v.render("locks", "Locks", content)
}

// summarizeLocks makes one pass over files, which are in path order and already
// filtered by scope and user, in memory proportional to leadingCount.
func (s lockSearch) summarizeLocks(files iter.Seq[*state.VersionedFile], leadingCount int, now time.Time) (summary lockSummary, err error) {
	ageIndex := slices.IndexFunc(ageOptions, func(option ageOption) bool { return option.Value == s.Age })
	if ageIndex < 0 {
		return summary, api.Refusef(api.CodeInvalid, "Age %.20q is not one of 1h, 1d, 7d and 30d.", s.Age)
	}
	newestTime, oldTime := now.Add(-ageOptions[ageIndex].age), now.Add(-oldLockAge)
	words := strings.Fields(string(filekey.FromPath(s.Text)))
	leading := leadingFiles{limit: leadingCount, order: s.Order}
	countByHolder, branches := map[string]int{}, map[string]struct{}{}
	for file := range files {
		lock := file.Lock
		if s.Branch != "" && lock.Branch != s.Branch || s.Age != "" && lock.Time.After(newestTime) ||
			slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(string(file.Key), word) }) {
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
