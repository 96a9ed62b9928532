// Package linkreport renders links, moves and the chain rule's violations for the API.
package linkreport

import (
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// ListRetractedLinks returns api.FileStatus.RetractedLinks. It reads nothing if the head of record is its last link.
func ListRetractedLinks(current *evaluation.Session, file chain.FileID, record chain.Record) (links []api.Link) {
	for index := record.LinkCount - 1; index > record.Head.Index && len(links) < api.MaxRetractedLinks; index-- {
		if link, exists := current.GetFileID(file).Link(index).Get(current.Reader); exists {
			links = append(links, *link.Render())
		}
	}
	return links
}

// RenderMove returns nil for a link that is in no move.
func RenderMove(current *evaluation.Session, file chain.FileID, link chain.Link) (*api.Move, error) {
	if !link.IsMoved() {
		return nil, nil
	}
	finder, err := current.OpenMoveFinder()
	if err != nil {
		return nil, err
	}
	move, err := finder.ReadMove(file, link)
	if err != nil {
		return nil, err
	}
	return &api.Move{
		From:  listFirstPaths(move.ListSources(link.Move.MoveRole)),
		To:    listFirstPaths(move.ListDestinations(link.Move.MoveRole)),
		Paths: listFirstPaths(move.Members), PathCount: len(move.Members),
	}, nil
}

func listFirstPaths(members []chain.MoveMember) (paths []string) {
	for _, member := range members[:min(len(members), moves.MaxListedDestinations)] {
		paths = append(paths, member.Path)
	}
	return paths
}

// RenderLink returns the API form of a link of file, which for a delete or a move says where the file went.
func RenderLink(current *evaluation.Session, file chain.FileID, link state.Link) (*api.Link, error) {
	rendered := link.Render()
	if !link.Content.IsZero() && !link.Move.IsSource() {
		return rendered, nil
	}
	finder, err := current.OpenMoveFinder()
	if err != nil {
		return nil, err
	}
	found, err := finder.FindMove(file, link.Link)
	rendered.MovedTo, rendered.MovedToCount, rendered.Added = found.Paths, found.Count, found.AddedPaths
	rendered.MayBeCopy = found.MayBeCopy && found.Count > 0
	return rendered, err
}

// RenderLinkFor is RenderLink for a reader whose working copy is at commit. If the asset that commit has at the
// path of file has moved away, the result says where, whatever has taken its path.
func RenderLinkFor(current *evaluation.Session, commit oid.ID, file chain.FileID, link state.Link) (*api.Link, error) {
	rendered, err := RenderLink(current, file, link)
	if err != nil || link.Index == 0 {
		return rendered, err
	}
	finder, err := current.OpenMoveFinder()
	if err != nil {
		return nil, err
	}
	found, err := finder.LocateCommitAsset(file, commit)
	if found.Count > 0 {
		rendered.MovedTo, rendered.MovedToCount, rendered.Added = found.Paths, found.Count, nil
		rendered.MayBeCopy = found.MayBeCopy
	}
	return rendered, err
}

// ExplainViolations renders a *chain.Refusal, and returns any other error as it is.
func ExplainViolations(current *evaluation.Session, err error) error {
	refusal, ok := errors.AsType[*chain.Refusal](err)
	if !ok {
		return err
	}
	files := make([]*api.Refusal, len(refusal.Violations))
	for index, violation := range refusal.Violations {
		refusedFile := chain.FileID{Scope: violation.Scope, Key: filekey.FromPath(violation.Path)}
		var link *api.Link
		if violation.Link != nil {
			if link, err = RenderLink(current, refusedFile, state.Link{Link: *violation.Link, Path: violation.Path}); err != nil {
				return err
			}
		}
		if link != nil && violation.Cause == chain.CauseBehind {
			rules, _, err := current.OpenRules(nil)
			if err != nil {
				return err
			}
			if err := MarkUnlanded(current, rules, refusedFile, link); err != nil {
				return err
			}
		}
		id, file := current.FindLockRecord(current.GetFileID(refusedFile))
		files[index] = explain.RefuseViolation(violation, link, file.RenderLock(id.Scope))
	}
	return explain.CombineFiles(files, "Nothing was changed.")
}

// MarkUnlanded sets link.IsUnlanded for a link of file.
func MarkUnlanded(current *evaluation.Session, rules chain.Rules, file chain.FileID, link *api.Link) error {
	scope, _ := current.Keys.Scope(file.Scope).Get(current.Reader)
	if link.IsBase || link.Void || link.Branch == state.GetBranchName(scope.Trunk) {
		return nil
	}
	trunkPosition, err := rules.GetPosition(file, current.GetTrunkTip(current.Reader, scope))
	link.IsUnlanded = trunkPosition < link.Index
	return err
}
