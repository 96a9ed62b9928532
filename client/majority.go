package client

import (
	"context"
	"sync"
	"time"
)

// majoritySearchLifetime is how long the result of a search is reused. In an office
// that reaches no other replica, each search takes Config.ProbeTimeout.
const majoritySearchLifetime = 30 * time.Second

// majoritySearch is the result of the last search for a replica with a majority.
type majoritySearch struct {
	mutex   sync.Mutex
	endTime time.Time
	// index is in Config.ReplicaURLs, or negative if no replica reported a majority.
	index int
}

// preferMajority makes the next call start at a replica that has a majority, and
// reports whether it found one. It does nothing without Config.ProbeTimeout.
func (c *Client) preferMajority(ctx context.Context) bool {
	if c.config.ProbeTimeout == 0 || len(c.config.ReplicaURLs) == 1 {
		return false
	}
	search := &c.majority
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if time.Since(search.endTime) > majoritySearchLifetime {
		search.index = c.findMajority(ctx)
		search.endTime = time.Now()
	}
	if search.index >= 0 {
		c.preferredIndex.Store(int64(search.index))
	}
	return search.index >= 0
}

// findMajority asks all replicas at once, and returns the index of the first that reports a majority, or -1.
func (c *Client) findMajority(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, c.config.ProbeTimeout)
	defer cancel()
	indexes := make(chan int, len(c.config.ReplicaURLs))
	for index, replicaURL := range c.config.ReplicaURLs {
		replica := &Client{config: c.config}
		replica.config.ReplicaURLs, replica.config.RetryTimeout = []string{replicaURL}, 0
		replica.config.OverloadTimeout = 0
		go func() {
			status, _ := replica.GetStatus(ctx) // A failure reports no majority.
			if !status.HasQuorum {
				index = -1
			}
			indexes <- index
		}()
	}
	for range c.config.ReplicaURLs {
		if index := <-indexes; index >= 0 {
			return index
		}
	}
	return -1
}
