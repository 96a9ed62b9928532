// Package policy decides what a repository's rules allow. It has no I/O and no clock.
//
// Invariants:
//
//  1. A request must satisfy every rule that matches it, so adding a rule never allows more and order has no effect.
//  2. Every spelling of a ref or a path gets the same decision, and a sidecar is limited like its owner.
//  3. No role is exempt.
package policy

import (
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
)

// Actions on a path.
const (
	// ActionChange is a ref update that changes the file.
	ActionChange api.RefAction = "change"
	// ActionLock and ActionRetract have no revision, so they require no status.
	ActionLock    api.RefAction = "lock"
	ActionRetract api.RefAction = "retract"
)

// User is a user's name and groups.
type User struct {
	Name   string
	Groups []string
}

func (u User) isAmong(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return name == u.Name || slices.Contains(u.Groups, name) })
}

// Status is a commit status and its author.
type Status struct {
	Context string
	State   api.StatusState
	Author  User
}

// Request is one action on a ref, or on one path of a branch.
type Request struct {
	User   User
	Action api.RefAction
	Ref    string
	// Path is set for ActionChange, ActionLock and ActionRetract.
	Path string
	// SourceRef, if set, is the trunk from which Ref takes the change. A rule that matches it has decided the change there.
	SourceRef string
	// DiscardedRef, if set, is the trunk whose version Ref discards, by a merge or for one that no tip of that trunk had.
	// Only the rules that match it apply.
	DiscardedRef string
	// Publishers are the users who earlier pushed a commit or an edit that Ref gains.
	Publishers []string
	// Statuses are those of the pushed revision, oldest first.
	Statuses []Status
}

// Denial is the rule that refuses a Request.
type Denial struct {
	Rule api.Rule
	// Context is the required status that is not a success. It is empty if Rule does not allow the user.
	Context string
	// Status is the newest status of Context that counts, or zero.
	Status Status
}

// Policy is a compiled, immutable set of rules.
type Policy struct {
	refRules []*rule
	// pathRules is keyed by gitattr.Glob.Directory, so a path is compared only with the rules of its directories.
	pathRules map[filekey.Key][]*rule
	// HasStatusRules reports that some decision depends on Request.Statuses.
	HasStatusRules bool
	// approvalRules have ExcludesPusher.
	approvalRules []*rule
}

type rule struct {
	api.Rule
	// refParts is the folded Ref, split at each "*".
	refParts []string
	glob     gitattr.Glob
}

// Compile requires results of Normalize.
func Compile(rules []api.Rule) *Policy {
	compiled := &Policy{pathRules: map[filekey.Key][]*rule{}}
	for _, source := range rules {
		next := &rule{Rule: source, refParts: strings.Split(string(foldName(source.Ref)), "*")}
		compiled.HasStatusRules = compiled.HasStatusRules || len(source.RequiredStatuses) > 0
		if source.ExcludesPusher {
			compiled.approvalRules = append(compiled.approvalRules, next)
		}
		if source.Path == "" {
			compiled.refRules = append(compiled.refRules, next)
			continue
		}
		next.glob, _ = gitattr.CompileGlob(source.Path)
		compiled.pathRules[next.glob.Directory] = append(compiled.pathRules[next.glob.Directory], next)
	}
	return compiled
}

// Decide returns nil if every rule allows request. A denial of the user precedes a failed
// status, and that precedes a missing one, so the caller waits only if waiting can succeed.
func (p *Policy) Decide(request Request) (denial *Denial) {
	for _, matched := range p.listMatchingRules(request) {
		if matched.excludesUser(request.User) {
			return &Denial{Rule: matched.Rule}
		}
		if request.Action == ActionLock || request.Action == ActionRetract || request.Action == api.RefActionDelete {
			continue
		}
		for _, context := range matched.RequiredStatuses {
			if status := matched.findStatus(context, request); status.State != api.StatusSuccess {
				denial = SelectDenial(denial, &Denial{Rule: matched.Rule, Context: context, Status: status})
			}
		}
	}
	return denial
}

// SelectDenial returns the denial that Decide would prefer. Either may be nil.
func SelectDenial(first, second *Denial) *Denial {
	if second.getSeverity() > first.getSeverity() {
		return second
	}
	return first
}

func (d *Denial) getSeverity() int {
	switch {
	case d == nil:
		return 0
	case d.Context == "":
		return 3
	case d.Status.State == api.StatusFailure:
		return 2
	default:
		return 1
	}
}

// LimitsPaths reports whether Decide can deny user an ActionChange on refName. If not, the caller need not list the changes.
func (p *Policy) LimitsPaths(user User, refName string) bool {
	refKey := foldName(refName)
	for _, rules := range p.pathRules {
		for _, candidate := range rules {
			if candidate.matchRef(refKey) && (len(candidate.RequiredStatuses) > 0 || candidate.excludesUser(user)) {
				return true
			}
		}
	}
	return false
}

// ExcludesPushers reports whether a decision on refName can depend on Request.Publishers.
func (p *Policy) ExcludesPushers(refName string) bool {
	refKey := foldName(refName)
	return slices.ContainsFunc(p.approvalRules, func(candidate *rule) bool { return candidate.matchRef(refKey) })
}

func (p *Policy) listMatchingRules(request Request) (matches []*rule) {
	if request.Path == "" {
		refKey := foldName(request.Ref)
		for _, candidate := range p.refRules {
			if candidate.matchAction(request.Action) && candidate.matchRef(refKey) {
				matches = append(matches, candidate)
			}
		}
		return matches
	}
	key := foldName(request.Path)
	matches = p.appendPathMatches(matches, key)
	if owner, isSidecar := filekey.GetSidecarOwner(key); isSidecar {
		matches = p.appendPathMatches(matches, owner)
	}
	if len(matches) == 0 {
		return nil
	}
	refKey, sourceKey := foldName(request.Ref), foldName(request.SourceRef)
	return slices.DeleteFunc(matches, func(candidate *rule) bool {
		return !candidate.matchRef(refKey) || candidate.matchRef(sourceKey) ||
			request.DiscardedRef != "" && !candidate.matchRef(foldName(request.DiscardedRef))
	})
}

func (p *Policy) appendPathMatches(matches []*rule, key filekey.Key) []*rule {
	for end := len(key); ; end = max(strings.LastIndexByte(string(key[:end]), '/'), 0) {
		for _, candidate := range p.pathRules[key[:end]] {
			if candidate.glob.MatchKey(key) {
				matches = append(matches, candidate)
			}
		}
		if end == 0 {
			return matches
		}
	}
}

func foldName(name string) filekey.Key {
	key := filekey.FromPath(name)
	if key.HasCherokee() {
		return key.FoldCherokee()
	}
	return key
}

func (r *rule) matchAction(action api.RefAction) bool {
	return len(r.Actions) == 0 || slices.Contains(r.Actions, action) ||
		action == api.RefActionForce && slices.Contains(r.Actions, api.RefActionPush)
}

// matchRef takes linear time: the leftmost occurrence of each inner part leaves the most text for the others.
func (r *rule) matchRef(refKey filekey.Key) bool {
	rest, hasPrefix := strings.CutPrefix(string(refKey), r.refParts[0])
	if !hasPrefix || len(r.refParts) == 1 {
		return hasPrefix && rest == ""
	}
	lastIndex := len(r.refParts) - 1
	for _, part := range r.refParts[1:lastIndex] {
		var isFound bool
		if _, rest, isFound = strings.Cut(rest, part); !isFound {
			return false
		}
	}
	return strings.HasSuffix(rest, r.refParts[lastIndex])
}

func (r *rule) excludesUser(user User) bool {
	allowsEveryWriter := len(r.Allow) == 0 && len(r.RequiredStatuses) > 0
	return !allowsEveryWriter && !user.isAmong(r.Allow)
}

// findStatus returns the newest status of context that counts for the rule, or zero.
func (r *rule) findStatus(context string, request Request) Status {
	for _, status := range slices.Backward(request.Statuses) {
		isPusher := status.Author.Name == request.User.Name || slices.Contains(request.Publishers, status.Author.Name)
		isExcluded := r.ExcludesPusher && isPusher || len(r.StatusAuthors) > 0 && !status.Author.isAmong(r.StatusAuthors)
		if status.Context == context && !isExcluded {
			return status
		}
	}
	return Status{}
}
