package workcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ErrSparsePatterns reports a sparse checkout that is not in cone mode.
var ErrSparsePatterns = errors.New("the sparse checkout has patterns; expected directories")

// Cone is the directories that a checkout fills recursively, each with a final "/". It also
// fills the files directly in their ancestors. A full checkout has one, which is empty.
type Cone []string

// ReadCone returns the working copy's cone.
func (c *Copy) ReadCone(ctx context.Context) (Cone, error) {
	if c.Config.Get("core.sparsecheckout") != "true" {
		return Cone{""}, nil
	}
	if c.Config.Get("core.sparsecheckoutcone") != "true" {
		return nil, ErrSparsePatterns
	}
	output, err := c.Git.Read(ctx, "sparse-checkout", "list")
	var cone Cone
	for line := range strings.Lines(output) {
		directory := strings.TrimSuffix(line, "\n")
		if unquoted, err := strconv.Unquote(directory); err == nil && directory[0] == '"' {
			directory = unquoted
		}
		cone = append(cone, directory+"/")
	}
	return cone, err
}

// HasDirectory reports whether a checkout fills the files directly in directory.
func (c Cone) HasDirectory(directory string) bool {
	directory += "/"
	return slices.ContainsFunc(c, func(listed string) bool {
		return strings.HasPrefix(directory, listed) || strings.HasPrefix(listed, directory)
	})
}

// HasFile reports whether a checkout writes the file at path.
func (c Cone) HasFile(path string) bool {
	return c.HasDirectory(getParent(path)) || !strings.Contains(path, "/")
}

// ListCheckoutFiles returns the files in cone that a checkout of any of targets writes over one of source.
// It reads each version of a directory once, however many targets have it.
func (c *Copy) ListCheckoutFiles(cone Cone, source oid.ID, targets ...oid.ID) ([]File, error) {
	sourceTree, err := c.GetTreeID(source)
	if err != nil {
		return nil, err
	}
	walk := checkoutWalk{
		workingCopy: c, cone: cone, isSeen: map[File]bool{}, sourceTrees: map[string]oid.ID{"": sourceTree},
	}
	walk.isSeen[File{Mode: object.ModeTree, ID: sourceTree}] = true
	for _, target := range targets {
		tree, err := c.GetTreeID(target)
		if err != nil {
			return nil, err
		}
		if err := walk.visitEntry(File{Mode: object.ModeTree, ID: tree}); err != nil {
			return nil, err
		}
	}
	return walk.files, nil
}

// ListCheckoutPointers returns the LFS files that a checkout of target over source writes, and fetches its blobs.
func (c *Copy) ListCheckoutPointers(ctx context.Context, source, target oid.ID) ([]PointerFile, error) {
	cone, err := c.ReadCone(ctx)
	if err != nil {
		return nil, err
	}
	files, err := c.ListCheckoutFiles(cone, source, target)
	if err != nil || len(files) == 0 {
		return nil, err
	}
	if err := c.fetchMissingBlobs(ctx, files); err != nil {
		return nil, err
	}
	return c.SelectPointerFiles(ctx, files)
}

// checkoutWalk is the state of ListCheckoutFiles.
type checkoutWalk struct {
	workingCopy *Copy
	cone        Cone
	isSeen      map[File]bool
	// sourceTrees has the source's directories whose entries are not in isSeen yet, by path.
	sourceTrees map[string]oid.ID
	files       []File
}

func (w *checkoutWalk) visitEntry(entry File) error {
	if w.isSeen[entry] {
		return nil
	}
	w.isSeen[entry] = true
	if entry.Mode.IsBlob() {
		w.files = append(w.files, entry)
	}
	if entry.Mode != object.ModeTree || (entry.Path != "" && !w.cone.HasDirectory(entry.Path)) {
		return nil
	}
	source := File{Path: entry.Path, ID: w.sourceTrees[entry.Path]}
	delete(w.sourceTrees, entry.Path)
	if err := w.workingCopy.visitChildren(source, w.skipSourceEntry); err != nil {
		return err
	}
	return w.workingCopy.visitChildren(entry, w.visitEntry)
}

func (w *checkoutWalk) skipSourceEntry(entry File) error {
	w.isSeen[entry] = true
	if entry.Mode == object.ModeTree {
		w.sourceTrees[entry.Path] = entry.ID
	}
	return nil
}

// visitChildren bypasses the cache of readTree, which would keep every version of a wide directory.
func (c *Copy) visitChildren(directory File, visit func(File) error) error {
	if directory.ID.IsZero() {
		return nil
	}
	content, err := c.objects.read(c.Git, directory.ID, object.TypeTree)
	for err == nil && len(content) > 0 {
		entry, length, parseError := object.ParseTreeEntry(content)
		if parseError != nil {
			return fmt.Errorf("tree %s: %w", directory.ID, parseError)
		}
		content = content[length:]
		err = visit(newChild(directory, entry))
	}
	return err
}
