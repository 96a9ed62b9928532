package feed

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// stalledSink accepts the first event, and blocks on later messages until it is aborted.
type stalledSink struct {
	started, stalled, aborted chan struct{}
	messageCount              int
	abortOnce                 sync.Once
}

func (s *stalledSink) SendMessage(message *Message) error {
	if message == heartbeatMessage {
		return nil
	}
	if s.messageCount++; s.messageCount == 1 {
		close(s.started)
		return nil
	}
	close(s.stalled)
	<-s.aborted
	return errors.New("write aborted")
}

func (s *stalledSink) AbortWrite() { s.abortOnce.Do(func() { close(s.aborted) }) }

func (r *replica) startStalledWatch() (*stalledSink, chan error) {
	sink := &stalledSink{started: make(chan struct{}), stalled: make(chan struct{}), aborted: make(chan struct{})}
	ended := make(chan error, 1)
	go func() { ended <- r.Watch(r.t.Context(), Query{Repository: testRepository}, sink) }()
	<-sink.started
	return sink, ended
}

func TestOnlyAStreamThatHasNotSentADueChangeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		idle := r.startWatch(Query{Prefix: "other/"})
		sink, ended := r.startStalledWatch()
		before := r.getStateCursor()
		r.setHolder(api.DefaultScope, "alice", "A")
		<-sink.stalled
		synctest.Wait() // The idle stream has returned from its first write.
		r.endLateStreams(before)
		select {
		case <-sink.aborted:
			t.Fatal("the stream was aborted for a change that is not due")
		default:
		}

		r.endLateStreams(r.getStateCursor())
		require.ErrorIs(t, <-ended, errStreamIsSlow)
		r.setHolder(api.DefaultScope, "bob", "Other/B")
		idle.waitForHolders(map[string]string{"Other/B": "bob"})
	})
}

func TestASlowStreamEndsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithTimeout(t, 2*time.Second)
		_, ended := r.startStalledWatch()
		r.setHolder(api.DefaultScope, "alice", "A")
		require.ErrorIs(t, <-ended, errStreamIsSlow)
	})
}

func TestAFeedThatIsBehindItsStateEndsAllStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithTimeout(t, time.Second)
		watch := r.startWatch(Query{})
		// The publisher gets no further change, as if it had stalled.
		r.unsubscribe()
		r.setHolder(api.DefaultScope, "alice", "A")
		require.ErrorIs(t, <-watch.ended, errFeedIsBehind)

		resumed := Query{Repository: testRepository, Cursor: watch.cursor}
		require.ErrorIs(t, r.Watch(t.Context(), resumed, newSubscriber(t)), errFeedIsBehind)
	})
}
