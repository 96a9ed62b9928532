package pushlog_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/pushlog"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

const (
	mainRef, featureRef, submitRef = "refs/heads/main", "refs/heads/feature", "refs/for/main"

	keys = state.RepositoryKeys(repotest.Repository)
)

type files = repotest.ContentsByPath

func readPage(t *testing.T, replica *repotest.Replica, query pushlog.Query) api.PushLog {
	page, _, err := pushlog.List(t.Context(), replica.Evaluator, repotest.NewRequest("bob"), query)
	require.NoError(t, err)
	return page
}

// readAll follows the cursors through pages of 7 entries.
func readAll(t *testing.T, replica *repotest.Replica) (entries []api.PushLogEntry) {
	for page := (api.PushLog{HasMore: true}); page.HasMore; entries = append(entries, page.Entries...) {
		page = readPage(t, replica, pushlog.Query{Cursor: page.NextCursor, Limit: 7})
	}
	return entries
}

func TestEachCommittedUpdateIsLoggedOnce(t *testing.T) {
	replica, base := repotest.StartSeededReplica(t, files{"a.txt": "0"})
	send := func(user string, command gitproto.Command, options ...string) error {
		input := push.Input{Commands: []gitproto.Command{command}, Options: options}
		if !command.New.IsZero() {
			pack, err := replica.Client.BuildThinPack(t.Context(), []oid.ID{command.New}, 1<<30)
			require.NoError(t, err)
			input.Pack = bytes.NewReader(pack)
		}
		_, err := replica.Receiver.Push(t.Context(), repotest.NewRequest(user), input)
		return err
	}
	_, err := replica.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.UserKey("admin").Put(txn, state.User{Name: "admin", IsAdmin: true})
		return nil
	})
	require.NoError(t, err)
	side := replica.BuildCommit(base, files{"b.txt": "1"})
	for range 2 {
		require.NoError(t, send("bob", gitproto.Command{Ref: featureRef, New: side}))
		require.NoError(t, send("carol", gitproto.Command{Ref: submitRef, New: side}))
	}
	require.Error(t, send("bob", gitproto.Command{Ref: mainRef, Old: base, New: replica.BuildCommit(base, files{"c.txt": "1"})}))
	require.NoError(t, send("bob", gitproto.Command{Ref: featureRef, Old: side}))
	require.NoError(t, send("admin", gitproto.Command{Ref: "refs/heads/old", New: base}, api.PushOptionImport))

	var actual []string
	for _, entry := range readAll(t, replica) {
		assert.WithinDuration(t, time.Now(), entry.Time, time.Hour)
		actual = append(actual, fmt.Sprintln(entry.User, entry.Kind, entry.Ref, entry.Before, entry.After))
	}
	require.Equal(t, []string{
		fmt.Sprintln("alice push", mainRef, oid.Zero, base),
		fmt.Sprintln("bob push", featureRef, oid.Zero, side),
		fmt.Sprintln("carol submit", mainRef, base, side),
		fmt.Sprintln("bob push", featureRef, side, oid.Zero),
		fmt.Sprintln("admin import refs/heads/old", oid.Zero, base),
	}, actual)
}

// The small submits share commands, and move the branch while the large one is staged.
func TestConcurrentSubmitsFormOneChainOfTips(t *testing.T) {
	const smallCount = 30
	replica, base := repotest.StartSeededReplica(t, files{"a.txt": "0"})
	replica.ProposeDelay = 2 * time.Millisecond
	many := files{}
	for index := range 600 {
		many[fmt.Sprintf("large/%d.txt", index)] = "text"
	}
	large := replica.BuildCommit(base, many)
	var small []oid.ID
	for index := range smallCount {
		small = append(small, replica.BuildCommit(base, files{fmt.Sprint(index, ".txt"): "text"}))
	}
	replica.BeforePropose.Store(new(func() {
		var group errgroup.Group
		for _, commit := range small {
			group.Go(func() error {
				_, err := replica.PushCommit(t.Context(), "bob", submitRef, commit)
				return err
			})
		}
		assert.NoError(t, group.Wait())
	}))
	_, err := replica.PushCommit(t.Context(), "carol", submitRef, large)
	require.NoError(t, err)

	entries, tip := readAll(t, replica), oid.Zero.String()
	require.Len(t, entries, smallCount+2)
	for _, entry := range entries {
		require.Equal(t, tip, entry.Before)
		tip = entry.After
	}
	require.Equal(t, replica.GetTip(mainRef).String(), tip)
	require.Equal(t, "carol", entries[smallCount+1].User)
}

func TestAPushDoesNotConflictWithAnotherOneOrWithTheExpiry(t *testing.T) {
	replica, base := repotest.StartSeededReplica(t, files{"a.txt": "0"})
	first, second := replica.PushFiles("first", base, files{"b.txt": "0"}), replica.PushFiles("second", base, files{"c.txt": "0"})
	replica.BeforePropose.Store(new(func() {
		replica.PushFiles("second", second, files{"c.txt": "1"})
		assert.NoError(t, pushlog.Expire(t.Context(), replica.Database, keys, time.Time{}, 1))
	}))
	commandCount := replica.CommandCount.Load()
	replica.PushFiles("first", first, files{"b.txt": "1"})
	require.EqualValues(t, 3, replica.CommandCount.Load()-commandCount)
}

func TestExpiryDeletesAPrefixAndReportsTheGap(t *testing.T) {
	const entryCount = 2500
	replica, startTime := repotest.StartReplica(t), time.Unix(1e9, 0)
	_, err := replica.Database.Update(t.Context(), func(txn *state.Txn) error {
		for index := range entryCount {
			keys.PushLog().Append(txn, state.PushRecord{Time: startTime.Add(time.Duration(index) * time.Second), Ref: fmt.Sprint(index)})
		}
		return nil
	})
	require.NoError(t, err)
	all := readAll(t, replica)

	require.NoError(t, pushlog.Expire(t.Context(), replica.Database, keys, startTime, 20))
	require.Equal(t, all[entryCount-20:], readAll(t, replica))
	require.NoError(t, pushlog.Expire(t.Context(), replica.Database, keys, all[entryCount-10].Time, 20))
	require.Equal(t, all[entryCount-10:], readAll(t, replica))

	assert.True(t, readPage(t, replica, pushlog.Query{Cursor: all[entryCount-12].Cursor, Limit: 1}).HasGap)
	assert.False(t, readPage(t, replica, pushlog.Query{Cursor: all[entryCount-11].Cursor, Limit: 1}).HasGap)
	assert.Equal(t, all[entryCount-10:], readPage(t, replica, pushlog.Query{IsNewest: true, Limit: 11}).Entries)
	newest := readPage(t, replica, pushlog.Query{IsNewest: true, Limit: 3})
	assert.Equal(t, all[entryCount-3:], newest.Entries)
	assert.Equal(t, api.PushLog{Entries: []api.PushLogEntry{}, NextCursor: newest.NextCursor}, readPage(t, replica, pushlog.Query{Cursor: newest.NextCursor, Limit: 1}))

	for _, cursor := range []string{"7", "0-1-2-3", "0-1-x", "-1-1-1"} {
		_, _, err := pushlog.List(t.Context(), replica.Evaluator, repotest.NewRequest("bob"), pushlog.Query{Cursor: cursor, Limit: 1})
		assert.Equal(t, api.CodeInvalid, api.GetCode(err), cursor)
	}
}
