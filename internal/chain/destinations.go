package chain

import (
	"errors"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

const (
	// MaxListedDestinations bounds each list of a Destinations.
	MaxListedDestinations = 10
	// maxChangesSearchedForAdded bounds the search for Destinations.AddedPaths, which each refused lock repeats.
	maxChangesSearchedForAdded = 2_000
)

// Destinations says where the asset is now that a link took off its path.
type Destinations struct {
	// Paths are the first paths that have the asset, after further moves.
	Paths []string
	// Count includes the paths that Paths omits. It is 0 for an asset that was deleted.
	Count int
	// MayBeCopy is set if the commit of the move gave the source path a new asset. An edit beside a backup copy
	// has the same evidence.
	MayBeCopy bool
	// AddedPaths are, for a delete that is no move, the first unmergeable files that its commit created.
	// One of them may be the asset, renamed without evidence.
	AddedPaths []string
}

func (d *Destinations) addPaths(other Destinations) {
	d.Count += other.Count
	for _, path := range other.Paths {
		if slices.Contains(d.Paths, path) {
			d.Count--
		} else if len(d.Paths) < MaxListedDestinations {
			d.Paths = append(d.Paths, path)
		}
	}
}

// MoveFinder describes links for one request. It reads each move and each revision once.
type MoveFinder struct {
	evaluation   *evaluation
	destinations map[movedAsset]Destinations
	addedPaths   map[scopedCommit][]string
}

type movedAsset struct {
	move  *Move
	asset int
}

// NewMoveFinder returns a MoveFinder for the view of r.
func (r Rules) NewMoveFinder() *MoveFinder {
	return &MoveFinder{
		evaluation:   newEvaluation(r, Push{}),
		destinations: map[movedAsset]Destinations{}, addedPaths: map[scopedCommit][]string{},
	}
}

// ReadMove returns the move of a stored link of file, or nil.
func (f *MoveFinder) ReadMove(file FileID, link Link) (*Move, error) {
	chain, err := f.evaluation.getScopedChain(file.Scope, file.Key)
	if err != nil {
		return nil, err
	}
	return f.evaluation.readMove(chain, link)
}

// FindMove returns the zero Destinations unless link is stored and live, and is a delete or the source of a move.
func (f *MoveFinder) FindMove(file FileID, link Link) (Destinations, error) {
	if link.IsBase() || link.IsVoid || !link.Content.IsZero() && !link.Move.IsSource() {
		return Destinations{}, nil
	}
	chain, err := f.evaluation.getScopedChain(file.Scope, file.Key)
	// A refusal can name a link of the refused push.
	if err != nil || link.Index >= chain.storedLinkCount {
		return Destinations{}, err
	}
	if link.Move.IsSource() {
		return f.followMove(chain, link)
	}
	// Unreal moves an asset in one commit and deletes the redirector later.
	previous, err := chain.getPreviousLink(link)
	if err != nil {
		return Destinations{}, err
	}
	if previous.Move.IsRedirector && previous.Move.IsSource() {
		return f.followMove(chain, previous)
	}
	addedPaths, err := f.listAddedPaths(file.Scope, link)
	return Destinations{AddedPaths: addedPaths}, err
}

// followMove locates the asset that left the path of chain at source.
func (f *MoveFinder) followMove(chain *fileChain, source Link) (Destinations, error) {
	move, err := f.evaluation.readMove(chain, source)
	asset := movedAsset{move, source.Move.OldAsset}
	found, isKnown := f.destinations[asset]
	found.MayBeCopy = !source.Content.IsZero() && !source.Move.IsRedirector && !source.Move.IsDestination()
	if err != nil || isKnown {
		return found, err
	}
	for _, destination := range move.ListDestinations(source.Move.MoveRole) {
		next, err := f.locateAsset(chain.file.Scope, destination.LinkID)
		if err != nil {
			return Destinations{}, err
		}
		found.addPaths(next)
	}
	f.destinations[asset] = found
	return found, nil
}

// LocateCommitAsset returns where the asset is now that commit has at the path of file. The result is zero unless
// that is another path. It differs from FindMove of the head if another asset has taken the path since.
func (f *MoveFinder) LocateCommitAsset(file FileID, commit oid.ID) (Destinations, error) {
	chain, err := f.evaluation.getScopedChain(file.Scope, file.Key)
	if err != nil || !chain.record.HasMoves {
		return Destinations{}, err
	}
	at, err := f.evaluation.readSnapshot(commit, file.Key)
	if err != nil || at.getContent().IsZero() {
		return Destinations{}, err
	}
	current, err := chain.locate(at)
	if err != nil {
		return Destinations{}, err
	}
	found, err := f.locateAsset(file.Scope, LinkID{file.Key, current.floor})
	if slices.Contains(found.Paths, chain.record.Path) {
		return Destinations{}, err
	}
	return found, err
}

// locateAsset returns the path of the asset that arrived at destination, or where it went from there.
func (f *MoveFinder) locateAsset(scope string, destination LinkID) (Destinations, error) {
	chain, err := f.evaluation.getScopedChain(scope, destination.Key)
	if err != nil {
		return Destinations{}, err
	}
	links, err := chain.listEdits(destination.Index, chain.record.Head.Index)
	for _, link := range links {
		if link.Move.IsSource() {
			return f.followMove(chain, link)
		}
		if link.Content.IsZero() || link.Move.IsDestination() {
			return Destinations{}, nil
		}
	}
	return Destinations{Paths: []string{chain.record.Path}, Count: 1}, err
}

// listAddedPaths returns the files that the revision of link created with a live link that is in no move.
func (f *MoveFinder) listAddedPaths(scope string, link Link) ([]string, error) {
	e, id := f.evaluation, scopedCommit{link.Revision, scope}
	paths, isKnown := f.addedPaths[id]
	if isKnown {
		return paths, nil
	}
	parent, err := e.findLinkParent(link)
	if err != nil {
		return nil, err
	}
	changeCount := 0
	err = e.History.Diff(parent, link.Revision, func(change Change) error {
		if changeCount++; changeCount > maxChangesSearchedForAdded || len(paths) == MaxListedDestinations {
			return errStopDiff
		}
		if !change.OldBlob.IsZero() {
			return nil
		}
		chain, err := e.getScopedChain(scope, filekey.FromPath(change.Path))
		if err != nil {
			return err
		}
		at := snapshot{entries: []Entry{{Blob: change.NewBlob}}}
		index, err := chain.findLinkAbove(chain.record.Head.BaseIndex, at, link.Revision)
		if err != nil || index == OffChain {
			return err
		}
		created, err := chain.getLink(index)
		if !created.IsMoved() {
			paths = append(paths, change.Path)
		}
		return err
	})
	if err != nil && !errors.Is(err, errStopDiff) {
		return nil, err
	}
	f.addedPaths[id] = paths
	return paths, nil
}

// findLinkParent returns the commit that the step which appended link started from, or oid.Zero for a root commit.
func (r *Rules) findLinkParent(link Link) (oid.ID, error) {
	if !link.OldTip.IsZero() {
		return link.OldTip, nil
	}
	commit, err := r.History.ReadCommit(link.Revision)
	if err != nil || len(commit.Parents) == 0 {
		return oid.Zero, err
	}
	return commit.Parents[0], nil
}
