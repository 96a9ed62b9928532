package gitattr

// FilterMatcher evaluates the attribute filter as Git does on a case-sensitive file system. It is immutable.
//
// Unlike Matcher it tolerates no mistake in an attributes file: a file counts
// as filtered only if "git add" really applies the filter to it.
type FilterMatcher struct{ matcher *Matcher }

// NewFilterMatcher parses files. It returns a *FileError for one that is too large or is not text.
func NewFilterMatcher(files []File) (FilterMatcher, error) {
	matcher, err := dialect{names: []string{"filter"}, isExact: true}.newMatcher(files)
	return FilterMatcher{matcher}, err
}

// HasLFSFilter reports whether filePath has the attribute filter=lfs.
func (m FilterMatcher) HasLFSFilter(filePath string) bool {
	var buffer [16]State
	return m.matcher.resolveStates(filePath, buffer[:0])[0] == "=lfs"
}
