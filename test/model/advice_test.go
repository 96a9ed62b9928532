package model_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxCommandCount bounds the commands that one goal may need.
const maxCommandCount = 40

const lacksRevisionCondition = "if you lack that revision"

// advice is a command to run. label and refusal are empty if no message advised it.
type advice struct {
	label   string
	command string
	// refusal is the message that printed the advice, if that command had failed.
	refusal string
	// sequel is the next line's advice, if its label starts with "Then".
	sequel *advice
}

var (
	advicePattern  = regexp.MustCompile(`(?m)^(?:remote:)? *([A-Z].*?|next|.* runs): +(git .*?) *$`)
	productPattern = regexp.MustCompile(`git (?:-C \S+ )?causal `)
	// updatePattern matches the stock commands that can stop at a conflict.
	updatePattern      = regexp.MustCompile(`git (pull|merge|switch)`)
	productVerbPattern = regexp.MustCompile(`git (?:-C \S+ )?causal (\w+)[^&]*$`)
	goalPattern        = regexp.MustCompile(`git (?:-C \S+ )?(?:causal |lfs )?(lock|unlock|submit|push|merge)\b[^&]*$`)
	// conditionalPattern matches the label of advice that need not apply.
	conditionalPattern     = regexp.MustCompile(`(?i)\b(if|once|admin|author)\b`)
	advisedRevisionPattern = regexp.MustCompile(`git merge ([0-9a-f]{40})`)
	relatedAnswerPattern   = regexp.MustCompile(` --with(out)?-related`)
	// volatilePattern matches the parts of a message that change with time.
	volatilePattern = regexp.MustCompile(`\d+ \w+ ago|\bnow\b|[0-9a-f]{40}`)
	// placeholders fills in what a message leaves to the user.
	placeholders = strings.NewReplacer(" TEXT", " obsolete")
)

func parseAdvice(finished result) []advice {
	var options []advice
	for _, match := range advicePattern.FindAllStringSubmatch(finished.output, -1) {
		option := advice{label: match[1], command: placeholders.Replace(match[2])}
		if finished.exitCode != 0 {
			option.refusal = volatilePattern.ReplaceAllString(finished.output, "")
		}
		if len(options) > 0 && strings.HasPrefix(option.label, "Then") {
			options[len(options)-1].sequel = &option
		} else {
			options = append(options, option)
		}
	}
	return options
}

// getProductVerb returns the git-causal subcommand that a command line ends with, or "".
func getProductVerb(command string) string {
	if match := productVerbPattern.FindStringSubmatch(command); match != nil {
		return match[1]
	}
	return ""
}

// getGoalKind is equal for two command lines if one's success makes the other needless.
func getGoalKind(command string) string {
	if match := goalPattern.FindStringSubmatch(command); match != nil {
		return strings.Replace(match[1], "submit", "push", 1)
	}
	return command
}

// pursuit is a user's attempt to get one command accepted by following advice.
type pursuit struct {
	*world
	// isPersistent means that the user never gives up or turns to something else.
	isPersistent bool
	// depth counts the pursuits that led to this one.
	depth        int
	commandCount int
	// attempts has each advised command with the refusal and the state that it was run in.
	attempts    set
	isAbandoned bool
}

// pursue runs command, and follows advice until it succeeds or the user gives up.
func (w *world) pursue(actor *workingCopy, command string) bool {
	return (&pursuit{world: w, attempts: set{}}).reachGoal(actor, advice{command: command})
}

// insist is pursue for a user who does not give up.
func (w *world) insist(actor *workingCopy, command string) bool {
	return (&pursuit{world: w, attempts: set{}, isPersistent: true}).reachGoal(actor, advice{command: command})
}

func (p *pursuit) reachGoal(actor *workingCopy, goal advice) bool {
	// idleAdvice is the last advice, if it succeeded and changed nothing.
	var idleAdvice advice
	for isRepeated := false; !p.isAbandoned; isRepeated = true {
		finished := p.runAttempt(actor, goal)
		options := parseAdvice(finished)
		if finished.exitCode == 0 {
			p.followSuggestions(actor, goal, options)
			return true
		}
		// Earlier advice, such as a rescue, has removed the changes that the command names.
		if isRepeated && strings.Contains(finished.output, "matches no file") {
			return false
		}
		if actor.isOffline {
			actor.deferredAdvice = options
			return false
		}
		if len(options) == 0 {
			p.checkFinalRefusal(finished)
			return false
		}
		if idleAdvice.refusal == options[0].refusal && !isConditional(idleAdvice) {
			p.abandon("%q succeeded and changed nothing", idleAdvice.command)
		}
		state := p.describeState(actor)
		// A command such as a retract of a landed edit cannot succeed. Its advice is an alternative.
		if !isEssential(goal.command) && !goalPattern.MatchString(goal.command) {
			p.followAlternative(actor, options, state)
			return false
		}
		chosen := p.chooseAdvice(actor, options, state)
		// The answer repeats the command with one more flag, so a choice to discard an edit still holds.
		if discardLabelPattern.MatchString(goal.label) && relatedAnswerPattern.ReplaceAllString(chosen.command, "") == goal.command {
			chosen.label += "; " + goal.label
		}
		isSuccess := p.followAdvice(actor, chosen)
		if isSuccess && p.isGoalReplaced(actor, goal, chosen) {
			return true
		}
		// Unlike a merge, a squash that the advice has committed would conflict again.
		if strings.Contains(goal.command, "merge --squash") && strings.HasPrefix(chosen.command, "git commit") {
			return isSuccess
		}
		idleAdvice = advice{}
		if isSuccess && !isQuery(chosen.command) && p.describeState(actor) == state {
			idleAdvice = chosen
		}
		// The repeated command is the user's own, so the statistics do not count it as advice.
		goal.label = ""
	}
	return false
}

func (p *pursuit) followAlternative(actor *workingCopy, options []advice, state string) {
	if len(p.listUntried(actor, options, state)) > 0 {
		p.followAdvice(actor, p.chooseAdvice(actor, options, state))
	}
}

func (p *pursuit) followAdvice(actor *workingCopy, chosen advice) bool {
	isSuccess := p.reachGoal(p.selectActor(actor, chosen), chosen)
	return isSuccess && (chosen.sequel == nil || p.followAdvice(actor, *chosen.sequel))
}

// isEssential reports a command of git-causal that some advice must always make possible.
func isEssential(command string) bool {
	return slices.Contains([]string{"lock", "submit", "merge", "rescue"}, getProductVerb(command))
}

func isQuery(command string) bool {
	return slices.Contains([]string{"status", "log", "locks"}, getProductVerb(command)) ||
		strings.Contains(command, "--dry-run") || strings.HasSuffix(command, " -h") || command == "git status"
}

// runAttempt runs a command, with what a user does by hand before and after it.
func (p *pursuit) runAttempt(actor *workingCopy, goal advice) result {
	if strings.Contains(goal.command, " --wait") && !actor.isOffline {
		p.freeLocks(actor, goal.command, p.depth == 0)
	}
	p.commandCount++
	finished := p.runAdvice(actor, goal)
	isProduct := getProductVerb(finished.failedCommand) != ""
	if finished.exitCode < 0 || (isProduct && finished.exitCode == 1) {
		p.report(ruleCrash, "exit code %d", finished.exitCode)
	}
	if finished.exitCode == 0 {
		return finished
	}
	actor.resolveTextConflicts()
	// Stock Git may conflict. The user cancels at a binary conflict, and turns to the other advice.
	if updatePattern.MatchString(goal.command) && !p.continueOperation(actor) && actor.state.operation != "" {
		p.abortOperation(actor)
		finished.output, finished.failedCommand = "", ""
	}
	return finished
}

func (p *pursuit) abandon(format string, arguments ...any) {
	p.report(ruleNoProgress, format, arguments...)
	p.isAbandoned = true
}

func (p *pursuit) listUntried(actor *workingCopy, options []advice, state string) []advice {
	hasBinaryConflict := actor.hasBinaryConflict()
	return slices.DeleteFunc(slices.Clone(options), func(option advice) bool {
		return p.attempts[state+option.refusal+option.command] || p.hasAdvisedRevision(actor, option) || p.isWrongGUIDAnswer(actor, option) ||
			(hasBinaryConflict && strings.Contains(option.label, "only text")) ||
			strings.HasPrefix(option.label, "If you are not on "+actor.state.branch+",")
	})
}

// hasAdvisedRevision reports advice to merge a revision only if the user lacks it, which the user has.
func (p *pursuit) hasAdvisedRevision(actor *workingCopy, option advice) bool {
	match := advisedRevisionPattern.FindStringSubmatch(option.command)
	return strings.Contains(option.label, lacksRevisionCondition) && match != nil &&
		p.observer.listAncestors(actor.state.head)[match[1]]
}

// isConditional reports advice whose condition the test cannot evaluate, so that it need not apply.
func isConditional(option advice) bool {
	return conditionalPattern.MatchString(strings.Replace(option.label, lacksRevisionCondition, "", 1))
}

// chooseAdvice returns an option that was not tried in this state, or abandons the pursuit.
func (p *pursuit) chooseAdvice(actor *workingCopy, options []advice, state string) advice {
	const giveUpProbability = 0.15
	options = p.listUntried(actor, options, state)
	switch {
	case len(options) == 0:
		p.abandon("every advised command leads back to the same refusal")
	case p.commandCount > maxCommandCount:
		p.abandon("the advice has not ended after %d commands", maxCommandCount)
	case !p.isPersistent && p.decide(giveUpProbability):
		p.isAbandoned = true
	default:
		chosen := options[p.random.IntN(len(options))]
		p.attempts[state+chosen.refusal+chosen.command] = true
		return chosen
	}
	return advice{}
}

// selectActor returns the working copy that a command names with -C. It gives the
// admin the commands that a message addresses to an admin.
func (p *pursuit) selectActor(actor *workingCopy, chosen advice) *workingCopy {
	for _, other := range p.copies {
		if strings.HasPrefix(chosen.command, "git -C "+other.directory+" ") {
			return other
		}
	}
	if strings.Contains(strings.ToLower(chosen.label), "admin") && !strings.Contains(chosen.command, "git push") {
		return p.copies[adminName]
	}
	return actor
}

// isGoalReplaced reports whether the successful advice did what goal was for.
func (p *pursuit) isGoalReplaced(actor *workingCopy, goal, chosen advice) bool {
	if chosen.sequel != nil {
		chosen = *chosen.sequel
	}
	kind := getGoalKind(goal.command)
	if kind == "unlock" {
		isHeld := slices.ContainsFunc(p.locks, func(lock serverLock) bool {
			return lock.Owner.Name == actor.user && isPathSelected(goal.command, lock.Path)
		})
		return !isHeld || getGoalKind(chosen.command) == kind
	}
	return getGoalKind(chosen.command) == kind
}

// checkFinalRefusal checks a failure without advice. Stock Git's own messages need
// none, nor does a lock that the file does not need.
func (p *pursuit) checkFinalRefusal(finished result) {
	isProduct := isEssential(finished.failedCommand)
	isNeedless := strings.Contains(finished.output, "needs no lock")
	if (isProduct || strings.Contains(finished.output, "[remote rejected]")) && !isNeedless {
		p.report(ruleNoAdvice, "exit code %d", finished.exitCode)
	}
}

// followSuggestions may run what a successful command suggests. The user always acts
// on a query that a refusal advised, and publishes a choice in the way that the merge
// prints. Other suggestions replace the original goal.
func (p *pursuit) followSuggestions(actor *workingCopy, goal advice, suggestions []advice) {
	const maxDepth = 2
	if goal.refusal != "" && isQuery(goal.command) && len(suggestions) > 0 {
		p.reachGoal(actor, suggestions[p.random.IntN(len(suggestions))])
		return
	}
	isOverwrite := func(suggestion advice) bool { return overwritePattern.MatchString(suggestion.command) }
	if index := slices.IndexFunc(suggestions, isOverwrite); index >= 0 && (p.isPersistent || goal.refusal != "") {
		p.reachGoal(actor, suggestions[index])
		return
	}
	if p.isPersistent || p.depth >= maxDepth || actor.isOffline {
		return
	}
	isPreviousDone := false
	for _, suggestion := range suggestions {
		probability := 0.6
		if strings.Contains(suggestion.label, "admin") || strings.HasPrefix(suggestion.label, "If") {
			probability = 0.15
		}
		if (strings.HasPrefix(suggestion.label, "Once") && !isPreviousDone) || !p.decide(probability) {
			isPreviousDone = false
			continue
		}
		p.isAbandoned = true
		next := &pursuit{world: p.world, attempts: set{}, depth: p.depth + 1}
		isPreviousDone = next.followAdvice(actor, suggestion)
	}
}

// describeState is equal for two moments only if no branch, lock, chain or file changed.
func (p *pursuit) describeState(actor *workingCopy) string {
	audit := p.cluster.sendRequest("GET", "/api/v1/repos/"+p.observer.repository+"/audit?limit=1", "")
	return fmt.Sprint(p.tips, p.locks, string(audit), actor.state, actor.listConflicts())
}

// isPathSelected reports whether a command names path, its directory or all files.
func isPathSelected(command, path string) bool {
	return slices.ContainsFunc(strings.Fields(command), func(word string) bool {
		return getOwnerPath(word) == path || word == "--all" || strings.HasPrefix(path, word+"/")
	})
}

// freeLocks ends the locks that command would wait for. If mayAskHolder is set, the
// holder may release a lock, following advice. The admin releases the remaining ones.
func (w *world) freeLocks(waiter *workingCopy, command string, mayAskHolder bool) {
	isBlocking := func(lock serverLock) bool {
		return lock.Owner.Name != waiter.user && isPathSelected(command, lock.Path)
	}
	for _, lock := range w.locks {
		if isBlocking(lock) && mayAskHolder && w.decide(0.5) {
			holder := &pursuit{world: w, attempts: set{}, isPersistent: true, depth: 1}
			holder.reachGoal(w.copies[lock.Owner.Name], advice{command: "git causal unlock " + lock.Path})
		}
	}
	for _, lock := range w.locks {
		if isBlocking(lock) || w.isHeldDestination(waiter, command, lock) ||
			(lock.Owner.Name != waiter.user && w.listRecordedDestinations(lock.Scope, command)[lock.Path]) {
			w.forceRelease(lock)
		}
	}
}

// isHeldDestination reports another user's lock on the new path of an asset that command selects
// at an old path. A sync that brings in the move requests the destination too, and waits for it.
func (w *world) isHeldDestination(waiter *workingCopy, command string, lock serverLock) bool {
	assetsByPath := w.oracle.assetsByPath
	return lock.Owner.Name != waiter.user && slices.ContainsFunc(w.oracle.listKnownPaths(), func(path string) bool {
		movedAssets := assetsByPath[path].intersect(assetsByPath[lock.Path])
		delete(movedAssets, "")
		delete(movedAssets, waiter.state.files[lock.Path].asset)
		return isPathSelected(command, path) && len(movedAssets) > 0
	})
}

// listRecordedDestinations follows the moves that the chains of scope record, from the paths that command selects.
// Unlike isHeldDestination, it covers a move whose only evidence is an equal file name, and a path that was reused.
func (w *world) listRecordedDestinations(scope, command string) set {
	isIgnored := func(path string) bool { return !isPathSelected(command, path) }
	destinations := set{}
	for pending := slices.DeleteFunc(w.oracle.listKnownPaths(), isIgnored); len(pending) > 0; pending = pending[1:] {
		for _, current := range w.observer.readChain(scope, pending[0]) {
			for _, destination := range current.movedTo {
				if !current.isVoid && !destinations[destination] {
					destinations[destination], pending = true, append(pending, destination)
				}
			}
		}
	}
	return destinations
}

// forceRelease uses the API, as the web page does, because the admin's clone is in one scope.
func (w *world) forceRelease(lock serverLock) {
	body := fmt.Sprintf(`{"lock_ids": [%q], "force": true, "reason": "needed"}`, lock.ID)
	w.cluster.sendRequest("POST", "/api/v1/repos/"+w.observer.repository+"/locks/release", body)
	w.locks = w.observer.listLocks()
	w.recordNote(w.copies[adminName], "release %s's lock of %s", lock.Owner.Name, lock.Path)
}
