// Package latency collects durations in constant memory and reports their percentiles.
package latency

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// precisionBits bounds the relative error of a percentile by 2^-8, or 0.4%.
	precisionBits = 8
	// maxMicroseconds is about 71 minutes. Longer durations count as that.
	maxMicroseconds = 1<<32 - 1
	bucketCount     = (32 - precisionBits + 1) << precisionBits
)

// Histogram counts durations in log-linear buckets. The zero value is empty,
// and its methods are safe for concurrent use.
type Histogram struct {
	buckets [bucketCount]atomic.Int64
}

// Add counts one duration. A negative duration counts as zero.
func (h *Histogram) Add(duration time.Duration) {
	microseconds := uint64(min(max(duration.Microseconds(), 0), maxMicroseconds))
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	h.buckets[shift<<precisionBits+int(microseconds>>shift)].Add(1)
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other *Histogram) {
	for index := range h.buckets {
		h.buckets[index].Add(other.buckets[index].Load())
	}
}

// getUpperBound returns the longest duration in a bucket, in milliseconds.
func getUpperBound(bucket int) float64 {
	shift := max(bucket>>precisionBits-1, 0)
	return float64((bucket-shift<<precisionBits+1)<<shift-1) / 1000
}

// Summary holds percentiles in milliseconds. None is below the exact value.
type Summary struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p99_9_ms"`
	Max   float64 `json:"max_ms"`
}

// Summarize returns the percentiles of the durations added so far.
func (h *Histogram) Summarize() Summary {
	var count int64
	for index := range h.buckets {
		count += h.buckets[index].Load()
	}
	findPercentile := func(fraction float64) float64 {
		remaining := int64(math.Ceil(fraction * float64(count)))
		for index := range h.buckets {
			if remaining -= h.buckets[index].Load(); remaining <= 0 {
				return getUpperBound(index)
			}
		}
		return 0
	}
	return Summary{count, findPercentile(0.5), findPercentile(0.9), findPercentile(0.99), findPercentile(0.999), findPercentile(1)}
}

// ToMilliseconds converts a duration to the unit of a Summary.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
