package webhook_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/pushlog"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/server/webhook"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

func TestEachReceiverGetsItsEventsInCommitOrder(t *testing.T) {
	t.Parallel()
	const latinPath = "Maps/Caf\xe9.umap"
	f := startFixture(t)
	earlierIDs := f.lockPaths("carol", latinPath)
	all, pushes := f.addReceiver(), f.addReceiver(" Push")

	f.releaseLocks("admin", api.ReleaseRequest{LockIDs: earlierIDs, Force: true, Reason: "on leave"})
	f.lockPaths("alice", mapPath)
	require.Error(t, f.LockOnMain("bob", "Free.umap", mapPath), "a refusal has no event")
	edit := f.PushFiles("feature", f.base, files{mapPath: "map 1"})
	for _, isDryRun := range []bool{true, false} {
		_, err := f.Retracts.Retract(t.Context(), adminRequest, api.RetractRequest{Path: mapPath, Reason: "wrong map", DryRun: isDryRun})
		require.NoError(t, err)
	}
	grant := withdrawal.Grant{Locks: []withdrawal.ProposedLock{{ID: f.lockPaths("bob", "Lost.umap")[0], LinkCount: 1}}}
	grant.Owner.Repository, grant.Owner.User = repotest.Repository, "bob"
	_, err := f.Database.Update(t.Context(), grant.WithdrawLocks)
	require.NoError(t, err)
	_, err = f.PushCommit(t.Context(), "bob", "refs/for/main", f.BuildCommit(f.base, files{"notes.txt": "1"}))
	require.NoError(t, err)

	pushes.requireEvents("alice push refs/heads/feature", "bob submit refs/heads/main")
	all.requireEvents(
		"admin release "+latinPath+" of carol",
		"alice grant "+mapPath+" of alice",
		"alice push refs/heads/feature",
		"alice release "+mapPath+" of alice",
		"admin retract "+mapPath+" of alice: wrong map",
		"bob grant Lost.umap of bob",
		" release Lost.umap of bob",
		"bob submit refs/heads/main",
	)
	first := pushes.listMessages()[0]
	require.Equal(t, []string{repotest.Repository, strings.Repeat("0", 40), edit.String()}, []string{first.Repository, first.Before, first.After})
}

func TestARefNameThatIsNotUTF8IsQuotedAsInThePushLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	pushes := f.addReceiver(api.WebhookEventPush)
	imported := push.Input{Commands: []gitproto.Command{{Ref: "refs/heads/caf\xe9", New: f.base}}, Options: []string{api.PushOptionImport}}
	_, err := f.Receiver.Push(t.Context(), adminRequest, imported)
	require.NoError(t, err)
	const expected = `"refs/heads/caf\xe9"`
	pushes.requireEvents("admin import " + expected)
	page, _, err := pushlog.List(t.Context(), f.Evaluator, adminRequest, pushlog.Query{Limit: 1, IsNewest: true})
	require.NoError(t, err)
	require.Equal(t, expected, page.Entries[0].Ref)
}

// The request is staged, and its events take several pages.
func TestALargeLockRequestArrivesWholeInBoundedMessages(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	locks, limited := f.addReceiver(api.WebhookEventLock), f.addReceiver(api.WebhookEventLock)
	limited.maxBodySize.Store(100_000)
	var paths, expected []string
	for index := range 5000 {
		paths = append(paths, fmt.Sprintf("Maps/%04d.umap", index))
		expected = append(expected, "alice grant "+paths[index]+" of alice")
	}
	f.lockPaths("alice", paths...)
	locks.requireEvents(expected...)
	limited.requireEvents(expected...)
	_, err := f.Webhooks.Remove(t.Context(), adminRequest, "2")
	require.NoError(t, err)
	for _, message := range locks.listMessages() {
		require.LessOrEqual(t, len(message.Changes), 1000)
	}
	f.waitForState("the cursor is stored", func(hook api.Webhook) bool { return hook.PendingSince.IsZero() })
	require.Zero(t, f.expireLockLog(webhook.MaxPendingCount), "delivered events are deleted")
}

func TestLocksAreLoggedExactlyWhileAWebhookSelectsThem(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addReceiver(api.WebhookEventPush, api.WebhookEventRetract)
	f.lockPaths("alice", "Before.umap")
	require.Zero(t, f.countLockRecords())

	// The webhook commits between the evaluation of the grant and its command. Its sender cannot have a command yet.
	var locks *receiver
	f.BeforePropose.Store(new(func() { locks = f.addReceiver(api.WebhookEventLock) }))
	f.lockPaths("alice", "During.umap")
	locks.requireEvents("alice grant During.umap of alice")

	_, err := f.Webhooks.Remove(t.Context(), adminRequest, "2")
	require.NoError(t, err)
	f.lockPaths("alice", "After.umap")
	require.LessOrEqual(t, f.countLockRecords(), 1, "only the first grant has a record, until its expiry")
	require.Zero(t, f.expireLockLog(webhook.MaxPendingCount))
}

func TestAFailingReceiverIsVisibleAndLearnsOfExpiredEvents(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	failing := f.addReceiver()
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the sender followed a redirect") }))
	defer target.Close()
	failing.rejectWith(http.RedirectHandler(target.URL, http.StatusTemporaryRedirect).ServeHTTP)

	f.lockPaths("alice", "0.umap")
	hook := f.waitForState("the failure is stored", func(hook api.Webhook) bool { return strings.Contains(hook.LastError, "status 307") })
	require.False(t, hook.FailingSince.IsZero() || hook.PendingSince.IsZero() || hook.HasGap)
	require.Equal(t, failing.URL+"/hook", hook.URL)
	f.lockPaths("alice", "1.umap")
	f.PushFiles("feature", f.base, files{"notes.txt": "1"})
	f.lockPaths("alice", "2.umap", "3.umap")
	require.Equal(t, 4, f.expireLockLog(webhook.MaxPendingCount), "undelivered events stay")
	require.Equal(t, 1, f.expireLockLog(1))
	f.waitForState("the gap is visible", func(hook api.Webhook) bool { return hook.HasGap })
	statistics := f.computeStatistics()
	require.Equal(t, webhook.Statistics{WebhookCount: 1, FailingCount: 1, GapCount: 1, MaxDelay: statistics.MaxDelay}, statistics)
	require.NotZero(t, statistics.MaxDelay)

	failing.reject.Store(nil)
	failing.requireEvents("alice grant 0.umap of alice", "gap lock", "alice push refs/heads/feature", "alice grant 3.umap of alice")
	hook = f.waitForState("the cursor is stored", func(hook api.Webhook) bool { return hook.PendingSince.IsZero() })
	require.False(t, hook.HasGap || hook.GapReportedAt.IsZero() || hook.DeliveredAt.IsZero())
	require.Equal(t, webhook.Statistics{WebhookCount: 1, GapCount: 1}, f.computeStatistics())
}

func TestAStalledReceiverDelaysNeitherWritesNorOtherReceivers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	stalled, healthy := f.addReceiver(), f.addReceiver()
	arrivals := make(chan struct{}, 100)
	stalled.rejectWith(func(_ http.ResponseWriter, request *http.Request) {
		arrivals <- struct{}{}
		<-request.Context().Done()
	})
	f.lockPaths("alice", "0.umap")
	testcluster.WaitUntil(t, "a request stalls", func() bool { return len(arrivals) > 0 })
	f.PushFiles("feature", f.base, files{"notes.txt": "1"})
	healthy.requireEvents("alice grant 0.umap of alice", "alice push refs/heads/feature")

	_, err := f.Webhooks.Remove(t.Context(), adminRequest, "1")
	require.NoError(t, err)
	stalled.Close() // This returns once the sender has ended its request.
	require.Empty(t, stalled.listMessages())
}

func TestNoListOrAuditEntryHasACredential(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addReceiver().rejectWith(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	f.lockPaths("alice", mapPath)
	shown := fmt.Sprint(f.waitForState("the failure is stored", func(hook api.Webhook) bool { return hook.LastError != "" }))
	removed, err := f.Webhooks.Remove(t.Context(), adminRequest, "1")
	require.NoError(t, err)
	require.NoError(t, f.Database.Read(func(view *state.View) error {
		shown += fmt.Sprint(removed, view.ListOldestAudit(repotest.Repository, 10))
		return nil
	}))
	testcluster.RequireContainsAll(t, shown, webhook.ActionAddWebhook, webhook.ActionRemoveWebhook, "127.0.0.1")
	require.NotRegexp(t, "hunter2|whsec_", shown)
}

func TestBadInputAndOtherRolesChangeNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for range webhook.MaxWebhookCount - 1 {
		f.addReceiver()
	}
	valid := api.AddWebhookRequest{URL: f.addReceiver().URL}
	ctx, writer, sequence := t.Context(), repotest.NewRequest("bob"), f.Database.GetSequence()
	getCode := func(_ any, err error) api.Code { return api.GetCode(err) }
	for _, address := range []string{"", "localhost/hook", "ftp://localhost", "http://", "http://:80", "http://localhost:0", "http://localhost:99999",
		"http://local host", "http://localhost/\n?", valid.URL + "?job=My Game", valid.URL + "?token=a#b",
		valid.URL + "/" + strings.Repeat("x", webhook.MaxURLLength)} {
		require.Equal(t, api.CodeInvalid, getCode(f.Webhooks.Add(ctx, adminRequest, api.AddWebhookRequest{URL: address})), address)
	}
	require.Equal(t, api.CodeInvalid, getCode(f.Webhooks.Add(ctx, adminRequest, api.AddWebhookRequest{URL: valid.URL, Events: []api.WebhookEvent{"gap"}})))
	require.Equal(t, api.CodeTooLarge, getCode(f.Webhooks.Add(ctx, adminRequest, valid)))
	require.Equal(t, api.CodeInvalid, getCode(f.Webhooks.Remove(ctx, adminRequest, "first")))
	require.Equal(t, api.CodeNotFound, getCode(f.Webhooks.Remove(ctx, adminRequest, "99")))
	require.Equal(t, api.CodeForbidden, getCode(f.Webhooks.Add(ctx, writer, valid)))
	require.Equal(t, api.CodeForbidden, getCode(f.Webhooks.Remove(ctx, writer, "1")))
	_, _, err := f.Webhooks.List(ctx, writer)
	require.Equal(t, api.CodeForbidden, api.GetCode(err))
	require.Equal(t, sequence, f.Database.GetSequence())
}

// BenchmarkGrant measures a grant and its release, without HTTP and without a log on disk. The sender and the receiver share the process.
func BenchmarkGrant(b *testing.B) {
	for _, event := range []api.WebhookEvent{"none", api.WebhookEventPush, api.WebhookEventLock} {
		b.Run(string(event), func(b *testing.B) {
			f := startFixture(b)
			if event != "none" {
				f.addReceiver(event)
			}
			b.ReportAllocs()
			for b.Loop() {
				f.releaseLocks("alice", api.ReleaseRequest{LockIDs: f.lockPaths("alice", mapPath)})
			}
		})
	}
}
