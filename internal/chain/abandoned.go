package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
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

func (u UnlandedRetract) matchesLink(link Link) bool {
	return (u.Branch == "" || link.Branch == u.Branch) && (u.Author == "" || link.Author == u.Author)
}

// EvaluateUnlandedRetract voids as many of the selected links as the rules of EvaluateRetract allow, so
// that one held file does not keep a whole branch blocking. It returns a violation for each file in which
// a selected link stays live. The files that moves connect are voided together or not at all.
func (r Rules) EvaluateUnlandedRetract(request UnlandedRetract) ([]FileUpdate, []Violation, error) {
	run, err := r.newRetraction(request.Scope)
	if err != nil {
		return nil, nil, err
	}
	// request.Keys has whole groups, so every link that may be voided with one of the same group is selected below.
	run.isSelectable = func(filekey.Key, Link) bool { return false }
	var builtUpon []Violation
	for _, key := range request.Keys {
		violation, err := run.selectUnlandedLinks(key, request)
		if err != nil {
			return nil, nil, err
		}
		if violation.Cause != "" {
			builtUpon = append(builtUpon, violation)
		}
	}
	updates, err := run.voidSelectedLinks(Retract{User: request.User, IsAdmin: request.IsAdmin})
	if err != nil {
		return nil, nil, err
	}
	refusedGroups := map[filekey.Key]bool{}
	for _, file := range run.refusedFiles.values {
		refusedGroups[run.moveGroups.findRoot(file.Key)] = true
	}
	updates = slices.DeleteFunc(updates, func(update FileUpdate) bool {
		isRefused := refusedGroups[run.moveGroups.findRoot(update.File.Key)]
		if isRefused {
			run.refuseFile(update.File.Key, Violation{Cause: CausePartOfKeptMove, Path: update.Record.Path})
		}
		return isRefused
	})
	for _, violation := range builtUpon {
		run.refuseFile(filekey.FromPath(violation.Path), violation)
	}
	return updates, run.violations, nil
}

// selectUnlandedLinks adds the trailing links of key that match request and that the trunk lacks.
// It returns a violation if another matching link lies below a link that does not match.
func (r *retraction) selectUnlandedLinks(key filekey.Key, request UnlandedRetract) (Violation, error) {
	chain, trunkPosition, err := r.locateTrunk(key)
	if err != nil {
		return Violation{}, err
	}
	links, err := chain.listEdits(trunkPosition, chain.record.Head.Index)
	if err != nil {
		return Violation{}, err
	}
	for ; len(links) > 0 && request.matchesLink(links[len(links)-1]); links = links[:len(links)-1] {
		r.addLink(LinkID{key, links[len(links)-1].Index})
	}
	if !slices.ContainsFunc(links, request.matchesLink) {
		return Violation{}, nil
	}
	return Violation{Cause: CauseBuiltUpon, Path: chain.record.Path, Link: &links[len(links)-1]}, nil
}

// CanLandUnchanged reports whether the trunk at trunkTip has the content of a repeated link of update, such
// as a revert. A push can then land that link through ancestry or a trailer, without Plan.TrunkChanges.
func (r Rules) CanLandUnchanged(update FileUpdate, trunkTip oid.ID) (bool, error) {
	return containsMatch(update.Links, func(link Link) (bool, error) {
		if !link.IsRepeated {
			return false, nil
		}
		trunk, err := r.readSnapshot(trunkTip, update.File.Key)
		return trunk.getContent() == link.Content, err
	})
}
