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
		a.matcher, err = ReadMatcher(history, a.commit, a.files)
	}
	return a.matcher, err
}

// ReadMatcher lists the attributes files of commit if entries is nil.
func ReadMatcher(history History, commit oid.ID, entries []Entry) (_ *gitattr.Matcher, err error) {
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
		return nil, NewRefusal(Violation{
			Cause: CauseInvalidAttributes, Branch: DefaultBranch, Scope: DefaultScope,
			Commit: commit, Path: fileError.Path, Detail: fileError.Reason,
		})
	}
	return matcher, err
}

// LoadAttributes returns the attribute rules of the default branch.
func (r *Rules) LoadAttributes() (*gitattr.Matcher, error) {
	if r.Attributes == nil {
		scope, _, err := r.Ledger.GetScope(DefaultScope)
		if err != nil {
			return nil, err
		}
		r.Attributes = NewAttributes(scope.TrunkTip, nil)
	}
	return r.Attributes.loadMatcher(r.History)
}

// IsAttributesFile reports whether key names a .gitattributes file.
func IsAttributesFile(key filekey.Key) bool { return path.Base(string(key)) == gitattr.FileName }

// IsUnmergeable classifies a file without a record by its attributes and, if
// they do not decide, by whether any of contents is opaque.
func (r *Rules) IsUnmergeable(attributes gitattr.Attributes, contents ...oid.ID) (bool, error) {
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

// IsUnmergeable classifies the file by its content in snapshots and on the
// trunk, so that replacing binary content with text is still an edit.
func (c *FileChain) IsUnmergeable(snapshots ...Snapshot) (bool, error) {
	if !c.IsDormant {
		return true, nil
	}
	if hasOwner, err := c.HasUnmergeableOwner(snapshots...); err != nil || hasOwner {
		return hasOwner, err
	}
	return c.IsUnmergeableByItself(snapshots...)
}

// IsUnmergeableByItself is IsUnmergeable without the file's record and its owner.
func (c *FileChain) IsUnmergeableByItself(snapshots ...Snapshot) (bool, error) {
	matcher, err := c.Rules.LoadAttributes()
	if err != nil {
		return false, err
	}
	contents := AppendContents([]oid.ID{c.Record.Head.Content}, snapshots...)
	return c.Rules.IsUnmergeable(matcher.Lookup(c.File.Key), contents...)
}

// AppendContents appends the blob of each entry of snapshots to contents.
func AppendContents(contents []oid.ID, snapshots ...Snapshot) []oid.ID {
	for _, at := range snapshots {
		for _, entry := range at.Entries {
			contents = append(contents, entry.Blob)
		}
	}
	return contents
}
