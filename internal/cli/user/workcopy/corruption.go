package workcopy

import (
	"context"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/conversion"
	"causal.example/causal/internal/git/gitcli"
)

// FindCorruptions returns, by path, the conversions that would change the binary working files among paths.
func (c *Copy) FindCorruptions(ctx context.Context, paths []string) (map[string]conversion.Corruption, error) {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !c.IsBinaryOnDisk(path) })
	if len(paths) == 0 {
		return nil, nil
	}
	arguments := append([]string{"check-attr", "-z", "--stdin", "filter"}, conversion.AttributeNames...)
	output, err := c.Git.WithInput(gitcli.JoinFields(paths)).Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	corruptions := map[string]conversion.Corruption{}
	// Each path has one record of the form (path, attribute, value) for each attribute.
	for fields := range slices.Chunk(gitcli.SplitFields(output), 3*(1+len(conversion.AttributeNames))) {
		attributes := conversion.Attributes{}
		for record := range slices.Chunk(fields, 3) {
			attributes[record[1]] = record[2]
		}
		// Git converts the output of a filter, such as an LFS pointer, and not the file.
		if key := "filter." + attributes["filter"]; c.Config.Get(key+".clean")+c.Config.Get(key+".process") != "" {
			continue
		}
		corruption, err := findFileCorruption(c.GetAbsolutePath(fields[0]), attributes)
		if err != nil {
			return nil, err
		}
		if corruption.Attributes != "" {
			corruptions[fields[0]] = corruption
		}
	}
	return corruptions, nil
}

func findFileCorruption(absolutePath string, attributes conversion.Attributes) (conversion.Corruption, error) {
	file, err := os.Open(absolutePath)
	if err != nil {
		return conversion.Corruption{}, err
	}
	defer file.Close()
	return conversion.FindCorruption(attributes, file)
}

// ListConvertedFiles returns the binary working files among paths whose staged version has other line ends.
// An attribute that has since been corrected leaves such a version, and Git takes the file for unchanged.
func (c *Copy) ListConvertedFiles(ctx context.Context, paths []string) ([]string, error) {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !c.IsBinaryOnDisk(path) })
	if len(paths) == 0 {
		return nil, nil
	}
	staged, err := c.readStagedFiles(ctx, paths)
	return listFilePaths(slices.DeleteFunc(staged, func(file File) bool {
		return !file.Mode.IsRegular() || c.compareWorkingFile(file) != conversion.EqualWithoutCR
	})), err
}

// IsUnstaged reports a file that differs from the index.
func (c Change) IsUnstaged() bool { return c.isUnstaged }

// storeUnconvertedFiles gives each edited file that a conversion would corrupt a blob with exactly its bytes.
// The caller may then replace the working file.
func (c *Copy) storeUnconvertedFiles(ctx context.Context, files []LocalVersions) error {
	workingByPath := map[string]*File{}
	var paths []string
	for index, file := range files {
		if file.Working.Mode.IsRegular() && file.Working.ID != file.Committed.ID {
			workingByPath[file.Working.Path], paths = &files[index].Working, append(paths, file.Working.Path)
		}
	}
	corruptions, err := c.FindCorruptions(ctx, paths)
	if len(corruptions) == 0 {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return corruptions[path].Attributes == "" })
	ids, err := c.HashFiles(ctx, paths, "-w", "--no-filters")
	for index, id := range ids {
		workingByPath[paths[index]].ID = id
	}
	return err
}
