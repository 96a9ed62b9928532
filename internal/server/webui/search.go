package webui

import (
	"net/url"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/browse"
	"causal.example/causal/internal/storage/state"
)

type ageOption struct {
	Value, Label string
	age          time.Duration
}

var ageOptions = []ageOption{
	{"", "Any age", 0}, {"1h", "Over 1 hour", time.Hour}, {"1d", "Over 1 day", day}, {"7d", "Over 7 days", oldLockAge}, {"30d", "Over 30 days", 30 * day},
}

// searchForm has the filters of the pages of locks, unlanded edits and the audit log.
type searchForm struct {
	Text, User, Branch, Scope, Age, Order, Action string
}

func parseSearch(query url.Values) searchForm {
	getTrimmed := func(name string) string { return strings.TrimSpace(query.Get(name)) }
	return searchForm{
		Text: getTrimmed("q"), User: strings.ToLower(getTrimmed("user")), Branch: state.GetBranchName(getTrimmed("branch")),
		Scope: getTrimmed("scope"), Age: getTrimmed("age"), Order: getTrimmed("order"), Action: getTrimmed("action"),
	}
}

// IsSet reports whether any field has a value.
func (f searchForm) IsSet() bool { return f != searchForm{} }

// matcher applies a searchForm to locks and edits.
type matcher struct {
	form       searchForm
	words      browse.Words
	newestTime time.Time
}

func (f searchForm) newMatcher(now time.Time) (matcher, error) {
	ageIndex := slices.IndexFunc(ageOptions, func(option ageOption) bool { return option.Value == f.Age })
	if ageIndex < 0 {
		return matcher{}, api.Refusef(api.CodeInvalid, "Age %.20q is not one of 1h, 1d, 7d and 30d.", f.Age)
	}
	return matcher{f, browse.ParseWords(f.Text), now.Add(-ageOptions[ageIndex].age)}, nil
}

func (m *matcher) matchFile(key filekey.Key, user, branch, scope string, moment time.Time) bool {
	form := &m.form
	return (form.User == "" || user == form.User) && (form.Branch == "" || branch == form.Branch) &&
		(form.Scope == "" || scope == form.Scope) && (form.Age == "" || !moment.After(m.newestTime)) && m.words.MatchKey(key)
}

func (m *matcher) matchLock(file *state.VersionedFile) bool {
	return m.matchFile(file.Key, file.Lock.Holder, file.Lock.Branch, file.Scope, file.Lock.Time)
}
