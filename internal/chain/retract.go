package chain

import (
	"cmp"
	"slices"
)

// EvaluateRetract returns the new record and the voided links in ascending
// order, or a *Refusal. The result depends on the file's record and on the tip
// of the scope's trunk.
func (r Rules) EvaluateRetract(retract Retract) (FileUpdate, error) {
	scope, err := r.getExistingScope(retract.File.Scope)
	if err != nil {
		return FileUpdate{}, err
	}
	trunk, err := r.readSnapshot(scope.TrunkTip, retract.File.Key)
	if err != nil {
		return FileUpdate{}, err
	}
	chain, err := r.openChain(scope, retract.File.Key, trunk)
	if err != nil {
		return FileUpdate{}, err
	}
	trunkPosition, err := chain.getPosition(trunk)
	if err != nil {
		return FileUpdate{}, err
	}
	links, newHead, err := chain.listTrailingLinks(retract)
	if err != nil {
		return FileUpdate{}, err
	}
	if violation := findRetractViolation(retract, chain.record.Holder, links, trunkPosition); violation.Cause != "" {
		violation.Scope, violation.Branch = scope.Name, scope.Trunk
		violation.Path = cmp.Or(chain.record.Path, string(retract.File.Key))
		return FileUpdate{}, newRefusal(violation)
	}
	for index := range links {
		links[index].IsVoid = true
	}
	chain.record.Head = newHead
	return FileUpdate{File: retract.File, Record: chain.record, Links: links}, nil
}

// listTrailingLinks returns the live links from retract.Revision to the head,
// and the live link before them. It returns no links if none matches.
func (c *fileChain) listTrailingLinks(retract Retract) (links []Link, previous Link, err error) {
	isComplete := false
	for index := c.record.Head.Index; index >= 0; index-- {
		link, err := c.getLink(index)
		switch {
		case err != nil:
			return nil, Link{}, err
		case link.IsVoid:
			continue
		case isComplete:
			slices.Reverse(links)
			return links, link, nil
		}
		links = append(links, link)
		isComplete = retract.Revision.IsZero() || link.Revision == retract.Revision
	}
	return nil, Link{}, nil
}

// findRetractViolation returns the zero Violation if links may be voided.
func findRetractViolation(retract Retract, holder string, links []Link, trunkPosition int) Violation {
	if len(links) == 0 {
		return Violation{Cause: CauseNoSuchLink, Commit: retract.Revision}
	}
	if links[0].Index <= trunkPosition {
		return Violation{Cause: CauseOnTrunk, Link: &links[0]}
	}
	if holder != "" && holder != retract.User {
		return Violation{Cause: CauseHeld, Holder: holder}
	}
	for index, link := range links {
		if link.Author != retract.User && !retract.IsAdmin {
			return Violation{Cause: CauseNotAuthor, Link: &links[index]}
		}
	}
	return Violation{}
}
