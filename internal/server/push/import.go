package push

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/storage/state"
)

// parseScopeAssignments parses the argument of api.PushOptionImportScopes.
func parseScopeAssignments(text string) (assignments []chain.ScopePattern, err error) {
	for field := range strings.FieldsSeq(text) {
		pattern, scope, _ := strings.Cut(field, ":")
		if pattern == "" || scope == "" {
			return nil, api.Refusef(api.CodeInvalid, "The scope assignment %.200q does not have the form BRANCH:SCOPE.", field)
		}
		assignments = append(assignments, chain.ScopePattern{Pattern: pattern, Scope: scope})
	}
	return assignments, nil
}

// refuseAmbiguousImport lists the choices of every branch in violations.
func refuseAmbiguousImport(violations []chain.Violation) error {
	lines := []string{"The history does not show the scope of every branch."}
	for _, violation := range violations {
		lines = append(lines, fmt.Sprintf("ambiguous scope: %s could join %s", violation.Branch, strings.Join(violation.ScopeChoices, " or ")))
	}
	return api.Refusef(api.CodeAmbiguousScope, "%s\n"+
		"Nothing was imported. Give each branch the scope in which its work will land, as in:  --scope %s\n"+
		"A name may be a pattern such as 'hotfix/*'. A branch that you put in %s also settles the branches that fork from it.",
		strings.Join(lines, "\n"), explain.QuotePaths(violations[0].Branch+":"+violations[0].ScopeChoices[0]), chain.DefaultScope)
}

func (p *Attempt) planImport(objects *evaluation.History, rules chain.Rules, push chain.Push) (*chain.Plan, error) {
	assignments, err := parseScopeAssignments(p.Options.importScopes)
	if err != nil {
		return nil, err
	}
	plan, err := evaluation.BatchLFSNeeds(objects.Session, func() (*chain.ImportPlan, error) { return pushcheck.PlanImport(rules, push, assignments...) })
	if refusal, isRefusal := errors.AsType[*chain.Refusal](err); isRefusal && refusal.Violations[0].Cause == chain.CauseAmbiguousScope {
		return nil, refuseAmbiguousImport(refusal.Violations)
	}
	if err != nil {
		return nil, linkreport.ExplainViolations(objects.Session, err)
	}
	if paths := plan.OverriddenPaths; len(paths) > 0 && !p.Options.overwrite && !p.Options.IsDryRun {
		return nil, api.Refusef(api.CodeConflict,
			"The source's trunk changes %s with a lock or an unlanded edit here: %s\n"+
				"Nothing was imported. Have that work landed or retracted, or set it aside with --overwrite.",
			explain.FormatFileCount(len(paths)), explain.FormatList(paths))
	}
	if err := creditCommitAuthors(objects, plan.Files); err != nil {
		return nil, err
	}
	for _, branch := range plan.Branches {
		if branch.IsTrunk {
			objects.Keys.TrunkLanding(branch.Scope).Put(objects.Txn, state.Marker{})
		}
		if branch.OldTip.IsZero() && branch.Scope != chain.DefaultScope {
			p.Messages = append(p.Messages, fmt.Sprintf("scope: %s joins %s", branch.Branch, branch.Scope))
		}
	}
	for _, fork := range plan.Forks {
		p.Messages = append(p.Messages, fmt.Sprintf("forked: %s in scope %s, on branches %s",
			explain.FormatName(fork.Path), fork.Scope, strings.Join(fork.Branches, " ")))
	}
	for _, clash := range plan.Clashes {
		p.Messages = append(p.Messages, fmt.Sprintf("clash: %s and %s on branch %s",
			explain.FormatName(clash.Path), explain.FormatName(clash.OtherPath), clash.Branch))
	}
	findings, err := describeLFSEndpoints(objects, push.Updates)
	if err != nil {
		return nil, err
	}
	p.Messages = append(p.Messages, findings...)
	p.Messages = append(p.Messages, fmt.Sprintf("Branches: %d. Files with unlanded edits adopted: %d. Forked files: %d. Path clashes: %d.",
		len(plan.Branches), countAdoptedFiles(plan), len(plan.Forks), len(plan.Clashes)))
	return &plan.Plan, nil
}

// countAdoptedFiles returns the number of files that have a new link from a branch other than a trunk.
func countAdoptedFiles(plan *chain.ImportPlan) (fileCount int) {
	isTrunk := map[string]bool{}
	for _, branch := range plan.Branches {
		isTrunk[branch.Branch] = branch.IsTrunk
	}
	for _, update := range plan.Files {
		if slices.ContainsFunc(update.Links, func(link chain.Link) bool { return !link.IsBase() && !isTrunk[link.Branch] }) {
			fileCount++
		}
	}
	return fileCount
}

// creditCommitAuthors gives the adopted edits of updates the authors and the times of their commits.
func creditCommitAuthors(objects *evaluation.History, updates []chain.FileUpdate) error {
	for updateIndex := range updates {
		update := &updates[updateIndex]
		for linkIndex := range update.Links {
			link := &update.Links[linkIndex]
			if link.IsBase() {
				continue
			}
			commit, err := objects.Git.ReadCommit(link.Revision)
			if err != nil {
				return err
			}
			link.Author, link.Time = findLogin(objects, commit.Author), commit.Author.Time.UTC()
			if _, err := link.Time.MarshalJSON(); err != nil { // A malformed time may be in any year.
				link.Time = time.Unix(0, 0).UTC()
			}
			if head := &update.Record.Head; head.Index == link.Index {
				head.Author, head.Time = link.Author, link.Time
			}
		}
	}
	return nil
}

// findLogin returns the user whose login is author's address, its local part or author's name.
// If there is none, it returns the address or the name in angle brackets, which no login has.
func findLogin(objects *evaluation.History, author object.Signature) string {
	address, name := strings.ToLower(author.Email), strings.ToLower(author.Name)
	localPart, _, _ := strings.Cut(address, "@")
	for _, login := range []string{address, localPart, name} {
		if _, exists := state.UserKey(login).Get(objects.View); exists {
			return login
		}
	}
	const maxAuthorLength = 200
	return explain.FormatName(fmt.Sprintf("<%.*s>", maxAuthorLength, cmp.Or(address, name)))
}

// describeLFSEndpoints reports each setting in the branches' .lfsconfig files that sends a stock
// clone's locks and uploads to another server, where they would protect nothing.
func describeLFSEndpoints(objects *evaluation.History, updates []chain.BranchUpdate) (findings []string, err error) {
	const maxConfigSize = 1 << 20
	keysByBlob, branchesByKey := map[oid.ID][]string{}, map[string][]string{}
	for _, update := range updates {
		if update.NewTip.IsZero() {
			continue
		}
		files, err := objects.FindFiles(update.NewTip, object.LFSConfigName)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if _, isParsed := keysByBlob[file.Blob]; !isParsed {
				content, err := objects.ReadBlob(file.Blob, maxConfigSize)
				if err != nil {
					return nil, err
				}
				keys := object.ListLFSEndpointKeys(content)
				slices.Sort(keys)
				keysByBlob[file.Blob] = slices.Compact(keys)
			}
			for _, key := range keysByBlob[file.Blob] {
				branchesByKey[key] = append(branchesByKey[key], update.Branch)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(branchesByKey)) {
		findings = append(findings, fmt.Sprintf("lfs endpoint: %[1]s sets %[2]s on branches %[3]s\n"+
			"  Stock clones send their locks and uploads to that server, not this one.\n"+
			"  Remove it and commit:  git config --file %[1]s --unset-all %[4]s",
			object.LFSConfigName, explain.FormatName(key), explain.FormatList(branchesByKey[key]),
			explain.QuotePaths(key)))
	}
	return findings, nil
}
