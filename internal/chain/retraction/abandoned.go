package retraction

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// UnlandedRetract is a request to void the edits of some files that the scope's trunk lacks.
type UnlandedRetract struct {
	Scope string
	Keys  []filekey.Key
	// Branch and Author, unless they are empty, select only the links that have them.
	Branch, Author string
	User           string
	IsAdmin        bool
}

func (u UnlandedRetract) matchesLink(link chain.Link) bool {
	return (u.Branch == "" || link.Branch == u.Branch) && (u.Author == "" || link.Author == u.Author)
}

// EvaluateUnlandedRetract voids as many of the selected links as the rules of EvaluateRetract allow, so
// that one held file does not keep a whole branch blocking. It returns a violation for each file in which
// a selected link stays live. The files that moves connect are voided together or not at all.
func EvaluateUnlandedRetract(rules chain.Rules, request UnlandedRetract) ([]chain.FileUpdate, []chain.Violation, error) {
	run, err := newRetraction(rules, request.Scope)
	if err != nil {
		return nil, nil, err
	}
	// request.Keys has whole groups, so every link that may be voided with one of the same group is selected below.
	run.isSelectable = func(filekey.Key, chain.Link) bool { return false }
	var builtUpon []chain.Violation
	for _, key := range request.Keys {
		violation, err := run.selectUnlandedLinks(key, request)
		if err != nil {
			return nil, nil, err
		}
		if violation.Cause != "" {
			builtUpon = append(builtUpon, violation)
		}
	}
	updates, err := run.voidSelectedLinks(chain.Retract{User: request.User, IsAdmin: request.IsAdmin})
	if err != nil {
		return nil, nil, err
	}
	refusedGroups := map[filekey.Key]bool{}
	for _, file := range run.RefusedFiles.Values {
		refusedGroups[run.moveGroups.FindRoot(file.Key)] = true
	}
	updates = slices.DeleteFunc(updates, func(update chain.FileUpdate) bool {
		isRefused := refusedGroups[run.moveGroups.FindRoot(update.File.Key)]
		if isRefused {
			run.refuseFile(update.File.Key, chain.Violation{Cause: chain.CausePartOfKeptMove, Path: update.Record.Path})
		}
		return isRefused
	})
	for _, violation := range builtUpon {
		run.refuseFile(filekey.FromPath(violation.Path), violation)
	}
	return updates, run.Violations, nil
}

// selectUnlandedLinks adds the trailing links of key that match request and that the trunk lacks.
// It returns a violation if another matching link lies below a link that does not match.
func (r *retraction) selectUnlandedLinks(key filekey.Key, request UnlandedRetract) (chain.Violation, error) {
	fileChain, trunkPosition, err := r.locateTrunk(key)
	if err != nil {
		return chain.Violation{}, err
	}
	links, err := fileChain.ListEdits(trunkPosition, fileChain.Record.Head.Index)
	if err != nil {
		return chain.Violation{}, err
	}
	for ; len(links) > 0 && request.matchesLink(links[len(links)-1]); links = links[:len(links)-1] {
		r.addLink(chain.LinkID{Key: key, Index: links[len(links)-1].Index})
	}
	if !slices.ContainsFunc(links, request.matchesLink) {
		return chain.Violation{}, nil
	}
	return chain.Violation{Cause: chain.CauseBuiltUpon, Path: fileChain.Record.Path, Link: &links[len(links)-1]}, nil
}

// CanLandUnchanged reports whether the trunk at trunkTip has the content of a repeated link of update, such
// as a revert. A push can then land that link through ancestry or a trailer, without Plan.TrunkChanges.
func CanLandUnchanged(rules chain.Rules, update chain.FileUpdate, trunkTip oid.ID) (bool, error) {
	return sets.ContainsMatch(update.Links, func(link chain.Link) (bool, error) {
		if !link.IsRepeated {
			return false, nil
		}
		trunk, err := rules.ReadSnapshot(trunkTip, update.File.Key)
		return trunk.GetContent() == link.Content, err
	})
}
