package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/watchers"
)

const (
	// One in wholeScopeDivisor watchers follows the whole scope. The others follow a directory.
	wholeScopeDivisor = 10
	// feedTimeout is how long after the last release the watchers may take to see it.
	feedTimeout      = 30 * time.Second
	feedPollInterval = 500 * time.Millisecond
)

// feedAudit compares what the watchers of one run received with the record. It is nil in a run without watchers.
type feedAudit struct {
	driver *Driver
	group  *watchers.Group
	logs   []record.Watcher
	events map[uint64]*record.Event
}

func (d *Driver) startWatchers(ctx context.Context, count int, random *rand.Rand) (_ *feedAudit, err error) {
	if count == 0 {
		return nil, nil
	}
	audit := &feedAudit{driver: d, logs: make([]record.Watcher, count), events: map[uint64]*record.Event{}}
	config := watchers.Config{Users: d.Users, Prefixes: make([]string, count), Origin: d.Record.GetOrigin()}
	for _, office := range d.Offices {
		config.GitURLs = append(config.GitURLs, office.Endpoint.GetGitURL())
	}
	for index := range count {
		if index%wholeScopeDivisor != 0 {
			config.Prefixes[index] = d.pickWatchedDirectory(random) + "/"
		}
		audit.logs[index].Prefix = config.Prefixes[index]
	}
	if config.Cursor, err = d.GetCursor(ctx); err != nil {
		return nil, err
	}
	if audit.group, err = watchers.Start(config); err != nil {
		return nil, err
	}
	d.watcherPID.Store(int64(audit.group.GetPID()))
	return audit, nil
}

// GetWatcherPID returns the id of the process with the current run's watchers, or 0.
func (d *Driver) GetWatcherPID() int { return int(d.watcherPID.Load()) }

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

// collectLog moves what the watchers received into logs.
func (a *feedAudit) collectLog() error {
	log, err := a.group.TakeLog()
	if err != nil {
		return fmt.Errorf("read the watchers' log: %w", err)
	}
	for _, failure := range log.Failures {
		a.driver.Record.AddViolation("%s", failure)
	}
	for _, received := range log.Events {
		event := &record.Event{FirstReceived: record.Never}
		for _, change := range received.Changes {
			if file, isGenerated := a.driver.Repository.ParsePath(change.Path); isGenerated {
				event.Changes = append(event.Changes, record.Change{
					File: a.driver.OpenFile(file), Version: change.Version,
					IsHeld: change.State == api.StateHeld, LockID: change.LockID, Owner: change.Owner,
				})
			}
		}
		a.events[received.Hash] = event
	}
	for _, delivery := range log.Deliveries {
		event, watcher := a.events[delivery.EventHash], &a.logs[delivery.Watcher]
		event.FirstReceived = min(event.FirstReceived, delivery.Received)
		watcher.Deliveries = append(watcher.Deliveries, record.Delivery{Event: event, Received: delivery.Received})
	}
	return nil
}

// check waits until every watcher has seen every release, and returns how long each took.
func (a *feedAudit) check(ctx context.Context) (record.FeedReport, error) {
	if a == nil {
		return record.FeedReport{}, nil
	}
	var report record.FeedReport
	for deadline, isLast := time.Now().Add(feedTimeout), false; !isLast; {
		if err := Sleep(ctx, feedPollInterval); err != nil {
			return record.FeedReport{}, err
		}
		isLast = time.Now().After(deadline)
		if err := a.collectLog(); err != nil {
			return record.FeedReport{}, err
		}
		report = a.driver.Record.CheckFeed(a.logs)
		isLast = isLast || report.UnseenCount == 0
	}
	if report.UnseenCount > 0 {
		a.driver.Record.AddViolation("watchers missed %d releases for %v", report.UnseenCount, feedTimeout)
	}
	for _, change := range report.UnknownLocks {
		if a.driver.fileUses[change.File.File] == useExternal {
			continue
		}
		a.driver.Record.AddFileViolation(change.File, "the feed shows lock %s of %s on %s, which was never granted",
			change.LockID, change.Owner, change.File.Path)
	}
	return report, nil
}

func (a *feedAudit) stop() {
	if a != nil {
		a.driver.watcherPID.Store(0)
		a.group.Stop()
	}
}
