package workload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = time.Second
	// profileDelay is half of the time within which a cut-off replica must refuse a write.
	profileDelay = time.Second
	// streamIdleTimeout is far above the server's heartbeat interval.
	streamIdleTimeout = 15 * time.Second
	// roamInterval is how long the roaming watcher stays at one replica.
	roamInterval = 1500 * time.Millisecond
	gcInterval   = 5 * time.Second
)

// probeReplica records the status of a replica until ctx ends.
func (w *Workload) probeReplica(ctx context.Context, replicaIndex int) {
	var processStartTime float64
	// A restart fails at least one probe, so processStartTime is read again only after a failure.
	isProcessKnown := false
	for load.Sleep(ctx, probeInterval) == nil {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		// Readiness is read first, because a replica that has just caught up gains both.
		_, clockOffset, readyErr := w.readPage(probeContext, replicaIndex, "/readyz")
		status, err := w.admin.clients[replicaIndex].GetStatus(probeContext)
		if err == nil {
			probe := &history.Probe{
				Time: w.GetTime(), Replica: w.replicas[replicaIndex].name, HasQuorum: status.HasQuorum, IsCutOff: !status.HasQuorum && readyErr == nil,
				IsLeader: status.Leader == status.Name, AppliedIndex: status.AppliedIndex, ClockOffset: clockOffset,
			}
			if !isProcessKnown {
				var startTime float64
				if startTime, err = w.readMetric(probeContext, replicaIndex, "process_start_time_seconds"); err == nil {
					probe.IsRestarted, processStartTime = processStartTime != 0 && startTime != processStartTime, startTime
				}
			}
			w.replicas[replicaIndex].isCutOff.Store(probe.IsCutOff)
			w.Add(history.Entry{Probe: probe})
		}
		isProcessKnown = err == nil
		cancel()
	}
}

// profileIfLate records a goroutine profile of a cut-off replica unless stop is called within profileDelay.
func (w *Workload) profileIfLate(ctx context.Context, replicaIndex int, requestID string) (stop func() bool) {
	replica := w.replicas[replicaIndex]
	return time.AfterFunc(profileDelay, func() {
		if !replica.isCutOff.Load() || !replica.isProfiling.CompareAndSwap(false, true) {
			return
		}
		defer replica.isProfiling.Store(false)
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		profile := &history.Profile{Replica: replica.name, RequestID: requestID}
		profile.Start = w.GetTime()
		text, _, err := w.readPage(ctx, replicaIndex, "/debug/pprof/goroutine?debug=1")
		if err != nil {
			text = err.Error()
		}
		profile.End, profile.Text = w.GetTime(), text
		w.Add(history.Entry{Profile: profile})
	}).Stop
}

// readMetric returns the value of a replica's metric that has no labels.
func (w *Workload) readMetric(ctx context.Context, replicaIndex int, name string) (value float64, err error) {
	metrics, _, err := w.readPage(ctx, replicaIndex, "/metrics")
	if err != nil {
		return 0, err
	}
	_, text, _ := strings.Cut(metrics, "\n"+name+" ")
	_, err = fmt.Sscan(text, &value)
	return value, err
}

// readPage returns the body of a replica's reply with status 200, and the clock offset in a reply with any status.
func (w *Workload) readPage(ctx context.Context, replicaIndex int, path string) (page string, clockOffset time.Duration, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, w.replicas[replicaIndex].url+path, nil)
	if err != nil {
		return "", 0, err
	}
	request.SetBasicAuth(w.admin.Name, w.admin.Token)
	response, err := w.httpClient.Do(request)
	if err != nil {
		return "", 0, err
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return "", 0, err
	}
	clockOffset = time.Until(date).Truncate(time.Second)
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = api.Refusef(api.CodeUnavailable, "%s has status %d: %s", request.URL, response.StatusCode, body)
	}
	return string(body), clockOffset, err
}

// watcher follows the default scope, and resumes from its cursor.
type watcher struct {
	*Workload
	name, cursor string
	replicaIndex int
	// isRoaming moves the watcher to the next replica after every stream.
	isRoaming bool
}

func (w *watcher) run(ctx context.Context) {
	for load.Sleep(ctx, retryDelay) == nil {
		streamContext, cancel := ctx, func() {}
		if w.isRoaming {
			streamContext, cancel = context.WithTimeout(ctx, roamInterval)
			w.replicaIndex = (w.replicaIndex + 1) % len(w.replicas)
		}
		w.followStream(streamContext)
		cancel()
	}
}

func (w *watcher) followStream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connectTimer := time.AfterFunc(streamIdleTimeout, cancel)
	stream, err := w.admin.clients[w.replicaIndex].Watch(ctx, client.FeedQuery{Scope: api.DefaultScope, Cursor: w.cursor})
	connectTimer.Stop()
	if err != nil {
		return
	}
	defer stream.Close()
	stream.IdleTimeout = streamIdleTimeout
	connection := &history.Stream{Watcher: w.name, Replica: w.replicas[w.replicaIndex].name}
	connection.Start = w.GetTime()
	for changes, err := stream.ReadEvent(); err == nil; changes, err = stream.ReadEvent() {
		event := &history.Event{Time: w.GetTime(), Watcher: w.name, IsReset: changes.Reset}
		for _, record := range changes.Records {
			event.Records = append(event.Records, history.Record{Path: record.Path, Version: record.Version, Owner: record.Owner, LockID: record.LockID})
		}
		w.cursor = changes.Cursor
		w.Add(history.Entry{Event: event})
	}
	connection.End = w.GetTime()
	w.Add(history.Entry{Stream: connection})
}

// collectGarbage has the cluster collect garbage again and again until ctx ends.
func (s *session) collectGarbage(ctx context.Context) {
	s.attemptTimeout = settleTimeout
	for load.Sleep(ctx, gcInterval) == nil {
		s.replicaIndex = s.random.IntN(len(s.replicas))
		s.attempt(ctx, request{history.Operation{Kind: history.KindCollect}, func(ctx context.Context, _ *history.Operation) error {
			_, err := s.getClient().CollectGarbage(ctx, api.GCRequest{GraceSeconds: new(uint32(s.options.GCGrace.Seconds()))})
			return err
		}})
	}
}
