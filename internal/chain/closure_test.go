package chain_test

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// computeClosure returns the links that a child of parents needs in DefaultScope
// to have headPaths at their heads and floorPaths at their floors.
func computeClosure(rules chain.Rules, parents []oid.ID, headPaths, floorPaths []string) (map[filekey.Key]chain.Link, error) {
	scope, err := rules.GetExistingScope(chain.DefaultScope)
	if err != nil {
		return nil, err
	}
	c := closure.New(overlay.New(rules), scope, parents, closure.SelectMinimum)
	for index, path := range slices.Concat(headPaths, floorPaths) {
		required := chain.LinkID{Key: filekey.FromPath(path)}
		file, err := c.GetFile(required.Key)
		if err != nil {
			return nil, err
		}
		if index < len(headPaths) {
			required.Index = file.Chain.Record.Head.Index
		}
		if err := c.RequireLink(required); err != nil {
			return nil, err
		}
	}
	links := map[filekey.Key]chain.Link{}
	for next := 0; next < len(c.RaisedFiles); next++ { //nolint:intrange // The loop appends to RaisedFiles.
		if err := requireMetaFile(c, c.RaisedFiles[next]); err != nil {
			return nil, err
		}
	}
	for _, file := range c.RaisedFiles {
		if links[file.Chain.File.Key], err = file.Chain.GetLink(file.Index); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// requireMetaFile requires the sidecar of file as the revision of its link has it.
func requireMetaFile(c *closure.Closure, file *closure.File) error {
	link, err := file.Chain.GetLink(file.Index)
	if err != nil {
		return err
	}
	sidecar, err := c.GetFile(file.Chain.File.Key + ".meta")
	if err != nil || sidecar.Chain.IsDormant {
		return err
	}
	position, err := sidecar.Chain.GetCommitPosition(link.Revision)
	if err != nil || position <= sidecar.Floor {
		return err
	}
	return c.RequireLink(chain.LinkID{Key: sidecar.Chain.File.Key, Index: position})
}
