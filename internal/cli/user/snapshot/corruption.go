package snapshot

import (
	"context"
	"io"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/conversion"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
)

// FindCorruptions returns, by path, the conversions that would change the binary working files among paths.
func FindCorruptions(ctx context.Context, repo *gitrepo.Repository, paths []string) (map[string]conversion.Corruption, error) {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !IsBinaryOnDisk(repo, path) })
	if len(paths) == 0 {
		return nil, nil
	}
	names := append([]string{"filter"}, conversion.AttributeNames...)
	statesByPath, err := repo.LookUpAttributes(ctx, paths, names...)
	if err != nil {
		return nil, err
	}
	corruptions := map[string]conversion.Corruption{}
	for path, states := range statesByPath {
		attributes := conversion.Attributes{}
		for index, state := range states {
			attributes[names[index]] = state.Format()
		}
		// Git converts the output of a filter, such as an LFS pointer, and not the file.
		if hasCleanFilter(repo, attributes["filter"]) {
			continue
		}
		corruption, err := findFileCorruption(repo.GetAbsolutePath(path), attributes)
		if err != nil {
			return nil, err
		}
		if corruption.Attributes != "" {
			corruptions[path] = corruption
		}
	}
	return corruptions, nil
}

func hasCleanFilter(repo *gitrepo.Repository, filterName string) bool {
	return repo.Config.Get("filter."+filterName+".clean")+repo.Config.Get("filter."+filterName+".process") != ""
}

// ListOversizedFiles returns the working files among paths that Git would store as a blob above object.MaxBlobSize.
func ListOversizedFiles(ctx context.Context, repo *gitrepo.Repository, paths []string) ([]string, error) {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		info, err := os.Lstat(repo.GetAbsolutePath(path))
		return err != nil || info.Size() <= object.MaxBlobSize
	})
	if len(paths) == 0 {
		return nil, nil
	}
	statesByPath, err := repo.LookUpAttributes(ctx, paths, "filter")
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(paths, func(path string) bool { return hasCleanFilter(repo, statesByPath[path][0].Format()) }), nil
}

func findFileCorruption(absolutePath string, attributes conversion.Attributes) (conversion.Corruption, error) {
	file, err := os.Open(absolutePath)
	if err != nil {
		return conversion.Corruption{}, err
	}
	defer file.Close()
	return conversion.FindCorruption(attributes, file)
}

// ListConvertedFiles returns the binary working files among paths whose staged version is the result of a conversion.
// An attribute that has since been corrected leaves such a version, and Git takes the file for unchanged.
func ListConvertedFiles(repo *gitrepo.Repository, paths []string) ([]string, error) {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !IsBinaryOnDisk(repo, path) })
	if len(paths) == 0 {
		return nil, nil
	}
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	hasher, err := newFileHasher(repo, index, false)
	if err != nil {
		return nil, err
	}
	var convertedPaths []string
	for _, path := range paths {
		isConverted, err := hasher.isStagedConverted(path)
		if err != nil {
			return nil, err
		}
		if isConverted {
			convertedPaths = append(convertedPaths, path)
		}
	}
	return convertedPaths, nil
}

// isStagedConverted returns false if the file or its blob cannot be read.
func (h fileHasher) isStagedConverted(path string) (bool, error) {
	entry, err := h.index.LookUp(path, h.repo.Objects.ReadTree)
	if err != nil || !GetFile(entry).Mode.IsRegular() || entry.IntentToAdd {
		return false, err
	}
	similarity := conversion.Different
	isCompared := testWorkingFile(h.repo, path, func(working io.Reader) bool {
		return h.repo.Objects.StreamBlob(entry.ID, func(blob io.Reader, _ int64) (err error) {
			similarity, err = conversion.Compare(blob, working)
			return err
		}) == nil
	})
	if !isCompared || similarity != conversion.Different {
		return isCompared && similarity != conversion.Equal, nil
	}
	// The stat data shows that nobody has saved the file since Git made other bytes of it, as with an encoding.
	info, statError := h.repo.GetWorktree().Lstat(path)
	isUnsaved := statError == nil && entry.Stat.Matches(gitindex.NewStat(info)) && !h.index.IsRacy(entry)
	if _, isPointer := lfspointer.Parse(ReadLocalPointer(h.repo, entry.ID)); isPointer || !isUnsaved {
		return false, nil
	}
	current, err := h.findConversion(path)
	return current != customConversion && current != otherConversion, err
}

// storeUnconvertedFiles gives each file that a conversion has corrupted, or would corrupt, a blob with exactly its bytes.
// The caller may then replace the working file.
func storeUnconvertedFiles(ctx context.Context, repo *gitrepo.Repository, files []LocalVersions) error {
	workingByPath := map[string]*trees.File{}
	var paths, committedPaths []string
	for index, file := range files {
		workingByPath[file.Working.Path] = &files[index].Working
		switch {
		case !file.Working.Mode.IsRegular():
		case file.Working.ID == file.Committed.ID:
			committedPaths = append(committedPaths, file.Working.Path)
		default:
			paths = append(paths, file.Working.Path)
		}
	}
	// Stock Git commits such a file with only a warning.
	convertedPaths, err := ListConvertedFiles(repo, committedPaths)
	if err != nil {
		return err
	}
	paths = append(paths, convertedPaths...)
	corruptions, err := FindCorruptions(ctx, repo, paths)
	if len(corruptions) == 0 {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return corruptions[path].Attributes == "" })
	ids, err := repo.HashFiles(ctx, paths, "-w", "--no-filters")
	for index, id := range ids {
		workingByPath[paths[index]].ID = id
	}
	return err
}
