package load

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/bench/latency"
	"causal.example/causal/internal/bench/protocol"
	"causal.example/causal/internal/bench/record"
)

const (
	// One in wholeScopeDivisor watchers follows the whole scope. The others follow a directory.
	wholeScopeDivisor  = 10
	connectConcurrency = 256
	// feedTimeout is how long after the last release the watchers may take to see it.
	feedTimeout      = 30 * time.Second
	feedPollInterval = 500 * time.Millisecond
)

// watcherGroup is the watchers of one run. A replica sends many watchers the
// same bytes, so the group decodes each distinct event once.
type watcherGroup struct {
	driver   *Driver
	cancel   context.CancelFunc
	running  sync.WaitGroup
	hashSeed maphash.Seed
	// decoders maps the hash of an event's data to a func() *record.Event.
	decoders sync.Map

	// mutex is held for reading by a watcher that logs an event, and for writing by the check.
	mutex sync.RWMutex
	logs  []record.Watcher
}

// startWatchers connects count watchers, which resume from the current cursor as long-lived clients do.
func (d *Driver) startWatchers(ctx context.Context, count int, random *rand.Rand) (*watcherGroup, error) {
	ctx, cancel := context.WithCancel(ctx)
	group := &watcherGroup{driver: d, cancel: cancel, hashSeed: maphash.MakeSeed(), logs: make([]record.Watcher, count)}
	if count == 0 {
		return group, nil
	}
	cursor, err := d.GetCursor(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	var connecting errgroup.Group
	connecting.SetLimit(connectConcurrency)
	for index := range count {
		query := client.FeedQuery{Cursor: cursor}
		if index%wholeScopeDivisor != 0 {
			query.Prefix = d.pickWatchedDirectory(random) + "/"
		}
		group.logs[index].Prefix = query.Prefix
		connecting.Go(func() error {
			stream, err := group.connect(ctx, index, query)
			if err == nil {
				group.running.Go(func() { group.follow(ctx, index, query, stream) })
			}
			return err
		})
	}
	if err := connecting.Wait(); err != nil {
		group.stop()
		return nil, fmt.Errorf("connect the watchers: %w", err)
	}
	return group, nil
}

// GetCursor returns a cursor after all changes so far.
func (d *Driver) GetCursor(ctx context.Context) (string, error) {
	changes, _, err := d.NewClient(0, d.StandingUser).GetChanges(ctx, client.FeedQuery{Scope: api.DefaultScope, Prefix: "Source/"})
	if err != nil {
		return "", fmt.Errorf("get a feed cursor: %w", err)
	}
	return changes.Cursor, nil
}

// pickWatchedDirectory returns the hot files' directory, that of a popular asset, or the parent of the latter.
func (d *Driver) pickWatchedDirectory(random *rand.Rand) string {
	directory := d.Repository.GetDirectory(d.Repository.PickAsset(random))
	switch draw := random.Float64(); {
	case draw < 0.1:
		return d.Repository.GetDirectory(0)
	case draw < 0.5:
		return path.Dir(directory)
	}
	return directory
}

func (g *watcherGroup) connect(ctx context.Context, index int, query client.FeedQuery) (stream *protocol.Stream, err error) {
	driver := g.driver
	_, err = driver.Retry(index%len(driver.Offices), func(office int) (err error) {
		if stream, err = driver.Offices[office].Endpoint.Watch(ctx, driver.Users[index%len(driver.Users)], query.Prefix, query.Cursor); ctx.Err() != nil {
			return ctx.Err()
		}
		return err
	})
	return stream, err
}

// follow logs the events of one watcher until ctx ends, resuming from its cursor whenever its stream ends.
func (g *watcherGroup) follow(ctx context.Context, index int, query client.FeedQuery, stream *protocol.Stream) {
	for {
		cursor, data, err := stream.ReadEvent()
		if err == nil {
			received := g.driver.Record.GetTime()
			query.Cursor = cursor
			delivery := record.Delivery{Event: g.decodeEvent(data, received), Received: received}
			g.mutex.RLock()
			g.logs[index].Deliveries = append(g.logs[index].Deliveries, delivery)
			g.mutex.RUnlock()
			continue
		}
		stream.Close()
		if stream, err = g.connect(ctx, index, query); err != nil {
			if ctx.Err() == nil {
				g.driver.Record.AddViolation("a watcher could not resume from cursor %q: %v", query.Cursor, err)
			}
			return
		}
	}
}

func (g *watcherGroup) decodeEvent(data []byte, received record.Time) *record.Event {
	decode, _ := g.decoders.LoadOrStore(maphash.Bytes(g.hashSeed, data), sync.OnceValue(func() *record.Event {
		var reply struct {
			Records []struct {
				Path    string        `json:"path"`
				Version uint64        `json:"version"`
				State   api.LockState `json:"state"`
				Owner   string        `json:"owner"`
				LockID  string        `json:"lock_id"`
			} `json:"records"`
		}
		if err := json.Unmarshal(data, &reply); err != nil {
			g.driver.Record.AddViolation("a feed event is malformed: %v", err)
		}
		event := &record.Event{FirstReceived: received}
		for _, change := range reply.Records {
			if file, isGenerated := g.driver.Repository.ParsePath(change.Path); isGenerated {
				event.Changes = append(event.Changes, record.Change{
					File: g.driver.OpenFile(file), Version: change.Version,
					IsHeld: change.State == api.StateHeld, LockID: change.LockID, Owner: change.Owner,
				})
			}
		}
		return event
	}))
	return decode.(func() *record.Event)()
}

// check waits until every watcher has seen every release, and returns how long each took.
func (g *watcherGroup) check(ctx context.Context) latency.Summary {
	if len(g.logs) == 0 {
		return latency.Summary{}
	}
	deadline := time.Now().Add(feedTimeout)
	for {
		time.Sleep(feedPollInterval)
		g.mutex.Lock()
		logs := append([]record.Watcher(nil), g.logs...)
		g.mutex.Unlock()
		report := g.driver.Record.CheckFeed(logs)
		if report.UnseenCount > 0 && time.Now().Before(deadline) && ctx.Err() == nil {
			continue
		}
		if report.UnseenCount > 0 {
			g.driver.Record.AddViolation("watchers missed %d releases for %v", report.UnseenCount, feedTimeout)
		}
		for _, change := range report.UnknownLocks {
			g.driver.Record.AddViolation("the feed shows lock %s of %s on %s, which was never granted", change.LockID, change.Owner, change.File.Path)
		}
		return report.Visibility
	}
}

func (g *watcherGroup) stop() {
	g.cancel()
	g.running.Wait()
}
