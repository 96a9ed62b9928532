package restore

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/oid"
)

// MaxTracedSteps bounds the commits, and the moves, that a restore follows for one file.
const MaxTracedSteps = 1000

// Origin is the nearest ancestor of a version that is at a live link.
type Origin struct {
	Commit oid.ID
	File   trees.File
	// Index is that of the link, or api.OffChain if the version precedes the chain or isBaseUnknown is set.
	Index int
	// IsAncestor has the contents from the version back to file.
	IsAncestor map[oid.ID]bool
	// Sources are the paths from which commits after the origin moved the version. No live link has those moves.
	Sources []string
	// IsBaseUnknown reports that no commit shows what the version was made from, as after a conflict.
	IsBaseUnknown bool
}

// Route is what the live links after an origin have done to its asset.
type Route struct {
	// Paths starts with that of the origin. Each further one is the only destination of a live move.
	Paths []string
	// ArrivalIndex is the index of the link at which the asset is first at the last of paths.
	ArrivalIndex int
	// IsIntact reports that the head of the last of paths is that asset.
	IsIntact bool
	// Edits are the links that change the content, oldest first.
	Edits []api.Link
}

// GetLastPath returns where the route ends.
func (a Route) GetLastPath() string { return a.Paths[len(a.Paths)-1] }

// FollowMoves follows the asset of origin as long as it is not deleted or replaced, and each move has one destination.
// listLiveLinks returns a path's link 0 and its links that are not void.
func FollowMoves(origin Origin, listLiveLinks func(filePath string) ([]api.Link, error)) (Route, error) {
	route := Route{Paths: []string{origin.File.Path}, ArrivalIndex: origin.Index}
	route.IsIntact = !origin.File.IsAbsent() && !origin.IsBaseUnknown
	content, moveRevision := connection.FormatID(origin.File.ID), ""
	for isMoved := true; isMoved && len(route.Paths) < MaxTracedSteps; {
		links, err := listLiveLinks(route.GetLastPath())
		if err != nil {
			return route, err
		}
		start := slices.IndexFunc(links, func(link api.Link) bool {
			return moveRevision == "" && link.Index > origin.Index || link.Revision == moveRevision && !link.IsBase
		})
		if start < 0 {
			break
		}
		if isMoved = false; moveRevision != "" {
			route.ArrivalIndex = links[start].Index
		}
		for _, link := range links[start:] {
			isOwnMove := link.Index == route.ArrivalIndex
			if mayBeBackupCopy(link) {
				link.Move = nil
			}
			if isMoved = route.IsIntact && !isOwnMove && isDeparture(link) && len(link.Move.To) == 1; isMoved {
				route.Paths, moveRevision = append(route.Paths, link.Move.To[0]), link.Revision
				break
			}
			route.IsIntact = route.IsIntact && (isOwnMove || link.Content != "" && link.Move == nil)
			if link.Content != content {
				route.Edits, content = append(route.Edits, link), link.Content
			}
		}
	}
	return route, nil
}

// mayBeBackupCopy reports a move that gave its source new content other than a redirector or another moved asset.
// An edit beside a copy of the old content is stored in the same way, and that copy must not receive a version.
func mayBeBackupCopy(link api.Link) bool {
	return isDeparture(link) && link.Content != "" && !IsArrival(link) && !evidence.CanBeRedirector(link.Path)
}

// IsArrival reports whether a move has brought an asset to the path of link.
func IsArrival(link api.Link) bool { return link.Move != nil && len(link.Move.From) > 0 }

func isDeparture(link api.Link) bool { return link.Move != nil && len(link.Move.To) > 0 }

// IsAssetAtHead reports whether head, the last live link of filePath, is neither a delete nor the redirector of a move.
func IsAssetAtHead(filePath string, head api.Link) bool {
	isRedirector := isDeparture(head) && !IsArrival(head) && evidence.CanBeRedirector(filePath)
	return head.Content != "" && !isRedirector
}
