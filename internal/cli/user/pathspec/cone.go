package pathspec

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ErrSparsePatterns reports a sparse checkout that is not in cone mode.
var ErrSparsePatterns = errors.New("the sparse checkout has patterns; expected directories")

// Cone is the directories that a checkout fills recursively, each with a final "/". It also
// fills the files directly in their ancestors. A full checkout has one, which is empty.
type Cone []string

// ReadCone returns the working copy's cone.
func ReadCone(ctx context.Context, repo *gitrepo.Repository) (Cone, error) {
	if repo.Config.Get("core.sparsecheckout") != "true" {
		return Cone{""}, nil
	}
	if repo.Config.Get("core.sparsecheckoutcone") != "true" {
		return nil, ErrSparsePatterns
	}
	output, err := repo.Git.Read(ctx, "sparse-checkout", "list")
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
	return c.HasDirectory(gitrepo.GetParent(path)) || !strings.Contains(path, "/")
}

// CheckoutWalk is the state of ListCheckoutFiles.
type CheckoutWalk struct {
	Repo   *gitrepo.Repository
	Cone   Cone
	IsSeen map[gitrepo.File]bool
	// SourceTrees has the source's directories whose entries are not in isSeen yet, by path.
	SourceTrees map[string]oid.ID
	Files       []gitrepo.File
}

func (w *CheckoutWalk) VisitEntry(entry gitrepo.File) error {
	if w.IsSeen[entry] {
		return nil
	}
	w.IsSeen[entry] = true
	if entry.Mode.IsBlob() {
		w.Files = append(w.Files, entry)
	}
	if entry.Mode != object.ModeTree || (entry.Path != "" && !w.Cone.HasDirectory(entry.Path)) {
		return nil
	}
	source := gitrepo.File{Path: entry.Path, ID: w.SourceTrees[entry.Path]}
	delete(w.SourceTrees, entry.Path)
	if err := visitChildren(w.Repo, source, w.skipSourceEntry); err != nil {
		return err
	}
	return visitChildren(w.Repo, entry, w.VisitEntry)
}

func (w *CheckoutWalk) skipSourceEntry(entry gitrepo.File) error {
	w.IsSeen[entry] = true
	if entry.Mode == object.ModeTree {
		w.SourceTrees[entry.Path] = entry.ID
	}
	return nil
}

// visitChildren bypasses the cache of readTree, which would keep every version of a wide directory.
func visitChildren(repo *gitrepo.Repository, directory gitrepo.File, visit func(gitrepo.File) error) error {
	if directory.ID.IsZero() {
		return nil
	}
	content, err := repo.Objects.ReadTree(directory.ID)
	for err == nil && len(content) > 0 {
		entry, length, parseError := object.ParseTreeEntry(content)
		if parseError != nil {
			return fmt.Errorf("tree %s: %w", directory.ID, parseError)
		}
		content = content[length:]
		err = visit(gitrepo.NewChild(directory, entry))
	}
	return err
}
