package assets

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/report"
)

// Operation is one measured step of an edit.
type Operation string

// The operations. Replicate stands for a whole edit, and has only a Size and the Bytes on the WAN.
const (
	Submit         Operation = "submit"
	Sync           Operation = "lock --sync"
	Pull           Operation = "git pull"
	ServerUpload   Operation = "file server PUT"
	ServerDownload Operation = "file server GET"
	GiteaSubmit    Operation = "Gitea add, commit, push and unlock"
	GiteaSync      Operation = "Gitea pull and lock"
	Replicate      Operation = "WAN"
)

var operations = []Operation{Submit, Sync, Pull, ServerUpload, ServerDownload, GiteaSubmit, GiteaSync, Replicate}

// Class is a range of sizes on fast links, or SlowClass.
type Class int

// SlowClass has the operations on files of any size over 100 Mbit/s links.
const SlowClass Class = 4

var classNames = [...]string{"<4M", "<32M", "<256M", ">=256M", SlowClass: "100Mbit"}

// GetClass returns the Class of a file's operations on fast links.
func (f File) GetClass() Class {
	index, _ := slices.BinarySearch([]int64{4 * mebibyte, 32 * mebibyte, 256 * mebibyte}, f.Size+1)
	return Class(index)
}

// Group is a row of the report.
type Group struct {
	Kind  Kind
	Class Class
}

func (g Group) String() string { return string(g.Kind) + " " + classNames[g.Class] }

// Sample is the cost of one operation, or of several together.
type Sample struct {
	// Size is that of the file, and Bytes is what crossed the client's link in both directions.
	Size, Bytes int64
	// Baseline is the time of one hash and one copy of the same file.
	Duration, Baseline time.Duration
	// PeakMemoryBytes is that of the largest process, or 0 if it was not measured.
	PeakMemoryBytes int64
}

type total struct {
	Sample
	count int
}

func (t total) getRatio() float64   { return t.Duration.Seconds() / t.Baseline.Seconds() }
func (t total) getPercent() float64 { return 100 * float64(t.Bytes) / float64(t.Size) }

// Statistics adds up samples. The zero value is empty. Only Add may be called concurrently.
type Statistics struct {
	mutex  sync.Mutex
	totals map[Group]map[Operation]total
}

// Add counts one operation.
func (s *Statistics) Add(group Group, operation Operation, sample Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totals == nil {
		s.totals = map[Group]map[Operation]total{}
	}
	if s.totals[group] == nil {
		s.totals[group] = map[Operation]total{}
	}
	sum := s.totals[group][operation]
	s.totals[group][operation] = total{count: sum.count + 1, Sample: Sample{
		Size: sum.Size + sample.Size, Bytes: sum.Bytes + sample.Bytes,
		Duration: sum.Duration + sample.Duration, Baseline: sum.Baseline + sample.Baseline,
		PeakMemoryBytes: max(sum.PeakMemoryBytes, sample.PeakMemoryBytes),
	}}
}

func (s *Statistics) listGroups() []Group {
	return slices.SortedFunc(maps.Keys(s.totals), func(left, right Group) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Class, right.Class))
	})
}

// ListVoidReasons names each operation that was counted fewer than editCount times, and each
// one that moved less than the size of Replaced files, which means that it bypassed the counting link.
func (s *Statistics) ListVoidReasons(editCount int) (reasons []string) {
	for _, operation := range []Operation{Submit, Sync, Pull, GiteaSubmit, GiteaSync} {
		count := 0
		for _, group := range s.listGroups() {
			sum := s.totals[group][operation]
			if count += sum.count; group.Kind == Replaced && sum.Bytes < sum.Size {
				reasons = append(reasons, fmt.Sprintf("%s, %s: the links counted %d bytes for %d bytes of new content", group, operation, sum.Bytes, sum.Size))
			}
		}
		if isOptional := operation == GiteaSubmit || operation == GiteaSync; count < editCount && !isOptional {
			reasons = append(reasons, fmt.Sprintf("%d runs of %s are fewer than the required %d", count, operation, editCount))
		}
	}
	return reasons
}

// AddFigures appends the figures of each group and operation.
func (s *Statistics) AddFigures(output *report.Report) {
	for _, group := range s.listGroups() {
		for _, operation := range operations {
			sum, name := s.totals[group][operation], fmt.Sprintf("%s, %s", group, operation)
			if sum.Duration > 0 {
				output.AddFigure(fmt.Sprintf("%s: mean of %d", name, sum.count), latency.ToMilliseconds(sum.Duration)/float64(sum.count), "ms")
				output.AddFigure(name+": time", sum.getRatio(), "times one hash and one copy")
			}
			if sum.count > 0 {
				output.AddFigure(name+": bytes", sum.getPercent(), "% of the size")
			}
			if sum.PeakMemoryBytes > 0 {
				output.AddFigure(name+": peak memory", float64(sum.PeakMemoryBytes)/mebibyte, "MiB")
			}
		}
	}
}

func formatNumber(value float64) string {
	if value < 10 {
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}

// FormatTable returns a line for each group, in under 1,600 characters. A missing operation is shown as "-".
func (s *Statistics) FormatTable() string {
	var text strings.Builder
	text.WriteString("x: times one hash and one copy, of submit/sync/pull/file server PUT/GET/Gitea submit/sync\n" +
		"%: bytes over size, of submit/sync/pull/WAN; MiB: peak memory, of submit/sync\n")
	for _, group := range s.listGroups() {
		formatCells := func(getValue func(total) float64, operations ...Operation) string {
			cells := slices.Repeat([]string{"-"}, len(operations))
			for index, operation := range operations {
				if sum := s.totals[group][operation]; sum.count > 0 && getValue(sum) > 0 {
					cells[index] = formatNumber(getValue(sum))
				}
			}
			return strings.Join(cells, "/")
		}
		fmt.Fprintf(&text, "%s: %sx %s%% %s MiB\n", group,
			formatCells(total.getRatio, Submit, Sync, Pull, ServerUpload, ServerDownload, GiteaSubmit, GiteaSync),
			formatCells(total.getPercent, Submit, Sync, Pull, Replicate),
			formatCells(func(sum total) float64 { return float64(sum.PeakMemoryBytes) / mebibyte }, Submit, Sync))
	}
	return text.String()
}
