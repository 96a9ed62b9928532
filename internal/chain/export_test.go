package chain

import (
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// ComputeClosure returns the links that a child of parents needs in DefaultScope
// to have headPaths at their heads and floorPaths at their floors.
func (r Rules) ComputeClosure(parents []oid.ID, headPaths, floorPaths []string) (map[filekey.Key]Link, error) {
	scope, err := r.getExistingScope(DefaultScope)
	if err != nil {
		return nil, err
	}
	c := newEvaluation(r, Push{}).newClosure(scope, parents, selectMinimum)
	for index, path := range append(headPaths, floorPaths...) {
		required := LinkID{Key: filekey.FromPath(path)}
		file, err := c.getFile(required.Key)
		if err != nil {
			return nil, err
		}
		if index < len(headPaths) {
			required.Index = file.chain.record.Head.Index
		}
		if err := c.requireLink(required); err != nil {
			return nil, err
		}
	}
	links := map[filekey.Key]Link{}
	for _, file := range c.raisedFiles {
		if links[file.chain.file.Key], err = file.chain.getLink(file.index); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// GetFloor returns the position of commit, or the live link before the void one that it is at.
func (r Rules) GetFloor(file FileID, commit oid.ID) (int, error) {
	at, chain, err := r.openFile(file, commit)
	if err != nil {
		return OffChain, err
	}
	found, err := chain.locate(at)
	return found.floor, err
}
