package chain

import (
	"errors"
	"path"
	"slices"
	"sync"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
)

// maxReportedMergeableFiles bounds the violations that one change of attributes
// produces, since one line can affect every file of the repository.
const maxReportedMergeableFiles = 100

// Attributes caches the attribute rules of one commit. It is safe for
// concurrent use.
type Attributes struct {
	commit  oid.ID
	files   []Entry
	mutex   sync.Mutex
	matcher *gitattr.Matcher
}

// NewAttributes returns an empty cache for commit, which is the TrunkTip of
// DefaultScope, or oid.Zero if that scope does not exist. files, unless it is nil,
// is the result of History.ListAttributeFiles, which has to read every tree.
func NewAttributes(commit oid.ID, files []Entry) *Attributes {
	return &Attributes{commit: commit, files: files}
}

func (a *Attributes) loadMatcher(history History) (matcher *gitattr.Matcher, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.matcher == nil {
		a.matcher, err = readMatcher(history, a.commit, a.files)
	}
	return a.matcher, err
}

// readMatcher lists the attributes files of commit if entries is nil.
func readMatcher(history History, commit oid.ID, entries []Entry) (_ *gitattr.Matcher, err error) {
	if entries == nil && !commit.IsZero() {
		if entries, err = history.ListAttributeFiles(commit); err != nil {
			return nil, err
		}
	}
	files := make([]gitattr.File, 0, len(entries))
	totalSize := 0
	for _, entry := range entries {
		content, err := history.ReadBlob(entry.Blob, gitattr.MaxFileSize+1)
		if err != nil {
			return nil, err
		}
		files = append(files, gitattr.File{Path: entry.Path, Content: content})
		if totalSize += len(content); totalSize > gitattr.MaxTotalSize {
			break // NewMatcher refuses the files so far.
		}
	}
	matcher, err := gitattr.NewMatcher(files)
	if fileError, isInvalid := errors.AsType[*gitattr.FileError](err); isInvalid {
		return nil, newRefusal(Violation{
			Cause: CauseInvalidAttributes, Branch: DefaultBranch, Scope: DefaultScope,
			Commit: commit, Path: fileError.Path, Detail: fileError.Reason,
		})
	}
	return matcher, err
}

// loadAttributes returns the attribute rules of the default branch.
func (r *Rules) loadAttributes() (*gitattr.Matcher, error) {
	if r.Attributes == nil {
		scope, _, err := r.Ledger.GetScope(DefaultScope)
		if err != nil {
			return nil, err
		}
		r.Attributes = NewAttributes(scope.TrunkTip, nil)
	}
	return r.Attributes.loadMatcher(r.History)
}

func isAttributesFile(key filekey.Key) bool { return path.Base(string(key)) == gitattr.FileName }

// isUnmergeable classifies a file without a record by its attributes and, if
// they do not decide, by whether any of contents is opaque.
func (r *Rules) isUnmergeable(attributes gitattr.Attributes, contents ...oid.ID) (bool, error) {
	if attributes.IsExempt() {
		return false, nil
	}
	if attributes.IsLockable() || attributes.IsBinary() {
		return true, nil
	}
	for index, content := range contents {
		if content.IsZero() || slices.Contains(contents[:index], content) {
			continue
		}
		if isOpaque, err := r.History.IsOpaque(content); err != nil || isOpaque {
			return isOpaque, err
		}
	}
	return false, nil
}

// isUnmergeable classifies the file by its content in snapshots and on the
// trunk, so that replacing binary content with text is still an edit.
func (c *fileChain) isUnmergeable(snapshots ...snapshot) (bool, error) {
	if !c.isDormant {
		return true, nil
	}
	if hasOwner, err := c.hasUnmergeableOwner(snapshots...); err != nil || hasOwner {
		return hasOwner, err
	}
	return c.isUnmergeableByItself(snapshots...)
}

// isUnmergeableByItself is isUnmergeable without the file's record and its owner.
func (c *fileChain) isUnmergeableByItself(snapshots ...snapshot) (bool, error) {
	matcher, err := c.rules.loadAttributes()
	if err != nil {
		return false, err
	}
	contents := appendContents([]oid.ID{c.record.Head.Content}, snapshots...)
	return c.rules.isUnmergeable(matcher.Lookup(c.file.Key), contents...)
}

func appendContents(contents []oid.ID, snapshots ...snapshot) []oid.ID {
	for _, at := range snapshots {
		for _, entry := range at.entries {
			contents = append(contents, entry.Blob)
		}
	}
	return contents
}

// checkAttributeChange checks an update of the default branch that changes an
// attributes file. It reads the whole tree only if a rule that classifies files
// has changed.
func (e *evaluation) checkAttributeChange(branch *BranchPlan) error {
	oldMatcher, err := e.loadAttributes()
	if err != nil {
		return err
	}
	newMatcher, err := readMatcher(e.History, branch.NewTip, nil)
	if err != nil || newMatcher.Equal(oldMatcher) {
		return err
	}
	if err := e.checkTreeClashes(branch, newMatcher, oldMatcher); err != nil || e.push.IsAdmin {
		return err
	}
	paths, err := e.listNewlyMergeable(branch.NewTip, oldMatcher, newMatcher)
	for _, filePath := range paths {
		e.addViolation(branch, filekey.FromPath(filePath), Violation{Cause: CauseMakesMergeable, Commit: branch.NewTip, Path: filePath})
	}
	return err
}

// listNewlyMergeable returns the files on any trunk that newMatcher makes
// mergeable. If there are none, it returns the new "-lockable" patterns, which
// would exempt files that are pushed later.
func (e *evaluation) listNewlyMergeable(defaultTip oid.ID, oldMatcher, newMatcher *gitattr.Matcher) ([]string, error) {
	var paths []string
	visit := func(change Change) error {
		key := filekey.FromPath(change.Path)
		oldAttributes, newAttributes := oldMatcher.Lookup(key), newMatcher.Lookup(key)
		if change.NewBlob.IsZero() || oldAttributes == newAttributes || len(paths) == maxReportedMergeableFiles {
			return nil
		}
		if isUnmergeable, err := e.isUnmergeable(newAttributes, change.NewBlob); err != nil || isUnmergeable {
			return err
		}
		wasUnmergeable, err := e.isUnmergeable(oldAttributes, change.NewBlob)
		if wasUnmergeable {
			paths = append(paths, change.Path)
		}
		return err
	}
	if err := e.History.Diff(oid.Zero, defaultTip, visit); err != nil {
		return nil, err
	}
	scopes, err := e.listScopes()
	if err != nil {
		return nil, err
	}
	for _, scope := range scopes {
		if scope.Name != DefaultScope && !scope.IsArchived {
			if err := e.History.Diff(defaultTip, scope.TrunkTip, visit); err != nil {
				return nil, err
			}
		}
	}
	if len(paths) > 0 {
		return paths, nil
	}
	oldPatterns := oldMatcher.ListExemptPatterns()
	return slices.DeleteFunc(newMatcher.ListExemptPatterns(), func(pattern string) bool {
		_, isOld := slices.BinarySearch(oldPatterns, pattern)
		return isOld
	}), nil
}
