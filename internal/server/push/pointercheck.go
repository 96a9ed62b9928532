package push

import (
	"errors"
	"maps"
	"path"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
)

// pointerCheck finds the files of a push that have the LFS filter and other content than that filter writes.
// Git reports such a file as modified in every clone, and no checkout or reset changes that.
//
// Only the tips of the push count, each with its own attributes, so one further commit is a cure. Only blobs that the
// repository lacks count, so a carry, a revert or a move of an imported file is accepted.
type pointerCheck struct {
	objects *evaluation.History
	// tips is empty if the push is exempt.
	tips []oid.ID
	// files has each path of each blob in isCandidate.
	files       []gitstore.File
	isCandidate map[oid.ID]bool
}

// newPointerCheck exempts existing history: an import and the first push.
// A replay was checked as a provisional push. newIDs are the NewObjects.ids of attempt.
func newPointerCheck(objects *evaluation.History, attempt *Attempt, newIDs []oid.ID) *pointerCheck {
	check := &pointerCheck{objects: objects, isCandidate: map[oid.ID]bool{}}
	if len(newIDs) == 0 || attempt.Options.IsImport || attempt.IsServerMade || objects.Keys.Scope(chain.DefaultScope).GetVersion(objects.View) == 0 {
		return check
	}
	for _, command := range attempt.Commands {
		if !command.New.IsZero() && refname.IsBranch(command.Ref) {
			check.tips = append(check.tips, command.New)
		}
	}
	return check
}

// addBlob takes the first path of a blob that Git LFS would not write, and reports whether the check needs its other paths.
func (c *pointerCheck) addBlob(file gitstore.File) bool {
	if len(c.tips) > 0 && !c.objects.Repository.HasObject(file.ID) {
		c.isCandidate[file.ID] = true
	}
	return c.addOtherPath(file)
}

// addOtherPath reports whether addBlob has taken the blob of file.
func (c *pointerCheck) addOtherPath(file gitstore.File) bool {
	if c.isCandidate[file.ID] && file.Mode.IsRegular() {
		c.files = append(c.files, file)
	}
	return c.isCandidate[file.ID]
}

// refuseFilteredFiles refuses the push if a tip has one of c.files, and gives it the LFS filter.
func (c *pointerCheck) refuseFilteredFiles() error {
	if len(c.files) == 0 {
		return nil
	}
	attributesPaths, isRefused := listAttributesPaths(c.files), map[string]bool{}
	for _, tip := range c.tips {
		matcher, err := c.readFilterMatcher(tip, attributesPaths)
		if _, isInvalid := errors.AsType[*gitattr.FileError](err); isInvalid {
			continue // Which filter Git applies is then unknown.
		}
		if err != nil {
			return err
		}
		for _, file := range c.files {
			if !matcher.HasLFSFilter(file.Path) {
				continue
			}
			entry, err := c.objects.Git.FindEntry(tip, file.Path)
			if err != nil {
				return err
			}
			if entry == file.Entry {
				isRefused[file.Path] = true
			}
		}
	}
	if len(isRefused) == 0 {
		return nil
	}
	return explain.RefuseNonPointers(slices.Sorted(maps.Keys(isRefused)))
}

// readFilterMatcher reads those of attributesPaths that commit has.
func (c *pointerCheck) readFilterMatcher(commit oid.ID, attributesPaths []string) (gitattr.FilterMatcher, error) {
	var files []gitattr.File
	totalSize := 0
	for _, attributesPath := range attributesPaths {
		entry, err := c.objects.Git.FindEntry(commit, attributesPath)
		if err != nil {
			return gitattr.FilterMatcher{}, err
		}
		if !entry.Mode.IsRegular() {
			continue
		}
		content, err := c.objects.Git.ReadBlob(entry.ID)
		if err != nil {
			return gitattr.FilterMatcher{}, err
		}
		files = append(files, gitattr.File{Path: attributesPath, Content: content})
		if totalSize += len(content); totalSize > gitattr.MaxTotalSize {
			break // NewFilterMatcher refuses the files so far.
		}
	}
	if err := c.objects.Context.Err(); err != nil {
		return gitattr.FilterMatcher{}, err
	}
	return gitattr.NewFilterMatcher(files)
}

// listAttributesPaths returns the paths at which an attributes file would apply to one of files.
func listAttributesPaths(files []gitstore.File) (attributesPaths []string) {
	isVisited := map[string]bool{}
	for _, file := range files {
		for directory := path.Dir(file.Path); !isVisited[directory]; directory = path.Dir(directory) {
			isVisited[directory] = true
			attributesPaths = append(attributesPaths, path.Join(directory, gitattr.FileName))
		}
	}
	return attributesPaths
}
