package pathspec

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
)

// ErrSparsePatterns reports a sparse checkout that is not in cone mode.
var ErrSparsePatterns = errors.New("the sparse checkout has patterns; expected directories")

// Cone is the directories that a checkout fills recursively, each with a final "/". It also
// fills the files directly in their ancestors. A full checkout has one, which is empty.
type Cone []string

// ReadCone returns the working copy's cone.
func ReadCone(repo *gitrepo.Repository) (Cone, error) {
	if !repo.Config.IsTrue("core.sparsecheckout") {
		return Cone{""}, nil
	}
	if !repo.Config.IsTrue("core.sparsecheckoutcone") {
		return nil, ErrSparsePatterns
	}
	content, err := os.ReadFile(filepath.Join(repo.GitDirectory, "info", "sparse-checkout"))
	if errors.Is(err, fs.ErrNotExist) {
		return Cone{""}, nil // Git then omits nothing.
	} else if err != nil {
		return nil, err
	}
	return parseCone(string(content))
}

// ReadConeOrAll is ReadCone, but returns the cone of a full checkout if the sparse checkout has patterns.
func ReadConeOrAll(repo *gitrepo.Repository) (Cone, error) {
	cone, err := ReadCone(repo)
	if errors.Is(err, ErrSparsePatterns) {
		return Cone{""}, nil
	}
	return cone, err
}

var (
	// conePattern matches a line of a cone: "/DIRECTORY/" includes a directory, and a later "!/DIRECTORY/*/" omits its subdirectories again.
	conePattern   = regexp.MustCompile(`^(?:/((?:(?:[^\\*?[/]|\\.)+/)+)|/\*|!/((?:(?:[^\\*?[/]|\\.)+/)*)\*/)$`)
	escapePattern = regexp.MustCompile(`\\(.)`)
)

func parseCone(patterns string) (Cone, error) {
	isRecursive := map[string]bool{}
	for line := range strings.Lines(strings.TrimPrefix(patterns, "\ufeff")) {
		if line = strings.TrimRight(line, " \r\n"); line == "" || line[0] == '#' {
			continue
		}
		match := conePattern.FindStringSubmatch(line)
		if match == nil {
			return nil, ErrSparsePatterns
		}
		isRecursive[escapePattern.ReplaceAllString(match[1]+match[2], "$1")] = line[0] != '!'
	}
	maps.DeleteFunc(isRecursive, func(_ string, isListed bool) bool { return !isListed })
	return slices.Sorted(maps.Keys(isRecursive)), nil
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

// ListEntriesOutside returns the files of index that are outside c and do not have the bit skip-worktree.
func (c Cone) ListEntriesOutside(index *gitindex.Index) (outside []gitindex.Entry) {
	for position := 0; position < len(index.Entries); position++ {
		entry := &index.Entries[position]
		if entry.SkipWorktree {
			continue
		}
		if listed := slices.IndexFunc(c, func(prefix string) bool { return strings.HasPrefix(entry.Path, prefix) }); listed >= 0 {
			position += len(gitindex.SelectBelow(index.Entries[position:], strings.TrimSuffix(c[listed], "/"))) - 1
		} else if !c.HasFile(entry.Path) {
			outside = append(outside, *entry)
		}
	}
	return outside
}
