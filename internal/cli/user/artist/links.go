package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// offChain is the position of content that matches no link.
const offChain = -1

// linkList is a file's chain from link 0, with its void links. The client only
// uses it to propose results; the server checks every push by the full rule.
type linkList []api.Link

func (s *Session) readLinks(ctx context.Context, scope, path string) (linkList, error) {
	chain, _, err := s.server.GetChain(ctx, client.ChainQuery{Scope: scope, Path: path})
	return listLinks(chain), err
}

func listLinks(chain api.Chain) linkList {
	if chain.Base == nil {
		return nil
	}
	return append(linkList{*chain.Base}, chain.Links...)
}

// findPositions returns the indexes of the links that have content and are not void.
func (l linkList) findPositions(content oid.ID) []int {
	var positions []int
	for index, link := range l {
		if !link.Void && link.Content == formatID(content) {
			positions = append(positions, index)
		}
	}
	return positions
}

// isCarry reports whether changing a file from oldContent to content moves it up
// the chain. Any other change is an edit, a return to an earlier link included.
func (l linkList) isCarry(oldContent, content oid.ID) bool {
	oldPositions, positions := l.findPositions(oldContent), l.findPositions(content)
	return len(positions) > 0 && (len(oldPositions) == 0 || slices.Max(positions) > oldPositions[0])
}

func (l linkList) isVoid(content oid.ID) bool {
	return len(l.findPositions(content)) == 0 && slices.ContainsFunc(l, func(link api.Link) bool { return link.Content == formatID(content) })
}

// isLater reports whether both contents are links, and every link with the
// first is after every link with the second.
func (l linkList) isLater(first, second oid.ID) bool {
	firstPositions, secondPositions := l.findPositions(first), l.findPositions(second)
	return len(firstPositions) > 0 && len(secondPositions) > 0 && firstPositions[0] > slices.Max(secondPositions)
}

// findPosition returns the position of a commit that has content. Content that
// occurs in several links counts as the last one that the commit descends from.
func (s *Session) findPosition(ctx context.Context, links linkList, commit, content oid.ID) (int, error) {
	positions := links.findPositions(content)
	if len(positions) == 0 {
		return offChain, nil
	}
	for _, position := range slices.Backward(positions) {
		// A commit from before a file existed is not at a later delete.
		if position == positions[0] && (position == 0 || !content.IsZero()) {
			return position, nil
		}
		if isContained, err := s.containsRevision(ctx, commit, links[position].Revision); isContained || err != nil {
			return position, err
		}
	}
	return offChain, nil
}

func (s *Session) containsRevision(ctx context.Context, commit oid.ID, revision string) (bool, error) {
	ancestor, err := oid.Parse(revision)
	if err != nil || commit.IsZero() {
		return false, err
	}
	return s.workingCopy.IsAncestor(ctx, ancestor, commit)
}

// integrate returns the local commits on top of target, a pushed commit of
// scope. It resolves the conflicts in which no local edit is at stake.
func (s *Session) integrate(ctx context.Context, scope string, local, target oid.ID) (oid.ID, error) {
	return s.workingCopy.Integrate(ctx, local, target, func(localFile, pushedFile workcopy.File) (workcopy.File, bool, error) {
		links, err := s.readLinks(ctx, scope, localFile.Path)
		if err != nil || len(links) == 0 {
			return localFile, false, err
		}
		baseFile, err := s.workingCopy.LookUpFile(s.base, localFile.Path)
		switch {
		case err != nil:
			return localFile, false, err
		case links.isLater(localFile.ID, pushedFile.ID):
			return localFile, true, nil
		case links.isCarry(baseFile.ID, localFile.ID):
			return pushedFile, true, nil
		}
		// The local edit may follow an unpushed carry of the same version.
		followsPushed, err := s.workingCopy.HadContent(ctx, s.base, local, localFile.Path, pushedFile.ID)
		return localFile, followsPushed, err
	})
}
