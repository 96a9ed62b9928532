package moves

import (
	"errors"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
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
	state        *overlay.Overlay
	destinations map[movedAsset]Destinations
	addedPaths   map[chain.ScopedCommit][]string
}

type movedAsset struct {
	move  *chain.Move
	asset int
}

// NewMoveFinder returns a MoveFinder for the view of r.
func NewMoveFinder(rules chain.Rules) *MoveFinder {
	return &MoveFinder{
		state:        overlay.New(rules),
		destinations: map[movedAsset]Destinations{}, addedPaths: map[chain.ScopedCommit][]string{},
	}
}

// ReadMove returns the move of a stored link of file, or nil.
func (f *MoveFinder) ReadMove(file chain.FileID, link chain.Link) (*chain.Move, error) {
	fileChain, err := f.state.GetScopedChain(file.Scope, file.Key)
	if err != nil {
		return nil, err
	}
	return f.state.ReadMove(fileChain, link)
}

// FindMove returns the zero Destinations unless link is stored and live, and is a delete or the source of a move.
func (f *MoveFinder) FindMove(file chain.FileID, link chain.Link) (Destinations, error) {
	if link.IsBase() || link.IsVoid || !link.Content.IsZero() && !link.Move.IsSource() {
		return Destinations{}, nil
	}
	fileChain, err := f.state.GetScopedChain(file.Scope, file.Key)
	// A refusal can name a link of the refused push.
	if err != nil || link.Index >= fileChain.StoredLinkCount {
		return Destinations{}, err
	}
	if link.Move.IsSource() {
		return f.followMove(fileChain, link)
	}
	// Unreal moves an asset in one commit and deletes the redirector later.
	previous, err := fileChain.GetPreviousLink(link)
	if err != nil {
		return Destinations{}, err
	}
	if previous.Move.IsRedirector && previous.Move.IsSource() {
		return f.followMove(fileChain, previous)
	}
	addedPaths, err := f.listAddedPaths(file.Scope, link)
	return Destinations{AddedPaths: addedPaths}, err
}

// followMove locates the asset that left the path of chain at source.
func (f *MoveFinder) followMove(fileChain *chain.FileChain, source chain.Link) (Destinations, error) {
	move, err := f.state.ReadMove(fileChain, source)
	asset := movedAsset{move, source.Move.OldAsset}
	found, isKnown := f.destinations[asset]
	found.MayBeCopy = !source.Content.IsZero() && !source.Move.IsRedirector && !source.Move.IsDestination()
	if err != nil || isKnown {
		return found, err
	}
	for _, destination := range move.ListDestinations(source.Move.MoveRole) {
		next, err := f.locateAsset(fileChain.File.Scope, destination.LinkID)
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
func (f *MoveFinder) LocateCommitAsset(file chain.FileID, commit oid.ID) (Destinations, error) {
	fileChain, err := f.state.GetScopedChain(file.Scope, file.Key)
	if err != nil || !fileChain.Record.HasMoves {
		return Destinations{}, err
	}
	at, err := f.state.ReadSnapshot(commit, file.Key)
	if err != nil || at.GetContent().IsZero() {
		return Destinations{}, err
	}
	current, err := fileChain.Locate(at)
	if err != nil {
		return Destinations{}, err
	}
	found, err := f.locateAsset(file.Scope, chain.LinkID{Key: file.Key, Index: current.Floor})
	if slices.Contains(found.Paths, fileChain.Record.Path) {
		return Destinations{}, err
	}
	return found, err
}

// locateAsset returns the path of the asset that arrived at destination, or where it went from there.
func (f *MoveFinder) locateAsset(scope string, destination chain.LinkID) (Destinations, error) {
	fileChain, err := f.state.GetScopedChain(scope, destination.Key)
	if err != nil {
		return Destinations{}, err
	}
	links, err := fileChain.ListEdits(destination.Index, fileChain.Record.Head.Index)
	for _, link := range links {
		if link.Move.IsSource() {
			return f.followMove(fileChain, link)
		}
		if link.Content.IsZero() || link.Move.IsDestination() {
			return Destinations{}, nil
		}
	}
	return Destinations{Paths: []string{fileChain.Record.Path}, Count: 1}, err
}

// listAddedPaths returns the files that the revision of link created with a live link that is in no move.
func (f *MoveFinder) listAddedPaths(scope string, link chain.Link) ([]string, error) {
	state, id := f.state, chain.ScopedCommit{Commit: link.Revision, Scope: scope}
	paths, isKnown := f.addedPaths[id]
	if isKnown {
		return paths, nil
	}
	parent, err := findLinkParent(&state.Rules, link)
	if err != nil {
		return nil, err
	}
	changeCount := 0
	err = state.History.Diff(parent, link.Revision, func(change chain.Change) error {
		if changeCount++; changeCount > maxChangesSearchedForAdded || len(paths) == MaxListedDestinations {
			return chain.ErrStopDiff
		}
		if !change.OldBlob.IsZero() {
			return nil
		}
		fileChain, err := state.GetScopedChain(scope, filekey.FromPath(change.Path))
		if err != nil {
			return err
		}
		at := chain.Snapshot{Entries: []chain.Entry{{Blob: change.NewBlob}}}
		index, err := fileChain.FindLinkAbove(fileChain.Record.Head.BaseIndex, at, link.Revision)
		if err != nil || index == chain.OffChain {
			return err
		}
		created, err := fileChain.GetLink(index)
		if !created.IsMoved() {
			paths = append(paths, change.Path)
		}
		return err
	})
	if err != nil && !errors.Is(err, chain.ErrStopDiff) {
		return nil, err
	}
	f.addedPaths[id] = paths
	return paths, nil
}

// findLinkParent returns the commit that the step which appended link started from, or oid.Zero for a root commit.
func findLinkParent(rules *chain.Rules, link chain.Link) (oid.ID, error) {
	if !link.OldTip.IsZero() {
		return link.OldTip, nil
	}
	commit, err := rules.History.ReadCommit(link.Revision)
	if err != nil || len(commit.Parents) == 0 {
		return oid.Zero, err
	}
	return commit.Parents[0], nil
}
