package latency

import (
	"testing"
	"time"
)

func TestPercentilesAreWithinThePrecision(t *testing.T) {
	for _, unit := range []time.Duration{time.Microsecond, 97 * time.Microsecond, time.Second} {
		var histogram, merged Histogram
		for multiple := range 1000 {
			histogram.Add(time.Duration(multiple+1) * unit)
		}
		merged.Merge(&histogram)
		summary := merged.Summarize()
		for multiple, actual := range map[int]float64{500: summary.P50, 990: summary.P99, 1000: summary.Max} {
			if exact := ToMilliseconds(time.Duration(multiple) * unit); actual < exact || actual > exact*1.004 || summary.Count != 1000 {
				t.Errorf("unit %v: rank %d of %d is %v ms; expected %v ms", unit, multiple, summary.Count, actual, exact)
			}
		}
	}
}

func TestExtremeDurationsAreClamped(t *testing.T) {
	var histogram Histogram
	histogram.Add(-time.Second)
	histogram.Add(1000 * time.Hour)
	if summary := histogram.Summarize(); summary.P50 != 0 || summary.Max != maxMicroseconds/1000.0 {
		t.Errorf("summary is %+v", summary)
	}
}
