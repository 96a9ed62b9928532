package lfssync

import (
	"math"
	"sync"
	"time"

	"causal.example/causal/internal/storage/blobstore"
)

const (
	backlogSampleInterval = time.Second
	// rateWindow is the time after which a sample's weight in the rate has fallen to 1/e.
	rateWindow = 10 * time.Minute
)

// Backlog estimates the recorded objects that the local store lacks.
type Backlog struct {
	ObjectCount int64 `json:"object_count"`
	ByteCount   int64 `json:"byte_count"`
	// BytesPerSecond is the recent rate of fetches while there was a backlog. It is 0 until one of them has finished.
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// EstimateSeconds returns the time until the backlog is gone, which is infinite without progress.
func (b Backlog) EstimateSeconds() float64 {
	if b.ByteCount == 0 {
		return 0
	}
	return float64(b.ByteCount) / b.BytesPerSecond
}

// volume is a number of objects and their bytes.
type volume struct{ objectCount, byteCount int64 }

func (v *volume) addObjects(objects ...blobstore.Object) {
	for _, object := range objects {
		v.objectCount++
		v.byteCount += object.Size
	}
}

// backlogMeter derives the Backlog from the last count of absent objects and the fetches since. The zero value is ready.
type backlogMeter struct {
	mutex sync.Mutex
	// absent is the last count, and fetchedAtCount the total of all fetches at its end.
	absent, fetchedAtCount volume
	// sampledAt and sampledBytes are those of the last call of addSample. The rate is weightedBytes/weightedSeconds.
	sampledAt                      time.Time
	sampledBytes                   int64
	weightedBytes, weightedSeconds float64
}

func (m *backlogMeter) setCount(absent, fetched volume) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.absent, m.fetchedAtCount = absent, fetched
}

// getBacklog takes the total of all fetches, and the objects of recent pushes that no count need include.
func (m *backlogMeter) getBacklog(fetched, queued volume) Backlog {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	backlog := Backlog{
		ObjectCount: queued.objectCount + max(0, m.absent.objectCount-(fetched.objectCount-m.fetchedAtCount.objectCount)),
		ByteCount:   queued.byteCount + max(0, m.absent.byteCount-(fetched.byteCount-m.fetchedAtCount.byteCount)),
	}
	if m.weightedSeconds > 0 {
		backlog.BytesPerSecond = m.weightedBytes / m.weightedSeconds
	}
	return backlog
}

// addSample ignores the time without a backlog, which says nothing about the rate.
func (m *backlogMeter) addSample(now time.Time, fetchedBytes int64, hasBacklog bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if seconds := now.Sub(m.sampledAt).Seconds(); hasBacklog && !m.sampledAt.IsZero() {
		decay := math.Exp(-seconds / rateWindow.Seconds())
		m.weightedBytes = decay*m.weightedBytes + float64(fetchedBytes-m.sampledBytes)
		m.weightedSeconds = decay*m.weightedSeconds + seconds
	}
	m.sampledAt, m.sampledBytes = now, fetchedBytes
}
