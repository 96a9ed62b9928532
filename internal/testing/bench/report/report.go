// Package report holds the results of a benchmark and prints them. A Report is also the format of --json.
package report

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/stages"
)

// Setup describes what was measured.
type Setup struct {
	Scale             string       `json:"scale"`
	Seed              uint64       `json:"seed"`
	Size              repogen.Size `json:"repository"`
	StandingLockCount int          `json:"standing_locks"`
	ReplicaCount      int          `json:"replicas"`
	// CoresPerReplica is 0 if the processes share all cores.
	CoresPerReplica int `json:"cores_per_replica"`
	// Links is the emulated round-trip times.
	Links    string `json:"links"`
	Hardware string `json:"hardware"`
}

// Figure is one measured number.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// Run is one run of the open-loop load.
type Run struct {
	Name string `json:"name"`
	// Leader is the replica that led when the run began.
	Leader string `json:"leader,omitempty"`
	*load.Result
	Processes []machine.Usage `json:"processes,omitempty"`
	Timelines []Timeline      `json:"timelines,omitempty"`
	// AllocationRates has the MB/s of each replica that ran throughout.
	AllocationRates []float64       `json:"allocated_mb_per_second,omitempty"`
	Stages          *stages.Summary `json:"stages,omitempty"`
	// LinkLateness is that of the measured period.
	LinkLateness relay.Lateness `json:"link_lateness,omitzero"`
}

// maxLinkLateness, in milliseconds, is half of the 10 ms that the target allows a grant beyond its round trip.
const maxLinkLateness = 5

// RequirePunctualLinks makes the run void if the emulator's own delay would be a large part of a grant's tail.
func (r *Run) RequirePunctualLinks() {
	if p99 := r.LinkLateness.Read.P99 + r.LinkLateness.Delivery.P99; p99 > maxLinkLateness {
		r.VoidReasons = append(r.VoidReasons, fmt.Sprintf("the link emulator was %.1f ms late at p99, and the limit is %d ms", p99, maxLinkLateness))
	}
}

// Report is the result of one benchmark.
type Report struct {
	Benchmark string   `json:"benchmark"`
	Setup     Setup    `json:"setup"`
	Figures   []Figure `json:"figures"`
	Runs      []Run    `json:"runs,omitempty"`
	// StolenCPUPercent is the share of this machine's busy CPU time that its host gave to others during the benchmark.
	StolenCPUPercent float64 `json:"stolen_cpu_percent"`
	// Violations has those of all runs and of the final comparison of the replicas.
	Violations  record.Violations `json:"violations"`
	VoidReasons []string          `json:"void_reasons,omitempty"`
	// Summary, if set, replaces the figures of the last run at the end of the text.
	Summary string `json:"-"`
}

// AddFigure appends a figure.
func (r *Report) AddFigure(name string, value float64, unit string) {
	r.Figures = append(r.Figures, Figure{name, value, unit})
}

// AddLatency appends the median, the p99 and the maximum of a histogram that is not empty.
func (r *Report) AddLatency(name string, histogram *latency.Histogram) {
	summary := histogram.Summarize()
	if summary.Count == 0 {
		return
	}
	r.AddFigure(name+", p50", summary.P50, "ms")
	if summary.Count >= 100 {
		r.AddFigure(name+", p99", summary.P99, "ms")
	}
	r.AddFigure(name+", max", summary.Max, "ms")
}

// AddViolations appends wrong answers.
func (r *Report) AddViolations(violations record.Violations) {
	r.Violations.Add(violations)
}

// AddRun appends a run with its violations and void reasons.
func (r *Report) AddRun(run Run) {
	r.Runs = append(r.Runs, run)
	r.AddViolations(run.Violations)
	for _, reason := range run.VoidReasons {
		r.VoidReasons = append(r.VoidReasons, run.Name+": "+reason)
	}
}

// IsAbandoned reports whether a run ended without waiting for its clients.
func (r *Report) IsAbandoned() bool {
	return slices.ContainsFunc(r.Runs, func(run Run) bool { return run.IsAbandoned })
}

// Validate returns an error if an answer was wrong or a run is void.
func (r *Report) Validate() error {
	switch {
	case r.Violations.Count > 0:
		return fmt.Errorf("%s got %d wrong answers, such as: %s%s",
			r.Benchmark, r.Violations.Count, r.Violations.Examples[0], r.Violations.SaveHistories(""))
	case len(r.VoidReasons) > 0:
		return errors.New(r.Benchmark + " is void: " + strings.Join(r.VoidReasons, "; "))
	}
	return nil
}

// WriteText prints the report as tables.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	setup := r.Setup
	fmt.Fprintf(table, "%s: scale %s, seed %d, %d files, %d branches, %d commits, %d standing locks\n",
		r.Benchmark, setup.Scale, setup.Seed, setup.Size.FileCount, setup.Size.BranchCount, setup.Size.CommitCount, setup.StandingLockCount)
	cores := "shared cores"
	if setup.CoresPerReplica > 0 {
		cores = fmt.Sprintf("%d cores each", setup.CoresPerReplica)
	}
	fmt.Fprintf(table, "%d replicas, %s, links %s; %s\n\n", setup.ReplicaCount, cores, setup.Links, setup.Hardware)
	for _, run := range r.Runs {
		run.writeText(table)
	}
	for _, figure := range r.Figures {
		fmt.Fprintf(table, "%s\t%.1f %s\n", figure.Name, figure.Value, figure.Unit)
	}
	fmt.Fprintf(table, "stolen CPU time\t%.1f %%\n", r.StolenCPUPercent)
	fmt.Fprintf(table, "wrong answers\t%d\n", r.Violations.Count)
	for _, example := range r.Violations.Examples {
		fmt.Fprintf(table, "  %s\n", example)
	}
	for _, reason := range r.VoidReasons {
		fmt.Fprintf(table, "VOID: %s\n", reason)
	}
	fmt.Fprintln(table)
	r.writeSummary(table)
	return table.Flush()
}

func (r Run) writeText(table io.Writer) {
	fmt.Fprintf(table, "%s: %.0f s, %.0f lock requests/s, %d refused as held, %d as behind, %d watchers, longest gap in grants %.0f ms\n",
		r.Name, r.Seconds, r.LockRequestsPerSecond, r.HeldCount, r.BehindCount, r.Workload.WatcherCount, r.LongestGrantGap)
	if r.Leader != "" {
		fmt.Fprintf(table, "  leader at the start: %s\n", r.Leader)
	}
	fmt.Fprintln(table, "  ms\tcount\tp50\tp90\tp99\tp99.9\tmax")
	writeRow := func(name string, summary latency.Summary) {
		if summary.Count > 0 {
			fmt.Fprintf(table, "  %s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", name, summary.Count, summary.P50, summary.P90, summary.P99, summary.P999, summary.Max)
		}
	}
	for _, office := range r.Offices {
		writeRow("grant at "+office.Office, office.Grants)
	}
	for _, office := range r.Offices {
		writeRow("refusal at "+office.Office, office.Refusals)
	}
	for _, office := range r.Offices {
		writeRow("push at "+office.Office, office.Pushes)
	}
	for _, office := range r.Offices {
		writeRow("submit at "+office.Office, office.Submits)
	}
	writeRow("grant of several files", r.Total.MultiGrants)
	writeRow("check", r.Total.Checks)
	writeRow("catch-up push", r.Total.Carries)
	writeRow("catch-up merge", r.Total.CatchUpMerges)
	writeRow("stale merge", r.Total.Merges)
	writeRow("landing", r.Total.Landings)
	writeRow("large upload and push", r.Total.LargeEdits)
	writeRow("bulk lock", r.Total.BulkLocks)
	writeRow("bulk upload", r.Total.BulkUploads)
	writeRow("bulk push", r.Total.BulkPushes)
	writeRow("bulk release", r.Total.BulkReleases)
	writeRow("release", r.Total.Releases)
	writeRow("whole edit cycle", r.Total.Cycles)
	writeRow("fetch", r.Total.Fetches)
	writeRow("lock list", r.Total.Lists)
	writeRow("release visible", r.ReleaseVisibility)
	writeRow("the same from its reply", r.AcknowledgedVisibility)
	writeRow("lock attempt at a replica", r.LockReplyWait)
	writeRow("its wait in the driver", r.LockConnectionWait)
	writeRow("driver lateness", r.DriverLateness)
	writeRow("link emulator's read lateness", r.LinkLateness.Read)
	writeRow("its delivery lateness", r.LinkLateness.Delivery)
	fmt.Fprintf(table, "  the driver waited %.0f s for clients after the end\n", r.DrainSeconds)
	fmt.Fprintf(table, "  worst office's grant p99 by second: %.0f\n", r.GrantP99BySecond)
	for _, timeline := range r.Timelines {
		timeline.writeText(table)
	}
	fmt.Fprintf(table, "  the driver allocated %d MiB and collected %d times\n", r.DriverAllocatedMiB, r.DriverCollectionCount)
	for _, usage := range r.Processes {
		if usage.PeakResidentMiB == 0 {
			continue
		}
		fmt.Fprintf(table, "  %s: %.2f cores, %d MiB anonymous, %d MiB resident\n", usage.Name, usage.Cores, usage.PeakAnonymousMiB, usage.PeakResidentMiB)
	}
	fmt.Fprintln(table)
}
