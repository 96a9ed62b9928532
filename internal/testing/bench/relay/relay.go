// Package relay runs emulated links in a child process.
//
// In the driver's own process, its garbage collection and its queues of
// runnable goroutines would delay the replicas' messages, and an overloaded
// driver would cause elections.
package relay

import (
	"errors"
	"io"
	"sync"
	"time"

	"causal.example/causal/internal/testing/bench/subprocess"
	"causal.example/causal/internal/testing/netem"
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
	links   map[[2]string]*netem.Link
	proxies []*netem.Proxy
}

func (s *service) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, proxy := range s.proxies {
		err = errors.Join(err, proxy.Close())
	}
	return err
}

func (s *service) Listen(route Route, address *string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	forward, backward := [2]string{route.From, route.To}, [2]string{route.To, route.From}
	for _, pair := range [][2]string{forward, backward} {
		if s.links[pair] == nil {
			s.links[pair] = &netem.Link{}
		}
		s.links[pair].Update(func(conditions *netem.Conditions) { conditions.Delay = route.RoundTrip / 2 })
	}
	proxy, err := netem.Listen("127.0.0.1:0", route.Target, s.links[forward], s.links[backward])
	if err == nil {
		*address, s.proxies = proxy.GetAddress(), append(s.proxies, proxy)
	}
	return err
}

func (s *service) SetBandwidth(bytesPerSecond int64, _ *struct{}) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, link := range s.links {
		link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = bytesPerSecond })
	}
	return nil
}

// Relay is the caller's handle on the links.
type Relay struct{ *subprocess.Process }

// Start starts a relay without links.
func Start() (*Relay, error) {
	process, err := Service.Start()
	if err != nil {
		return nil, err
	}
	return &Relay{process}, nil
}

// Listen returns a loopback address that leads to the route's target across its link.
func (r *Relay) Listen(route Route) (address string, err error) {
	err = r.Call("Listen", route, &address)
	return address, err
}

// SetBandwidth limits each direction of every link. 0 removes the limit.
func (r *Relay) SetBandwidth(bytesPerSecond int64) error {
	return r.Call("SetBandwidth", bytesPerSecond, nil)
}
