package report

import (
	"fmt"
	"io"

	"causal.example/causal/internal/testing/bench/latency"
)

// writeSummary prints the main figures of the last run in under 1,900 characters for three replicas.
func (r *Report) writeSummary(output io.Writer) {
	if r.Summary != "" {
		fmt.Fprint(output, r.Summary)
		r.writeValidity(output)
		return
	}
	if len(r.Runs) == 0 {
		return
	}
	run := r.Runs[len(r.Runs)-1]
	fmt.Fprintf(output, "Summary of %s, p50/p90/p99 in ms\ngrants:", run.Name)
	writePercentiles := func(name string, summary latency.Summary) {
		if summary.Count > 0 {
			fmt.Fprintf(output, " %s %.1f/%.1f/%.1f", name, summary.P50, summary.P90, summary.P99)
		}
	}
	for _, office := range run.Offices {
		writePercentiles(office.Office, office.Grants)
	}
	fmt.Fprint(output, "\nothers:")
	writePercentiles("push", run.Total.Pushes)
	writePercentiles("submit", run.Total.Submits)
	writePercentiles("fetch", run.Total.Fetches)
	writePercentiles("large", run.Total.LargeEdits)
	writePercentiles("bulk release", run.Total.BulkReleases)
	writePercentiles("driver lateness", run.DriverLateness)
	fmt.Fprintf(output, "\nrelease visible: p99 %.0f, max %.0f, p99 from its reply %.0f\ncores:",
		run.ReleaseVisibility.P99, run.ReleaseVisibility.Max, run.AcknowledgedVisibility.P99)
	for _, usage := range run.Processes {
		fmt.Fprintf(output, " %s %.2f", usage.Name, usage.Cores)
	}
	if len(run.AllocationRates) > 0 {
		fmt.Fprintf(output, "\nallocated MB/s: %.0f", run.AllocationRates)
	}
	r.writeValidity(output)
	if run.Stages != nil {
		run.Stages.WriteText(output)
	}
}

func (r *Report) writeValidity(output io.Writer) {
	fmt.Fprintf(output, "\nstolen CPU time %.1f%%, wrong answers %d, reasons to be void %d\n", r.StolenCPUPercent, r.Violations.Count, len(r.VoidReasons))
}
