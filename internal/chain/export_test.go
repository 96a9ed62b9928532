package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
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
	for index, path := range slices.Concat(headPaths, floorPaths) {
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
	for next := 0; next < len(c.raisedFiles); next++ { //nolint:intrange // The loop appends to raisedFiles.
		if err := c.requireMetaFile(c.raisedFiles[next]); err != nil {
			return nil, err
		}
	}
	for _, file := range c.raisedFiles {
		if links[file.chain.file.Key], err = file.chain.getLink(file.index); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// requireMetaFile requires the sidecar of file as the revision of its link has it.
func (c *closure) requireMetaFile(file *closureFile) error {
	link, err := file.chain.getLink(file.index)
	if err != nil {
		return err
	}
	sidecar, err := c.getFile(file.chain.file.Key + ".meta")
	if err != nil || sidecar.chain.isDormant {
		return err
	}
	position, err := sidecar.chain.getCommitPosition(link.Revision)
	if err != nil || position <= sidecar.floor {
		return err
	}
	return c.requireLink(LinkID{sidecar.chain.file.Key, position})
}
