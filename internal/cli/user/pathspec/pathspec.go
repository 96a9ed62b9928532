// Package pathspec resolves the path arguments of a command, and matches paths against them and against the
// sparse checkout's cone.
package pathspec

import (
	"fmt"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// SelectorKind is the way in which a Selector matches paths.
type SelectorKind int

// Kinds of a Selector.
const (
	// KindAbsent is a path that is neither on disk nor in HEAD.
	KindAbsent SelectorKind = iota
	KindFile
	KindDirectory
	KindGlob
)

const (
	// wildcards make an absent path a glob. File names rarely have them, and never
	// on Windows, whereas names such as "Crate[1]" are common.
	wildcards = "*?"
	// globCharacters are special within a glob.
	globCharacters = wildcards + "[{"
)

// Selector is a command-line argument, resolved against the working copy.
type Selector struct {
	// Path is relative to the root, with the real spelling where it exists. It
	// is empty for the root itself.
	Path string
	Kind SelectorKind
	// AlternativePath is another file that the argument names, if it is read from the root.
	AlternativePath string

	// typedPath is Path in the argument's spelling, if it exists.
	typedPath string
	// literalPrefix is the start of a glob's Path that is no pattern: empty or
	// ending in "/".
	literalPrefix string
}

// IsSingleFile reports whether the selector names exactly one path.
func (s Selector) IsSingleFile() bool { return s.Kind == KindAbsent || s.Kind == KindFile }

// ParseSelectors resolves arguments that use either separator and any letter
// case. A relative argument starts at the current directory, or at the root if
// it matches more there, because the server's messages print paths that way.
// A path that is neither in HEAD nor on disk is looked up in the base revision and olderCommits, since
// an unpushed commit may have moved or deleted it.
func ParseSelectors(repo *gitrepo.Repository, arguments []string, olderCommits ...oid.ID) ([]Selector, error) {
	selectors := make([]Selector, len(arguments))
	olderCommits = append([]oid.ID{repo.BaseRevision}, olderCommits...)
	for index, argument := range arguments {
		candidates, err := listCandidates(repo, argument)
		if err != nil {
			return nil, err
		}
		bestScore := -1
		for _, candidate := range candidates {
			selector, score, err := resolveCandidate(repo, candidate, olderCommits)
			if err != nil {
				return nil, err
			}
			if score > bestScore {
				selectors[index], bestScore = selector, score
			} else if selector.Kind == KindFile && selectors[index].Kind == KindFile {
				selectors[index].AlternativePath = selector.Path
			}
		}
	}
	return selectors, nil
}

// candidate is one reading of an argument: a clean path from the root whose
// first prefixDepth components were not typed.
type candidate struct {
	path        string
	prefixDepth int
}

func listCandidates(repo *gitrepo.Repository, argument string) ([]candidate, error) {
	typed := strings.ReplaceAll(api.DecodePath(argument), `\`, "/")
	readings := []candidate{{repo.Prefix + typed, strings.Count(repo.Prefix, "/")}}
	if filepath.IsAbs(typed) {
		readings = []candidate{{path: makeRelative(repo, typed)}}
	} else if repo.Prefix != "" && !isExplicitlyRelative(typed) {
		readings = append(readings, candidate{path: typed})
	}
	for index, reading := range readings {
		if argument != "" && path.Clean(reading.path) == "." {
			readings[index].path = ""
			continue
		}
		cleaned, err := filekey.CleanPath(reading.path)
		if err != nil || argument == "" {
			return nil, advice.Refuse(refusal.CodeUsage, fmt.Sprintf("%.200q is not a path inside the working copy.", argument))
		}
		readings[index].path = cleaned
	}
	return readings, nil
}

// isExplicitlyRelative reports a path that can only start at the current
// directory. Messages print "./" before a leading dash, so that does not count.
func isExplicitlyRelative(typed string) bool {
	first, rest, _ := strings.Cut(typed, "/")
	return first == ".." || (first == "." && !strings.HasPrefix(rest, "-"))
}

// makeRelative converts an absolute path, which may lead to the root through a
// symbolic link. It returns ".." for a path outside the working copy.
func makeRelative(repo *gitrepo.Repository, absolutePath string) string {
	rootInfo, err := os.Stat(repo.Root)
	relativePath := "."
	for directory := filepath.Clean(absolutePath); err == nil; directory = filepath.Dir(directory) {
		if info, err := os.Stat(directory); err == nil && os.SameFile(info, rootInfo) {
			return relativePath
		}
		if directory == filepath.Dir(directory) {
			break
		}
		relativePath = path.Join(filepath.Base(directory), relativePath)
	}
	return ".."
}

// resolveCandidate also returns a score, which is higher the more of the typed
// components exist.
func resolveCandidate(repo *gitrepo.Repository, reading candidate, olderCommits []oid.ID) (selector Selector, score int, err error) {
	for existing := reading.path; ; existing = gitrepo.GetParent(existing) {
		found, err := findExisting(repo, existing, olderCommits)
		switch {
		case err != nil:
			return selector, 0, err
		case found.Kind == KindAbsent:
			continue
		case existing == reading.path:
			found.typedPath = reading.path
			return found, math.MaxInt, nil
		case existing == "":
			return newAbsentSelector("", reading.path), 0, nil
		}
		selector = newAbsentSelector(found.Path+"/", reading.path[len(existing)+1:])
		return selector, max(0, strings.Count(existing, "/")+1-reading.prefixDepth), nil
	}
}

// newAbsentSelector returns the selector of a path that exists only as far as
// existingPrefix, whose glob characters are therefore literal.
func newAbsentSelector(existingPrefix, rest string) Selector {
	if !strings.ContainsAny(rest, wildcards) {
		return Selector{Path: existingPrefix + rest, Kind: KindAbsent}
	}
	literalDirectories, _ := path.Split(rest[:strings.IndexAny(rest, globCharacters)])
	return Selector{Path: existingPrefix + rest, Kind: KindGlob, literalPrefix: existingPrefix + literalDirectories}
}

// findExisting looks in HEAD, which has the files outside a sparse checkout too,
// then on disk, and then in olderCommits.
func findExisting(repo *gitrepo.Repository, filePath string, olderCommits []oid.ID) (Selector, error) {
	entry, err := repo.Trees.LookUpEntry(repo.Head, filePath)
	if err != nil || entry.Mode != 0 {
		return newSelector(entry), err
	}
	if found := findOnDisk(repo, filePath); found.Kind != KindAbsent {
		return found, nil
	}
	for _, commit := range olderCommits {
		if entry, err = repo.Trees.LookUpEntry(commit, filePath); err != nil || entry.Mode != 0 {
			return newSelector(entry), err
		}
	}
	return Selector{}, nil
}

func newSelector(entry trees.File) Selector {
	if entry.Mode == object.ModeTree {
		return Selector{Path: entry.Path, Kind: KindDirectory}
	}
	return Selector{Path: entry.Path, Kind: KindFile}
}

// FindSubmodule returns the submodule that is or contains filePath, or "". One that
// is not committed yet is recognized by its .git.
func FindSubmodule(repo *gitrepo.Repository, filePath string) (string, error) {
	for ; filePath != ""; filePath = gitrepo.GetParent(filePath) {
		entry, err := repo.Trees.LookUpEntry(repo.Head, filePath)
		switch {
		case entry.Mode == object.ModeGitlink:
			return entry.Path, nil
		case err != nil || entry.Mode != 0:
			return "", err
		}
		if _, err := repo.GetWorktree().Lstat(filePath + "/.git"); err == nil {
			return filePath, nil
		}
	}
	return "", nil
}

func findOnDisk(repo *gitrepo.Repository, filePath string) Selector {
	if info, err := repo.GetWorktree().Lstat(filePath); err == nil && info.IsDir() {
		return Selector{Path: filePath, Kind: KindDirectory}
	} else if err == nil {
		return Selector{Path: filePath, Kind: KindFile}
	}
	if filePath == "" {
		return Selector{}
	}
	parent := findOnDisk(repo, gitrepo.GetParent(filePath))
	if parent.Kind != KindDirectory {
		return Selector{}
	}
	// An unreadable directory has no match.
	entries, _ := os.ReadDir(repo.GetAbsolutePath(parent.Path))
	key := filekey.FromPath(path.Base(filePath))
	for _, entry := range entries {
		if filekey.FromPath(entry.Name()) != key {
			continue
		}
		if entry.IsDir() {
			return Selector{Path: gitrepo.JoinPath(parent.Path, entry.Name()), Kind: KindDirectory}
		}
		return Selector{Path: gitrepo.JoinPath(parent.Path, entry.Name()), Kind: KindFile}
	}
	return Selector{}
}
