package lfsfiles

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/attributes"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// TrackWithLFS returns the attributes files with which commit would check out those of paths
// through Git LFS that their source does. pathsBySource lists paths by the commit that they come from.
//
// Each file gets a line of its own, because the source's pattern would also match the
// files that commit has outside LFS. The line is the first in the file's own directory,
// where it outranks the parent directories and conflicts with no line that is appended later.
func TrackWithLFS(ctx context.Context, repo *gitrepo.Repository, commit oid.ID, pathsBySource map[oid.ID][]string) ([]trees.File, error) {
	linesByDirectory := map[string][]string{}
	for source, paths := range pathsBySource {
		untracked, err := listLosingLFS(ctx, repo, source, commit, paths)
		if err != nil {
			return nil, err
		}
		for _, filePath := range untracked {
			directory, _ := path.Split(filePath)
			line := FormatAttributesPattern(filePath) + " " + LFSAttributes + "\n"
			linesByDirectory[directory] = append(linesByDirectory[directory], line)
		}
	}
	var files []trees.File
	for _, directory := range slices.Sorted(maps.Keys(linesByDirectory)) {
		slices.Sort(linesByDirectory[directory])
		text := strings.Join(linesByDirectory[directory], "")
		file, err := prependText(repo, commit, directory+gitattr.FileName, text)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// LFSAttributes are those that "git lfs track" assigns.
const LFSAttributes = "filter=lfs diff=lfs merge=lfs -text"

// FormatAttributesPattern returns the pattern that matches only filePath, in an attributes file of its directory.
func FormatAttributesPattern(filePath string) string {
	return strings.TrimSuffix(gitrepo.QuoteLines("/"+patternEscaper.Replace(path.Base(filePath))), "\n")
}

var patternEscaper = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)

// listLosingLFS returns those of paths that have the LFS filter in source and not in target.
// It reads no blob if the two have the same attributes files.
func listLosingLFS(ctx context.Context, repo *gitrepo.Repository, source, target oid.ID, paths []string) ([]string, error) {
	var sourceFiles, targetFiles []trees.File
	for _, attributesPath := range ListAttributesPaths(paths) {
		versions, err := repo.Trees.LookUpVersions(attributesPath, source, target)
		if err != nil {
			return nil, err
		}
		sourceFiles, targetFiles = append(sourceFiles, versions[0]), append(targetFiles, versions[1])
	}
	if slices.Equal(sourceFiles, targetFiles) {
		return nil, nil
	}
	untracked, err := SelectByFilter(ctx, repo, targetFiles, paths, false)
	if err != nil || len(untracked) == 0 {
		return nil, err
	}
	return SelectByFilter(ctx, repo, sourceFiles, untracked, true)
}

// ListAttributesPaths returns the paths at which an attributes file would apply to one of paths.
func ListAttributesPaths(paths []string) (attributesPaths []string) {
	isVisited := map[string]bool{}
	for _, filePath := range paths {
		for directory := gitrepo.GetParent(filePath); !isVisited[directory]; directory = gitrepo.GetParent(directory) {
			isVisited[directory] = true
			attributesPaths = append(attributesPaths, gitrepo.JoinPath(directory, gitattr.FileName))
		}
	}
	return attributesPaths
}

// SelectByFilter returns those of paths to which attributesFiles give, or do not give, the LFS filter.
func SelectByFilter(ctx context.Context, repo *gitrepo.Repository, attributesFiles []trees.File, paths []string, hasLFS bool) ([]string, error) {
	blobsByPath := map[string]oid.ID{}
	for _, file := range attributesFiles {
		if file.Mode.IsRegular() {
			blobsByPath[file.Path] = file.ID
		}
	}
	readFile := func(filePath string) ([]byte, error) {
		if blob, isPresent := blobsByPath[filePath]; isPresent {
			return repo.Objects.ReadBlob(blob)
		}
		return nil, nil
	}
	resolver, err := attributes.NewResolver(repo.Config, repo.Root, repo.CommonDirectory, readFile, "filter")
	if err != nil {
		return nil, err
	}
	return sets.SelectMatches(paths, func(filePath string) (bool, error) {
		states, err := resolver.Lookup(filePath)
		return err == nil && (states[0] == "=lfs") == hasLFS, cmp.Or(err, ctx.Err())
	})
}

// prependText stores the file at filePath in commit, which may be absent, with text at its start.
func prependText(repo *gitrepo.Repository, commit oid.ID, filePath, text string) (trees.File, error) {
	const byteOrderMark = "\ufeff"
	file, err := repo.Trees.LookUpFile(commit, filePath)
	if err != nil {
		return trees.File{}, err
	}
	if file.Mode.IsRegular() {
		content, err := repo.Objects.ReadBlob(file.ID)
		if err != nil {
			return trees.File{}, err
		}
		text += strings.TrimPrefix(string(content), byteOrderMark)
	}
	ids, err := repo.Objects.Write(object.TypeBlob, []byte(text))
	if err != nil {
		return trees.File{}, err
	}
	return trees.File{Path: file.Path, Mode: object.ModeFile, ID: ids[0]}, nil
}
