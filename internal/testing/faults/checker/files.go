package checker

import (
	"fmt"
	"math"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// searchTimeout limits the search for one file's linearization. Running out of it is a violation.
const searchTimeout = time.Minute

type fileKey struct{ scope, path string }

func (k fileKey) String() string { return k.path + " in scope " + k.scope }

// groupByFile returns each file's steps, in the order of their ends.
func groupByFile(record *history.History) map[fileKey][]step {
	steps := map[fileKey][]step{}
	for _, operation := range record.Operations {
		for _, file := range operation.Files {
			key := fileKey{operation.Scope, file.Path}
			steps[key] = append(steps[key], step{Operation: operation, file: file})
		}
	}
	return steps
}

// visitFiles calls visit concurrently with each file's steps.
func visitFiles(record *history.History, visit func(fileKey, []step)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for key, steps := range groupByFile(record) {
		group.Go(func() error { visit(key, steps); return nil })
	}
	_ = group.Wait() // The goroutines return no error.
}

// checkFiles checks each file by itself, which suffices because linearizability is a local property.
func checkFiles(report *Report, record *history.History) {
	visitFiles(record, func(key fileKey, steps []step) {
		problem := findNonlinearizable(record.InitialContent, steps)
		report.require(RuleLinearizable, problem == "", "%v: %s", key, problem)
		checkChainOrder(report, key, steps)
		checkFinalReads(report, RuleDurable, record.Audits, key, steps)
	})
}

// isModeled reports whether the step's outcome constrains, or may change, the file's state.
func (s step) isModeled() bool {
	isWrite := slices.Contains([]history.Kind{history.KindLock, history.KindRelease, history.KindPush, history.KindSubmit, history.KindRetract}, s.Kind)
	switch {
	case s.IsUnknown():
		return isWrite
	case s.IsStale || s.Kind == history.KindDownload || s.Kind == history.KindLeave:
		return false
	case s.Code == history.Accepted:
		return s.Kind != history.KindQueue || s.file.Owner != ""
	case s.Kind == history.KindLock:
		return slices.Contains(refusalCodes[s.Kind], s.file.Code)
	default:
		return isWrite && slices.Contains([]api.Code{api.CodeHeld, api.CodeBehind, api.CodeNoLock}, s.Code)
	}
}

// listSteps returns the search's input. An accepted attempt may report the
// effect of an earlier one whose outcome was unknown, so it starts when that
// did. An attempt that repeats an accepted outcome adds nothing.
func listSteps(steps []step) []porcupine.Operation {
	steps = slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return !s.isModeled() })
	attemptCounts, isAccepted := map[string]int{}, map[string]bool{}
	firstStarts, lastStarts := map[string]history.Time{}, map[string]history.Time{}
	for _, step := range steps {
		if attemptCounts[step.RequestID] == 0 || step.Start < firstStarts[step.RequestID] {
			firstStarts[step.RequestID] = step.Start
		}
		lastStarts[step.RequestID] = max(lastStarts[step.RequestID], step.Start)
		attemptCounts[step.RequestID]++
		isAccepted[step.RequestID] = isAccepted[step.RequestID] || step.Code == history.Accepted
	}
	type outcome struct {
		requestID, lockID string
		code              api.Code
	}
	firstUnknown, isSeen := map[string]history.Time{}, map[outcome]bool{}
	operations := []porcupine.Operation{{Input: step{}, Call: math.MaxInt64 - 2, Return: math.MaxInt64 - 1}}
	for _, step := range steps {
		if step.sentAt = firstStarts[step.RequestID]; step.Kind == history.KindLock {
			step.sentAt = lastStarts[step.RequestID]
		}
		// A refusal, and a release that changes nothing, is not remembered, so another attempt may still take effect.
		isRemembered := step.Kind == history.KindLock || step.Kind == history.KindRelease
		step.isRepeated = isRemembered && attemptCounts[step.RequestID] > 1
		operation := porcupine.Operation{Input: step, Call: int64(step.Start), Return: int64(step.End)}
		unknownStart, hasUnknown := firstUnknown[step.RequestID]
		switch {
		case step.IsUnknown():
			if !hasUnknown {
				firstUnknown[step.RequestID] = step.Start
			}
			// Each attempt of a lock request can take effect, if those before it were withdrawn.
			if (hasUnknown && step.Kind != history.KindLock) || (isAccepted[step.RequestID] && !isRemembered) {
				continue
			}
			operation.Return = math.MaxInt64
		case step.Code == history.Accepted && step.RequestID != "":
			key := outcome{step.RequestID, step.file.LockID, step.file.Code}
			if isSeen[key] {
				continue
			}
			if isSeen[key] = true; hasUnknown {
				operation.Call = int64(unknownStart)
			}
		}
		operations = append(operations, operation)
	}
	return operations
}

// findNonlinearizable describes the first answer that no order of the steps explains, or returns "".
func findNonlinearizable(initialContent string, steps []step) string {
	model := newFileModel(initialContent)
	for _, step := range steps {
		for _, link := range step.file.Links {
			model.contents[link.Revision] = link.Content
		}
	}
	specification := porcupine.Model{
		Init: func() any { return fileState{chain: model.internChain(nil)} },
		Step: func(state, input, _ any) (bool, any) { return model.applyStep(state.(fileState), input.(step)) },
	}
	operations := listSteps(steps)
	switch porcupine.CheckOperationsTimeout(specification, operations, searchTimeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return fmt.Sprintf("no linearization of %d operations was found within %v", len(operations), searchTimeout)
	}
	_, info := porcupine.CheckOperationsVerbose(specification, operations, searchTimeout)
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	state := specification.Init().(fileState)
	for _, index := range longest {
		_, state = model.applyStep(state, operations[index].Input.(step))
	}
	for index, operation := range operations {
		if step := operation.Input.(step); step.Operation != nil && !step.IsUnknown() && !slices.Contains(longest, index) {
			return fmt.Sprintf("with holder %q, lock %q and head %s, nothing explains %v",
				state.holder, state.lockID, model.getHeadContent(state), describedOperation{step.Operation})
		}
	}
	return "the operations have no linearization"
}

// checkBatches requires every list, stale ones included, to show one owner for all files of a set.
func checkBatches(report *Report, record *history.History) {
	for _, operation := range record.Operations {
		if operation.Kind != history.KindList || operation.Code != history.Accepted {
			continue
		}
		var owners []string
		for _, file := range operation.Files {
			if strings.HasPrefix(path.Base(file.Path), history.SetFilePrefix) {
				owners = append(owners, file.Owner)
			}
		}
		if len(owners) > 0 {
			report.require(RuleBatchAtomic, len(slices.Compact(owners)) == 1, "%v", describedOperation{operation})
		}
	}
}
