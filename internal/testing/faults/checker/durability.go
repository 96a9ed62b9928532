package checker

import (
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/testing/faults/history"
)

// checkChainOrder requires every read of a chain, stale ones included, to be a
// prefix of the longest, and that to have each acknowledged revision once.
func checkChainOrder(report *Report, key fileKey, steps []step) {
	var longest []history.Link
	for _, step := range steps {
		if len(step.file.Links) > len(longest) {
			longest = step.file.Links
		}
	}
	revisions, isLinked := map[string]string{}, map[string]bool{}
	for _, link := range longest {
		report.require(RuleChainOrder, !isLinked[link.Revision], "%v has revision %s twice", key, link.Revision)
		if isLinked[link.Revision] = true; revisions[link.Content] == "" {
			revisions[link.Content] = link.Revision
		}
	}
	for _, step := range steps {
		links := step.file.Links
		if len(links) > 0 {
			isPrefix := slices.EqualFunc(links, longest[:len(links)], func(left, right history.Link) bool { return left.Revision == right.Revision })
			report.require(RuleChainOrder, isPrefix, "%v is not a prefix of %+v", describedOperation{step.Operation}, longest)
		}
		// Only an edit has a subject. Its link is the pushed commit, also if a submit has landed as a merge.
		if step.Subject != "" && step.Code == history.Accepted {
			report.require(RuleChainOrder, revisions[step.file.Content] == step.RequestID,
				"%v has revision %q in the chain", describedOperation{step.Operation}, revisions[step.file.Content])
		}
	}
}

// checkFinalReads requires every audit to have read the file's chain and downloaded each link's object.
func checkFinalReads(report *Report, rule Rule, audits []*history.Audit, key fileKey, steps []step) {
	for _, audit := range audits {
		var chain *step
		isDownloaded := map[string]bool{}
		for _, step := range steps {
			if step.Replica != audit.Replica || step.Start < audit.Start || step.Code != history.Accepted || step.IsStale {
				continue
			}
			switch step.Kind {
			case history.KindChain:
				chain = &step
			case history.KindDownload:
				isDownloaded[step.file.Content] = true
			}
		}
		if report.require(rule, chain != nil, "replica %s gave no final chain of %v", audit.Replica, key); chain == nil {
			continue
		}
		for _, link := range chain.file.Links {
			report.require(rule, isDownloaded[link.Content], "replica %s lacks the LFS object of %v at %s", audit.Replica, key, link.Revision)
		}
	}
}

// push summarizes the attempts to push one commit.
type push struct {
	// last is the accepted attempt, or else the last one.
	last       *history.Operation
	firstStart history.Time
	isUnknown  bool
}

func listPushes(record *history.History) map[string]push {
	pushes := map[string]push{}
	for _, operation := range record.Operations {
		if operation.Kind == history.KindPush || operation.Kind == history.KindSubmit || operation.Kind == history.KindNote {
			summary, isRepeated := pushes[operation.RequestID]
			if !isRepeated {
				summary.firstStart = operation.Start
			}
			if !isRepeated || summary.last.Code != history.Accepted {
				summary.last = operation
			}
			summary.isUnknown = summary.isUnknown || operation.IsUnknown()
			pushes[operation.RequestID] = summary
		}
	}
	return pushes
}

// checkAudits requires an audit of each replica, and the same refs in all.
func checkAudits(report *Report, rule Rule, record *history.History) {
	for _, replica := range record.Replicas {
		isAudited := slices.ContainsFunc(record.Audits, func(audit *history.Audit) bool { return audit.Replica == replica })
		report.require(rule, isAudited, "replica %s has no audit", replica)
	}
	for _, audit := range record.Audits {
		first := record.Audits[0]
		report.require(rule, maps.Equal(audit.Refs, first.Refs), "replicas %s and %s end with different refs", audit.Replica, first.Replica)
	}
}

func checkDurability(report *Report, record *history.History) {
	checkAudits(report, RuleDurable, record)
	pushes := listPushes(record)
	for _, audit := range record.Audits {
		checkCommits(report, audit, pushes)
		for name, tip := range audit.Refs {
			if strings.HasPrefix(name, "refs/diverged/") {
				report.require(RuleProvisionalKept, slices.Contains(audit.Diverged, tip), "replica %s does not report %s to its author", audit.Replica, name)
			}
		}
	}
	checkTips(report, record)
}

func countValues(values []string) map[string]int {
	counts := make(map[string]int, len(values))
	for _, value := range values {
		counts[value]++
	}
	return counts
}

// commitCounts counts the commits of an audit, by revision or by subject.
type commitCounts struct{ reachable, retained, subjects map[string]int }

func countCommits(audit *history.Audit) commitCounts {
	return commitCounts{countValues(audit.Reachable), countValues(audit.Retained), countValues(audit.TrunkSubjects)}
}

// countCopies returns how often the commit that operation pushed has landed.
func (c commitCounts) countCopies(operation *history.Operation) int {
	if operation.Kind == history.KindSubmit {
		return c.subjects[operation.Subject]
	}
	return c.reachable[operation.RequestID] + c.retained[operation.RequestID]
}

func checkCommits(report *Report, audit *history.Audit, pushes map[string]push) {
	commits := countCommits(audit)
	for _, push := range pushes {
		operation, count := describedOperation{push.last}, commits.countCopies(push.last)
		const format = "replica %s has %d copies of the commit of %v"
		switch {
		case operation.IsProvisional:
			if count = commits.reachable[operation.Revision]; operation.Kind == history.KindSubmit {
				count = commits.reachable[operation.RequestID] // A replay can leave out the provisional merge.
			}
			report.require(RuleProvisionalKept, count == 1, format, audit.Replica, count, operation)
		case operation.Code == history.Accepted:
			report.require(RuleDurable, count == 1, format, audit.Replica, count, operation)
			isKept := operation.Kind != history.KindSubmit || commits.reachable[operation.RequestID]*commits.reachable[operation.Revision] == 1
			report.require(RuleDurable, isKept, "replica %s lacks the commit or the revision of %v", audit.Replica, operation)
		case push.isUnknown:
			report.require(RuleChainOrder, count <= 1, format, audit.Replica, count, operation)
		default:
			report.require(RuleRefusedAbsent, count == 0, format, audit.Replica, count, operation)
		}
	}
}

// checkTips requires that no current read shows a tip which an acknowledged push has replaced.
func checkTips(report *Report, record *history.History) {
	type tip struct{ branch, revision string }
	replacedAt := map[tip]history.Time{}
	for _, operation := range record.Operations {
		switch {
		case operation.Code != history.Accepted || operation.IsStale:
		case operation.Kind == history.KindPush:
			key := tip{operation.Branch, operation.OldTip}
			if _, isReplaced := replacedAt[key]; !isReplaced {
				replacedAt[key] = operation.End
			}
		case operation.Kind == history.KindBranch:
			end, isReplaced := replacedAt[tip{operation.Branch, operation.Revision}]
			report.require(RuleDurable, !isReplaced || end >= operation.Start, "%v shows a tip that was replaced at %v", describedOperation{operation}, end)
		}
	}
	for _, audit := range record.Audits {
		for name, revision := range audit.Refs {
			end, isReplaced := replacedAt[tip{strings.TrimPrefix(name, "refs/heads/"), revision}]
			report.require(RuleDurable, !isReplaced, "replica %s ends with %s at %s, which was replaced at %v", audit.Replica, name, revision, end)
		}
	}
}
