package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// MaxListedDestinations bounds Destinations.Paths.
const MaxListedDestinations = 10

// Destinations says where a deleted file is now.
type Destinations struct {
	// Paths are the first destinations that still exist, after further moves.
	Paths []string
	// Count includes the destinations that Paths omits. It is 0 for an outright delete.
	Count int
}

// MoveFinder describes deletes for one request. It reads each revision once.
type MoveFinder struct {
	evaluation *evaluation
	moves      map[*linkSet]Destinations
}

// NewMoveFinder returns a MoveFinder for the view of r.
func (r Rules) NewMoveFinder() *MoveFinder {
	return &MoveFinder{evaluation: newEvaluation(r, Push{}), moves: map[*linkSet]Destinations{}}
}

// FindMove returns the zero Destinations unless link is a stored, live delete of file with destinations.
func (f *MoveFinder) FindMove(file FileID, link Link) (Destinations, error) {
	if !link.Content.IsZero() || link.IsBase() || link.IsVoid {
		return Destinations{}, nil
	}
	chain, err := f.evaluation.getScopedChain(file.Scope, file.Key)
	// A refusal can name a link of the refused push.
	if err != nil || link.Index >= chain.storedLinkCount {
		return Destinations{}, err
	}
	destinations, err := f.evaluation.findDestinations(chain, link)
	if err == nil && len(destinations.links) == 0 {
		destinations, err = f.findRedirectorTargets(chain, link)
	}
	if err != nil {
		return Destinations{}, err
	}
	if move, isKnown := f.moves[destinations]; isKnown {
		return move, nil
	}
	var move Destinations
	for _, destination := range destinations.links {
		next, err := f.locateFile(file.Scope, destination)
		if err != nil {
			return Destinations{}, err
		}
		move.addMove(next)
	}
	f.moves[destinations] = move
	return move, nil
}

func (m *Destinations) addMove(other Destinations) {
	m.Count += other.Count
	for _, path := range other.Paths {
		if slices.Contains(m.Paths, path) {
			m.Count--
		} else if len(m.Paths) < MaxListedDestinations {
			m.Paths = append(m.Paths, path)
		}
	}
}

// findRedirectorTargets returns the destinations of the edit before link.
func (f *MoveFinder) findRedirectorTargets(chain *fileChain, link Link) (*linkSet, error) {
	redirector, err := chain.getPreviousLink(link)
	if err != nil || redirector.IsBase() {
		return &linkSet{}, err
	}
	return f.evaluation.findDestinations(chain, redirector)
}

// locateFile returns the path of the file that has the link destination, or where it went.
func (f *MoveFinder) locateFile(scope string, destination fileLink) (Destinations, error) {
	chain, link, err := f.evaluation.readLink(scope, destination)
	if err != nil || link.IsVoid {
		return Destinations{}, err
	}
	nextDelete, err := chain.findDeleteAbove(destination.index)
	if err != nil || nextDelete == OffChain {
		return Destinations{Paths: []string{chain.record.Path}, Count: 1}, err
	}
	if link, err = chain.getLink(nextDelete); err != nil {
		return Destinations{}, err
	}
	return f.FindMove(chain.file, link)
}

// ChooseDestinations returns the destinations of each of deleted, for a commit
// that has no links yet and creates the unmergeable files created. Deletes with
// the same destinations share one slice.
func ChooseDestinations(deleted, created []Entry) [][]Entry {
	byContent, byName := map[oid.ID][]Entry{}, map[string][]Entry{}
	for _, entry := range created {
		name := getFileName(filekey.FromPath(entry.Path))
		byContent[entry.Blob] = append(byContent[entry.Blob], entry)
		byName[name] = append(byName[name], entry)
	}
	destinations := make([][]Entry, len(deleted))
	for index, entry := range deleted {
		name := getFileName(filekey.FromPath(entry.Path))
		for _, candidates := range [][]Entry{byContent[entry.Blob], byName[name], created} {
			if destinations[index] == nil {
				destinations[index] = candidates
			}
		}
	}
	return destinations
}
