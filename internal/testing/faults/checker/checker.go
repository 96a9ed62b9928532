// Package checker judges a recorded history against the promises P1 to P5 of
// docs/guarantees.md.
//
// It shares no code with the server. Safety checks never depend on timing. A
// time limit applies only while the probes show that the replica and the
// recording process were both running, so a stalled machine excuses a late
// answer but never a wrong one.
package checker

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// maxExampleCount limits the violations of one rule that a report describes.
const maxExampleCount = 5

// Rule is one checked consequence of the promises.
type Rule string

// The rules.
const (
	RuleLinearizable     Rule = "P1-P3 every answer about a file is linearizable"
	RuleBatchAtomic      Rule = "P1 a batch takes all of its locks or none"
	RuleNoUnreportedLock Rule = "P1 no lock remains that its user was not told of"
	RuleDocumentedCode   Rule = "P1-P5 every refusal has a documented cause"
	RuleChainOrder       Rule = "P2 a chain never loses, repeats or reorders an edit"
	RuleDurable          Rule = "P2 every replica has every acknowledged push"
	RuleRefusedAbsent    Rule = "P4 a refused push changes nothing"
	RuleFeedOrder        Rule = "P4 a watcher's view only moves forward"
	RuleReleaseVisible   Rule = "P4 a release is visible within 5 s"
	RuleStreamEnds       Rule = "P4 a stream ends within 3 s without a majority"
	RuleMinorityRefuses  Rule = "P5 a minority decides nothing about unmergeable files"
	RulePromptRefusal    Rule = "P5 a cut-off replica refuses at once"
	RuleMinorityServes   Rule = "P5 reads and mergeable pushes continue"
	RuleProvisionalKept  Rule = "P5 every provisional commit becomes reachable"
	RuleQueueOrder       Rule = "Queue: nobody overtakes an earlier waiter"
	RuleQueueReserves    Rule = "Queue: a free file is reserved only for a live waiter"
	RuleQueueCycle       Rule = "Queue: only a holder for whom another user waits is refused for a cycle"
	RuleAuditLog         Rule = "Audit log: each forced release and retract is there once"
	RuleStatusCurrent    Rule = "Status: a follower that reports a majority is under 10 s behind"
	RuleRestoreComplete  Rule = "Restore: the cluster is as it was during the backup"
	RuleRestoreEpoch     Rule = "Restore: no newer cursor or lock id is valid"
)

// Report is the result of Check.
type Report struct {
	// CaseCounts is the number of cases to which each rule applied.
	CaseCounts map[Rule]int
	// ViolationCounts and Examples have only the violated rules.
	ViolationCounts map[Rule]int
	Examples        map[Rule][]string
	// OutcomeCounts counts operations by a key such as "lock accepted", and faults by one such as "fault pause".
	OutcomeCounts map[string]int
	// MaxDurations has the worst case of each rule with a time limit.
	MaxDurations map[Rule]time.Duration

	mutex sync.Mutex
}

// Check applies every rule to a complete history.
func Check(record *history.History) *Report {
	report := newReport()
	countOutcomes(report, record)
	checkCodes(report, record)
	record, restored := splitAtRestore(record)
	checkFiles(report, record)
	checkBatches(report, record)
	checkUnreportedLocks(report, record)
	checkDurability(report, record)
	checkAuditLogs(report, record)
	status := newTimeline(record)
	checkFeed(report, record, status)
	checkMinority(report, record, status)
	checkStatus(report, record, status)
	checkQueues(report, record, status)
	if restored != nil {
		checkRestore(report, record, restored)
	}
	return report
}

func newReport() *Report {
	return &Report{
		CaseCounts: map[Rule]int{}, ViolationCounts: map[Rule]int{}, Examples: map[Rule][]string{},
		OutcomeCounts: map[string]int{}, MaxDurations: map[Rule]time.Duration{},
	}
}

// require counts one case of rule, and records a violation unless isSatisfied.
func (r *Report) require(rule Rule, isSatisfied bool, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.CaseCounts[rule]++
	if isSatisfied {
		return
	}
	if r.ViolationCounts[rule]++; len(r.Examples[rule]) < maxExampleCount {
		r.Examples[rule] = append(r.Examples[rule], fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) addDuration(rule Rule, duration time.Duration) {
	r.MaxDurations[rule] = max(r.MaxDurations[rule], duration)
}

// Validate returns an error that describes the violations, if there are any.
func (r *Report) Validate() error {
	if len(r.ViolationCounts) == 0 {
		return nil
	}
	var text strings.Builder
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(&text, "\nVIOLATED %d times: %s\n  %s", r.ViolationCounts[rule], rule, strings.Join(r.Examples[rule], "\n  "))
	}
	return fmt.Errorf("the history violates %d rules:%s", len(r.ViolationCounts), text.String())
}

// WriteSummary writes the counts as text.
func (r *Report) WriteSummary(output io.Writer) error {
	var text strings.Builder
	for _, outcome := range slices.Sorted(maps.Keys(r.OutcomeCounts)) {
		fmt.Fprintf(&text, "%9d  %s\n", r.OutcomeCounts[outcome], outcome)
	}
	text.WriteString("\n    cases  violations  rule\n")
	for _, rule := range slices.Sorted(maps.Keys(r.CaseCounts)) {
		fmt.Fprintf(&text, "%9d  %10d  %s", r.CaseCounts[rule], r.ViolationCounts[rule], rule)
		if duration, hasLimit := r.MaxDurations[rule]; hasLimit {
			fmt.Fprintf(&text, " (worst %v)", duration.Round(time.Millisecond))
		}
		text.WriteString("\n")
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func countOutcomes(report *Report, record *history.History) {
	for _, operation := range record.Operations {
		outcome := string(operation.Code)
		switch {
		case operation.IsStale:
			outcome = "stale"
		case operation.IsProvisional:
			outcome = "provisional"
		}
		report.OutcomeCounts[string(operation.Kind)+" "+outcome]++
	}
	for _, fault := range record.Faults {
		report.OutcomeCounts["fault "+fault.Name]++
	}
	if len(record.Audits) > 0 {
		report.OutcomeCounts["note diverged"] = len(record.Audits[0].Diverged)
	}
}

// refusalCodes has the causes for which the workload's requests may be refused.
var refusalCodes = map[history.Kind][]api.Code{
	history.KindLock:    {api.CodeHeld, api.CodeBehind, api.CodeQueued},
	history.KindQueue:   {api.CodeConflict},
	history.KindRetract: {api.CodeHeld, api.CodeConflict},
	history.KindPush:    {api.CodeHeld, api.CodeBehind, api.CodeNoLock, api.CodeRefMoved, api.CodeMissingObject},
	history.KindSubmit:  {api.CodeHeld, api.CodeBehind, api.CodeNoLock, api.CodeRefMoved, api.CodeMissingObject},
	history.KindNote:    {api.CodeRefMoved},
	history.KindCollect: {api.CodeConflict},
}

// checkCodes finds answers that the model of a file cannot judge, such as an
// internal error, or a user or branch that a replica has forgotten.
func checkCodes(report *Report, record *history.History) {
	for _, operation := range record.Operations {
		if operation.Code != history.Accepted {
			isDocumented := operation.IsUndecided() && operation.Code != api.CodeInternal || slices.Contains(refusalCodes[operation.Kind], operation.Code)
			report.require(RuleDocumentedCode, isDocumented, "%v", describedOperation{operation})
		}
	}
}

// describedOperation formats an operation only if a message needs it.
type describedOperation struct{ *history.Operation }

func (o describedOperation) String() string {
	text := fmt.Sprintf("[%.3f s, %.3f s] %s %s by %s at %s, branch %q, files %+v: %s %s %q",
		o.Start.Seconds(), o.End.Seconds(), o.Kind, o.RequestID, o.User, o.Replica, o.Branch, o.Files, o.Code, o.Revision, o.Message)
	if o.UploadEnd != 0 {
		text += fmt.Sprintf(", after an upload until %.3f s", o.UploadEnd.Seconds())
	}
	return text
}
