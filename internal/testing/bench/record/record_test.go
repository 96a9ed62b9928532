package record

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

const baseRevision = "base"

var (
	firstEdit  = Edit{Interval: Interval{12, 14}, Revision: oid.ID{1}, Blob: oid.ID{11}, Author: "alice", Branch: "props"}
	testRules  = Rules{IsBaseRevision: func(_ *File, revision string) bool { return revision == baseRevision }}
	editedPath = "Content/0"
)

func getTestPath(file int) string { return "Content/" + strconv.Itoa(file) }

// newHistory returns a record in which alice locks a file from 0 to 10, edits
// it from 12 to 14 and releases it from 20 to 22.
func newHistory() (*Record, *File) {
	history := New()
	file := history.OpenFile(FileKey{Scope: api.DefaultScope}, getTestPath)
	addGrant(file, "alice", "lock1", Interval{0, 10}, Interval{20, 22})
	file.AcknowledgeEdit(file.BeginEdit(firstEdit), firstEdit.Revision, firstEdit.Received)
	return history, file
}

func addGrant(file *File, user, lockID string, grant, release Interval) {
	request := &LockRequest{Interval: grant, User: user, Outcome: Granted, LockID: lockID, Position: len(file.GetEdits())}
	file.AddRequest(request)
	request.Release = release
}

func expectViolation(t *testing.T, history *Record, expectedText string) {
	t.Helper()
	violations := history.TakeViolations()
	if text := strings.Join(violations.Examples, "\n"); (expectedText == "") != (violations.Count == 0) || !strings.Contains(text, expectedText) {
		t.Errorf("the violations are %q; expected %q", text, expectedText)
	}
}

func TestLockAnswersAreCheckedAgainstTheHistory(t *testing.T) {
	head := firstEdit.Revision.String()
	for name, test := range map[string]struct {
		request      LockRequest
		expectedText string
	}{
		"grant during the release": {LockRequest{Interval: Interval{15, 21}, Outcome: Granted, LockID: "lock2", Position: 1}, ""},
		"second holder":            {LockRequest{Interval: Interval{15, 19}, Outcome: Granted, LockID: "lock2", Position: 1}, "two holders"},
		"reused lock id":           {LockRequest{Interval: Interval{30, 31}, Outcome: Granted, LockID: "lock1", Position: 1}, "two holders"},
		"grant though behind":      {LockRequest{Interval: Interval{11, 21}, Outcome: Granted, LockID: "lock2"}, "named no missing revision"},
		"behind":                   {LockRequest{Interval: Interval{30, 31}, Outcome: RefusedBehind, MissingRevision: head}, ""},
		"behind though current":    {LockRequest{Interval: Interval{30, 31}, Outcome: RefusedBehind, MissingRevision: head, Position: 1}, "named link 1"},
		"behind an old head":       {LockRequest{Interval: Interval{30, 31}, Outcome: RefusedBehind, MissingRevision: baseRevision, Position: OffChain}, "named link 0"},
		"behind link 0":            {LockRequest{Interval: Interval{1, 2}, Outcome: RefusedBehind, MissingRevision: baseRevision, Position: OffChain}, ""},
		"behind a future edit":     {LockRequest{Interval: Interval{1, 2}, Outcome: RefusedBehind, MissingRevision: head}, "named link 1"},
		"behind an unknown commit": {LockRequest{Interval: Interval{30, 31}, Outcome: RefusedBehind, MissingRevision: "other"}, "is no link"},
		"holder omitted":           {LockRequest{Interval: Interval{15, 16}, Outcome: RefusedBehind, MissingRevision: head}, "without naming the holder"},
		"held during the edit":     {LockRequest{Interval: Interval{13, 15}, Outcome: RefusedHeld, LockID: "lock1", Holder: "alice"}, ""},
		"held, revision omitted":   {LockRequest{Interval: Interval{15, 16}, Outcome: RefusedHeld, LockID: "lock1", Holder: "alice"}, "named no missing revision"},
		"held after the release":   {LockRequest{Interval: Interval{23, 24}, Outcome: RefusedHeld, LockID: "lock1", Holder: "alice", Position: 1}, "was not live"},
		"held by the wrong user":   {LockRequest{Interval: Interval{5, 6}, Outcome: RefusedHeld, LockID: "lock1", Holder: "carol"}, "was not live"},
	} {
		t.Run(name, func(t *testing.T) {
			history, file := newHistory()
			test.request.User = "bob"
			file.AddRequest(&test.request)
			history.CheckLocks(testRules)
			expectViolation(t, history, test.expectedText)
		})
	}
}

func TestUnreportedLockIsExplainedOnlyUntilItMustBeWithdrawn(t *testing.T) {
	const late = time.Minute
	for name, test := range map[string]struct {
		isWithdrawn  bool
		refusalTime  Time
		expectedText string
	}{
		"before the attempt":    {false, 25, "was not live"},
		"before the withdrawal": {true, 50, ""},
		"past the timeout":      {true, late, "was not live"},
		"long after a crash":    {false, late, ""},
	} {
		for _, isAdopted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", adopted ", isAdopted), func(t *testing.T) {
				history, file := newHistory()
				attempts := []Attempt{{Code: api.CodeOutcomeUnknown, IsWithdrawn: test.isWithdrawn}}
				file.AddRequest(&LockRequest{Interval: Interval{30, 40}, User: "carol", IsUncertain: true, Attempts: attempts})
				for _, sent := range []Time{45, test.refusalTime} {
					file.AddRequest(&LockRequest{
						Interval: Interval{sent, sent + 1}, User: "bob", Position: 1,
						Outcome: RefusedHeld, LockID: "lock2", Holder: "carol",
					})
				}
				if isAdopted {
					addGrant(file, "carol", "lock2", Interval{2 * late, 3 * late}, Interval{Never, Never})
				}
				history.CheckLocks(testRules)
				expectViolation(t, history, test.expectedText)
			})
		}
	}
}

func TestUncertainRequestDoesNotExplainAReleasedLock(t *testing.T) {
	history, file := newHistory()
	file.AddRequest(&LockRequest{Interval: Interval{30, 31}, User: "alice", IsUncertain: true})
	addGrant(file, "carol", "lock2", Interval{40, 41}, Interval{42, 43})
	file.AddRequest(&LockRequest{
		Interval: Interval{50, 51}, User: "bob", Position: 1, Outcome: RefusedHeld, LockID: "lock1", Holder: "alice",
	})
	history.CheckLocks(testRules)
	expectViolation(t, history, "was not live")
}

func TestFinalLocksAreCheckedAfterCompaction(t *testing.T) {
	history, file := newHistory()
	newLock := func(lockID, owner string) []api.Lock {
		return []api.Lock{{ID: lockID, Path: editedPath, Scope: api.DefaultScope, Owner: api.Owner{Name: owner}}}
	}
	file.AddRequest(&LockRequest{Interval: Interval{30, 40}, User: "bob", IsUncertain: true})
	history.Compact()
	history.CheckLiveLocks("a", newLock("lock1", "alice"))
	expectViolation(t, history, "released or never granted")
	if orphans := history.CheckLiveLocks("a", newLock("lock2", "bob")); len(orphans) != 1 {
		t.Errorf("the lock of an uncertain request gave the orphans %v", orphans)
	}
	expectViolation(t, history, "")

	addGrant(file, "carol", "lock3", Interval{50, 51}, Interval{Never, Never})
	history.Compact()
	history.CheckLiveLocks("a", newLock("lock3", "carol"))
	expectViolation(t, history, "")
	history.CheckLiveLocks("a", nil)
	expectViolation(t, history, "lost lock lock3")
}

func TestViolationSavesTheHistoryOfItsFile(t *testing.T) {
	history, file := newHistory()
	addGrant(history.OpenFile(FileKey{Scope: api.DefaultScope, File: 1}, getTestPath), "bob", "lock2", Interval{0, 1}, Interval{2, 3})
	for range 2 {
		file.AddRequest(&LockRequest{Interval: Interval{30, 31}, Outcome: RefusedHeld, LockID: "lock1", Holder: "alice"})
	}
	history.CheckLocks(testRules)
	history.Compact()
	violations, directory := history.TakeViolations(), t.TempDir()
	_, name, _ := strings.Cut(violations.SaveHistories(directory), directory)

	encoded, err := os.ReadFile(directory + name)
	require.NoError(t, err)
	var saved []FileHistory
	require.NoError(t, json.Unmarshal(encoded, &saved))
	require.Len(t, saved, 1)
	require.Equal(t, editedPath, saved[0].Path)
	require.Len(t, saved[0].Requests, 3)
	require.Equal(t, []Edit{firstEdit}, saved[0].Edits)
}

func TestChainMustEqualTheRecordedEdits(t *testing.T) {
	history, file := newHistory()
	history.CheckChain("a", file, []api.Link{{Revision: firstEdit.Revision.String(), Author: "alice", Branch: "props"}})
	expectViolation(t, history, "")
	history.CheckChain("a", file, nil)
	expectViolation(t, history, "differs")
}

func TestFeedMustShowEveryReleaseOrALaterRecord(t *testing.T) {
	history, file := newHistory()
	addGrant(file, "bob", "lock2", Interval{30_000, 31_000}, Interval{40_000, 41_000})
	deliver := func(received Time, change Change) Delivery {
		change.File = file
		return Delivery{&Event{Changes: []Change{change}, FirstReceived: received}, received}
	}
	secondHeld := deliver(32_000, Change{Version: 3, IsHeld: true, LockID: "lock2"})
	secondReleased := deliver(45_000, Change{Version: 4})
	report := history.CheckFeed([]Watcher{
		{Deliveries: []Delivery{secondHeld, secondReleased}},
		{Prefix: "Content/", Deliveries: []Delivery{secondReleased}},
		{Deliveries: []Delivery{secondHeld, deliver(50, Change{Version: 2, IsHeld: true, LockID: "invented"})}},
		{Prefix: "Source/"},
	})
	if report.Visibility.Count != 5 || report.Visibility.Max != 0.044 || report.UnseenCount != 1 || len(report.UnknownLocks) != 1 {
		t.Errorf("the report is %+v; expected 5 sightings within 0.044 ms, 1 unseen release and 1 unknown lock", report)
	}
}
