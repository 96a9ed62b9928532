// Package relay runs emulated links in a child process.
//
// In the driver's own process, its garbage collection and its queues of
// runnable goroutines would delay the replicas' messages, and an overloaded
// driver would cause elections.
package relay

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/subprocess"
	"causal.example/causal/internal/testing/netrouter"
)

// Service is the relay's side. Pass it to subprocess.ServeIfChild.
var Service = subprocess.Service{Name: "relay", New: func() io.Closer { return &service{links: map[[2]string]*netem.Link{}} }}

// Route describes the connections that the office From opens to Target in the office To.
type Route struct {
	From, To, Target string
	RoundTrip        time.Duration
}

type service struct {
	mutex   sync.Mutex
	options netrouter.Options
	links   map[[2]string]*netem.Link
	// router is nil if the links are proxies.
	router  *netrouter.Router
	closers []io.Closer
	// readLateness and deliveryLateness are replaced by TakeLateness.
	readLateness, deliveryLateness atomic.Pointer[latency.Histogram]
}

func (s *service) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, closer := range s.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

func (s *service) Configure(options netrouter.Options, _ *struct{}) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.options = options
	s.readLateness.Store(new(latency.Histogram))
	s.deliveryLateness.Store(new(latency.Histogram))
	if options.CongestionControl == "" {
		return nil
	}
	if s.router, err = netrouter.StartRouter(); err != nil {
		return err
	}
	s.closers = append(s.closers, s.router)
	probe, err := s.router.StartProbe(func(lateness time.Duration) { s.readLateness.Load().Add(lateness) })
	if err == nil {
		s.closers = append(s.closers, probe)
	}
	return err
}

// Lateness is the delay that the emulator adds beyond the links' conditions.
type Lateness struct {
	// Read is the time for which a probe waited behind other packets until the router read it. Proxies have none.
	Read latency.Summary `json:"read,omitzero"`
	// Delivery is how long after its arrival time a packet was delivered.
	Delivery latency.Summary `json:"delivery,omitzero"`
}

func (s *service) TakeLateness(_ struct{}, lateness *Lateness) error {
	lateness.Read = s.readLateness.Swap(new(latency.Histogram)).Summarize()
	lateness.Delivery = s.deliveryLateness.Swap(new(latency.Histogram)).Summarize()
	return nil
}

func (s *service) Listen(route Route, address *string) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	forward, backward := [2]string{route.From, route.To}, [2]string{route.To, route.From}
	isNew := s.links[forward] == nil
	for _, pair := range [][2]string{forward, backward} {
		if s.links[pair] == nil {
			s.links[pair] = &netem.Link{OnDelivery: func(lateness time.Duration) { s.deliveryLateness.Load().Add(lateness) }}
		}
		s.links[pair].Update(func(conditions *netem.Conditions) {
			*conditions = s.options.GetConditions()
			conditions.Delay = route.RoundTrip / 2
		})
	}
	if s.router != nil {
		if isNew {
			if err := s.router.StartFlows(s.options.CompetingFlowCount, s.links[forward], s.links[backward]); err != nil {
				return err
			}
		}
		*address, err = s.router.AddRoute(route.Target, s.links[forward], s.links[backward])
		return err
	}
	proxy, err := netem.Listen("127.0.0.1:0", route.Target, s.links[forward], s.links[backward])
	if err == nil {
		*address, s.closers = proxy.GetAddress(), append(s.closers, proxy)
	}
	return err
}

func (s *service) SetBandwidth(bytesPerSecond int64, _ *struct{}) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, link := range s.links {
		link.Update(func(conditions *netem.Conditions) {
			conditions.BytesPerSecond = cmp.Or(bytesPerSecond, s.options.GetConditions().BytesPerSecond)
		})
	}
	return nil
}

func (s *service) GetSentBytes(_ struct{}, sentBytes *map[[2]string]int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*sentBytes = map[[2]string]int64{}
	for pair, link := range s.links {
		(*sentBytes)[pair] = link.GetSentBytes()
	}
	return nil
}

// Relay is the caller's handle on the links.
type Relay struct{ *subprocess.Process }

// Start starts a relay without links, after options.Prepare.
func Start(options netrouter.Options) (*Relay, error) {
	// Each link sleeps in a system call, and keeps one of Go's processors meanwhile. Collections would delay packets.
	process, err := Service.Start("GOMAXPROCS=16", "GOGC=1000")
	if err != nil {
		return nil, err
	}
	if err := process.Call("Configure", options, nil); err != nil {
		process.Stop()
		return nil, err
	}
	return &Relay{process}, nil
}

// Listen returns an address that leads to the route's target across its link.
func (r *Relay) Listen(route Route) (address string, err error) {
	err = r.Call("Listen", route, &address)
	return address, err
}

// GetSentBytes returns the bytes that each link has carried, by the names of its sender and receiver.
func (r *Relay) GetSentBytes() (sentBytes map[[2]string]int64, err error) {
	err = r.Call("GetSentBytes", struct{}{}, &sentBytes)
	return sentBytes, err
}

// TakeLateness returns the Lateness since the previous call.
func (r *Relay) TakeLateness() (lateness Lateness, err error) {
	err = r.Call("TakeLateness", struct{}{}, &lateness)
	return lateness, err
}

// SetBandwidth limits each direction of every link. 0 restores the limit of the options.
func (r *Relay) SetBandwidth(bytesPerSecond int64) error {
	return r.Call("SetBandwidth", bytesPerSecond, nil)
}
