package webhook_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/server/webhook"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	mapPath = "Maps/Harbor.umap"
	keys    = state.RepositoryKeys(repotest.Repository)
)

type files = repotest.ContentsByPath

var adminRequest = repotest.NewRequest("admin")

// fixture is a replica in the test's process.
type fixture struct {
	*repotest.Replica
	// base is the first commit of main.
	base oid.ID
}

func startFixture(t testing.TB) *fixture {
	f := &fixture{Replica: repotest.StartReplica(t)}
	_, err := f.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.UserKey("admin").Put(txn, state.User{Name: "admin", IsAdmin: true})
		return nil
	})
	require.NoError(t, err)
	f.base = f.PushFiles("main", oid.Zero, files{".gitattributes": "*.umap lockable\n", mapPath: "map 0"})
	return f
}

func (f *fixture) lockPaths(user string, paths ...string) (lockIDs []string) {
	granted, err := f.Locks.Lock(f.T.Context(), repotest.NewRequest(user), api.LockRequest{Branch: "main", BaseRevision: f.base.String(), Paths: paths})
	require.NoError(f.T, err)
	for _, lock := range granted.Locks {
		lockIDs = append(lockIDs, lock.ID)
	}
	return lockIDs
}

func (f *fixture) releaseLocks(user string, request api.ReleaseRequest) {
	_, err := f.Locks.Release(f.T.Context(), repotest.NewRequest(user), request)
	require.NoError(f.T, err)
}

// waitForState returns the first webhook once it satisfies isExpected.
func (f *fixture) waitForState(description string, isExpected func(api.Webhook) bool) (hook api.Webhook) {
	testcluster.WaitUntil(f.T, description, func() bool {
		list, _, err := f.Webhooks.List(f.T.Context(), adminRequest)
		require.NoError(f.T, err)
		hook = list.Webhooks[0]
		return isExpected(hook)
	})
	return hook
}

// expireLockLog returns the number of records that remain.
func (f *fixture) expireLockLog(keptCount int) (recordCount int) {
	require.NoError(f.T, webhook.Expire(f.T.Context(), f.Database, keys, keptCount))
	return f.countLockRecords()
}

func (f *fixture) countLockRecords() (recordCount int) {
	require.NoError(f.T, f.Database.Read(func(view *state.View) error {
		for range keys.LockLog().Scan(view, state.LogPosition{}) {
			recordCount++
		}
		return nil
	}))
	return recordCount
}

func (f *fixture) computeStatistics() (statistics webhook.Statistics) {
	require.NoError(f.T, f.Database.Read(func(view *state.View) error {
		statistics = webhook.ComputeStatistics(view)
		return nil
	}))
	return statistics
}

// receiver verifies each request, and keeps the messages that it acknowledges.
type receiver struct {
	*httptest.Server
	t testing.TB
	// reject, if set, answers in place of an acknowledgement.
	reject atomic.Pointer[http.HandlerFunc]
	// maxBodySize, unless it is 0, is the size in bytes above which the status is 413.
	maxBodySize atomic.Int64

	mutex    sync.Mutex
	verifier *standardwebhooks.Webhook
	messages []api.WebhookMessage
}

// addReceiver adds a webhook whose URL has credentials.
func (f *fixture) addReceiver(events ...api.WebhookEvent) *receiver {
	r := &receiver{t: f.T}
	r.Server = httptest.NewServer(r)
	f.T.Cleanup(r.Close)
	address := "http://ci:hunter2@" + r.Listener.Addr().String() + "/hook?token=hunter2"
	added, err := f.Webhooks.Add(f.T.Context(), adminRequest, api.AddWebhookRequest{URL: address, Events: events})
	require.NoError(f.T, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verifier, err = standardwebhooks.NewWebhook(added.Secret)
	require.NoError(f.T, err)
	return r
}

func (r *receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // The replica has stopped.
	}
	if limit := r.maxBodySize.Load(); limit > 0 && int64(len(body)) > limit {
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	if reject := r.reject.Load(); reject != nil {
		(*reject)(writer, request)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var message api.WebhookMessage
	_, password, _ := request.BasicAuth()
	assert.Equal(r.t, "hunter2 /hook?token=hunter2", password+" "+request.RequestURI)
	assert.NoError(r.t, r.verifier.Verify(body, request.Header))
	assert.NoError(r.t, api.UnmarshalJSON(body, &message))
	assert.Equal(r.t, message.ID, request.Header.Get(standardwebhooks.HeaderWebhookID))
	r.messages = append(r.messages, message)
}

func (r *receiver) rejectWith(handle http.HandlerFunc) { r.reject.Store(&handle) }

func (r *receiver) listMessages() []api.WebhookMessage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.messages)
}

// listEvents returns one line per event, without the repetitions that a timeout may cause.
func (r *receiver) listEvents() (lines []string) {
	isSeen := map[string]bool{}
	add := func(id, line string) {
		if !isSeen[id] {
			isSeen[id], lines = true, append(lines, line)
		}
	}
	for _, message := range r.listMessages() {
		switch message.Type {
		case api.WebhookEventPush:
			add(message.ID, message.Pusher.Name+" "+string(message.Kind)+" "+message.Ref)
		case api.WebhookEventLock:
			for _, change := range message.Changes {
				add(change.ID, change.Actor.Name+" "+string(change.Action)+" "+change.Lock.Path+" of "+change.Lock.Owner.Name)
			}
		case api.WebhookEventRetract:
			add(message.ID, message.Actor.Name+" retract "+message.Voided.Paths[0]+" of "+message.Voided.Author+": "+message.Reason)
		default:
			add(message.ID, string(message.Type)+" "+string(message.LostEvent))
		}
	}
	return lines
}

func (r *receiver) requireEvents(expected ...string) {
	r.t.Helper()
	testcluster.WaitUntil(r.t, "the receiver has the events", func() bool { return len(r.listEvents()) >= len(expected) })
	require.Equal(r.t, expected, r.listEvents())
}
