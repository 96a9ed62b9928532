// Package watchers follows the lock feed as many clients, in a process of its own, and logs what arrives when.
//
// A replica sends many watchers the same bytes, so each distinct event is decoded and logged once.
package watchers

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"io"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/subprocess"
)

const connectConcurrency = 256

// Config describes the watchers. Watcher i starts at GitURLs[i] as Users[i], modulo their lengths.
type Config struct {
	GitURLs []string
	Users   []*protocol.User
	// Prefixes has one element per watcher.
	Prefixes []string
	// Cursor is where all begin, as long-lived clients do.
	Cursor string
	// Origin is the instant from which the log counts time.
	Origin time.Time
}

// Change is the part of an api.Record that is checked.
type Change struct {
	Path    string        `json:"path"`
	Version uint64        `json:"version"`
	State   api.LockState `json:"state"`
	Owner   string        `json:"owner"`
	LockID  string        `json:"lock_id"`
}

// Event is one distinct event.
type Event struct {
	// Hash is that of the event's data.
	Hash    uint64   `json:"-"`
	Changes []Change `json:"records"`
}

// Delivery is the arrival of an event at a watcher.
type Delivery struct {
	Watcher   int
	EventHash uint64
	Received  time.Duration
}

// Log is a part of what the watchers received. An event is in the same Log as its first Delivery, or in an earlier one.
type Log struct {
	Events     []Event
	Deliveries []Delivery
	// Failures describes malformed events and watchers that could not resume.
	Failures []string
}

// Service is the watchers' side. Pass it to subprocess.ServeIfChild.
var Service = subprocess.Service{Name: "watchers", HasLowPriority: true, New: func() io.Closer {
	ctx, cancel := context.WithCancel(context.Background())
	return &service{ctx: ctx, cancel: cancel, hashSeed: maphash.MakeSeed()}
}}

// Group is the caller's handle on running watchers.
type Group struct{ *subprocess.Process }

// Start returns when every watcher is connected. The watchers get half of this process's cores.
func Start(config Config) (*Group, error) {
	process, err := Service.Start("GOMAXPROCS=" + strconv.Itoa(max(runtime.GOMAXPROCS(0)/2, 1)))
	if err != nil {
		return nil, err
	}
	if err := process.Call("Connect", config, nil); err != nil {
		process.Stop()
		return nil, fmt.Errorf("connect the watchers: %w", err)
	}
	return &Group{process}, nil
}

// TakeLog returns what arrived since the previous call.
func (g *Group) TakeLog() (log Log, err error) {
	err = g.Call("TakeLog", struct{}{}, &log)
	return log, err
}

type service struct {
	// ctx ends when the caller disconnects.
	ctx    context.Context
	cancel context.CancelFunc

	config    Config
	endpoints []*protocol.Endpoint
	hashSeed  maphash.Seed
	// decodeOnce maps the hash of an event to a *sync.Once.
	decodeOnce sync.Map

	mutex sync.Mutex
	log   Log
}

func (s *service) Close() error {
	s.cancel()
	return nil
}

func (s *service) editLog(edit func(*Log)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit(&s.log)
}

func (s *service) addFailure(format string, arguments ...any) {
	s.editLog(func(log *Log) { log.Failures = append(log.Failures, fmt.Sprintf(format, arguments...)) })
}

func (s *service) TakeLog(_ struct{}, taken *Log) error {
	s.editLog(func(log *Log) { *taken, *log = *log, Log{} })
	return nil
}

func (s *service) Connect(config Config, _ *struct{}) error {
	s.config = config
	for index, user := range config.Users {
		config.Users[index] = protocol.NewUser(user.Name, user.Token) // RPC carries only exported fields.
	}
	for _, gitURL := range config.GitURLs {
		endpoint, err := protocol.NewEndpoint(gitURL, len(config.GitURLs))
		if err != nil {
			return err
		}
		s.endpoints = append(s.endpoints, endpoint)
	}
	var connecting errgroup.Group
	connecting.SetLimit(connectConcurrency)
	for watcher := range config.Prefixes {
		connecting.Go(func() error {
			stream, err := s.openStream(watcher, config.Cursor)
			if err == nil {
				go s.followStream(watcher, stream)
			}
			return err
		})
	}
	return connecting.Wait()
}

func (s *service) openStream(watcher int, cursor string) (stream *protocol.Stream, err error) {
	user := s.config.Users[watcher%len(s.config.Users)]
	_, err = protocol.Retry(watcher%len(s.endpoints), len(s.endpoints), func(office int) (err error) {
		if stream, err = s.endpoints[office].Watch(s.ctx, user, s.config.Prefixes[watcher], cursor); s.ctx.Err() != nil {
			return s.ctx.Err()
		}
		return err
	})
	return stream, err
}

// followStream logs the events of one watcher, and resumes from its cursor whenever its stream ends.
func (s *service) followStream(watcher int, stream *protocol.Stream) {
	for lastCursor := s.config.Cursor; ; {
		cursor, data, err := stream.ReadEvent()
		if err == nil {
			lastCursor = cursor
			s.logEvent(watcher, data)
			continue
		}
		stream.Close()
		if stream, err = s.openStream(watcher, lastCursor); err != nil {
			s.addFailure("a watcher could not resume from cursor %q: %v", lastCursor, err)
			return
		}
	}
}

func (s *service) logEvent(watcher int, data []byte) {
	delivery := Delivery{Watcher: watcher, Received: time.Since(s.config.Origin), EventHash: maphash.Bytes(s.hashSeed, data)}
	once, _ := s.decodeOnce.LoadOrStore(delivery.EventHash, &sync.Once{})
	once.(*sync.Once).Do(func() {
		event := Event{Hash: delivery.EventHash}
		if err := json.Unmarshal(data, &event); err != nil {
			s.addFailure("a feed event is malformed: %v", err)
		}
		s.editLog(func(log *Log) { log.Events = append(log.Events, event) })
	})
	s.editLog(func(log *Log) { log.Deliveries = append(log.Deliveries, delivery) })
}
