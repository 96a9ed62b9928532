package browse

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

const (
	// searchDuration is the time after which a search returns what it has found, and a cursor.
	searchDuration = 2 * time.Second
	// searchSlotTimeout is short, because a waiting search holds one of the few slots for rendering pages.
	searchSlotTimeout = searchDuration + time.Second
	// entriesPerDeadlineCheck spreads the cost of reading the clock.
	entriesPerDeadlineCheck = 256
)

// Words selects the texts that contain all its elements, in any letter case and Unicode form.
type Words []string

// ParseWords splits text at white space.
func ParseWords(text string) Words { return strings.Fields(string(filekey.FromPath(text))) }

// MatchKey reports whether key contains every word.
func (w Words) MatchKey(key filekey.Key) bool {
	return !slices.ContainsFunc(w, func(word string) bool { return !strings.Contains(string(key), word) })
}

// SearchQuery selects the files below Directory whose whole path matches Words.
type SearchQuery struct {
	Revision, Directory string
	Words               Words
	// Cursor is "" or a SearchResult.Cursor, which may be of another revision.
	Cursor string
	Limit  int
}

// SearchResult has matches in the byte order of their paths, which is Git's order.
type SearchResult struct {
	// Directory is the commit's spelling of SearchQuery.Directory.
	Directory string
	Entries   []Entry
	// Cursor is the first path that was not examined, or "" if the search is complete. That of a directory ends with "/".
	Cursor string
}

// SearchFiles returns after query.Limit matches or searchDuration.
func (s *Service) SearchFiles(ctx context.Context, request Request, query SearchQuery) (result SearchResult, err error) {
	reader, commit, err := s.openAuthorizedCommit(ctx, request, query.Revision)
	if err != nil {
		return result, err
	}
	if err := s.searches.Acquire(ctx, request.Caller.Name, searchSlotTimeout); err != nil {
		return result, err
	}
	defer s.searches.Release(request.Caller.Name)
	err = budget.Compute(ctx, func() error {
		result, err = searchCommit(ctx, reader, commit, query, time.Now().Add(searchDuration))
		return err
	})
	return result, err
}

func searchCommit(ctx context.Context, reader *gitstore.Reader, commit oid.ID, query SearchQuery, deadline time.Time) (SearchResult, error) {
	root, err := findDirectory(reader, commit, query.Directory)
	if err != nil {
		return SearchResult{}, err
	}
	walk := treeSearch{ctx: ctx, reader: reader, query: query, deadline: deadline, result: SearchResult{Directory: root.Path}}
	if root.Path != "" {
		root.Path += "/"
	}
	if err := walk.searchTree(root.ID, root.Path, 0); err != nil && !errors.Is(err, errSearchStopped) {
		return SearchResult{}, err
	}
	return walk.result, readSizes(reader, walk.result.Entries)
}

var errSearchStopped = errors.New("the search has reached its limit or deadline")

// treeSearch is one depth-first walk. It holds only the trees from the root to the current entry.
type treeSearch struct {
	ctx      context.Context
	reader   *gitstore.Reader
	query    SearchQuery
	deadline time.Time
	// examinedCount omits the entries before query.Cursor, so every call makes progress even after its deadline.
	examinedCount int
	result        SearchResult
}

// searchTree examines a tree whose paths start with prefix. The trees of its parents have heldBytes.
func (s *treeSearch) searchTree(id oid.ID, prefix string, heldBytes int64) error {
	content, err := readTree(s.ctx, s.reader, id, heldBytes)
	if err != nil {
		return err
	}
	// A file that does not match allocates nothing, because garbage makes the collector compete with lock requests.
	key := []byte(filekey.FromPath(prefix))
	prefixLength := len(key)
	return visitEntries(content, func(entry object.TreeEntry) error {
		isDirectory := entry.Mode == object.ModeTree
		// Every entry after the first examined one is past the cursor.
		if s.examinedCount == 0 {
			if entryPath := formatEntryPath(prefix, entry); entryPath < s.query.Cursor {
				if isDirectory && strings.HasPrefix(s.query.Cursor, entryPath) {
					return s.searchTree(entry.ID, entryPath, heldBytes+int64(len(content)))
				}
				return nil
			}
		}
		key = filekey.AppendKey(key[:prefixLength], entry.Name)
		isMatch := !isDirectory && !slices.ContainsFunc(s.query.Words, func(word string) bool { return !bytes.Contains(key, []byte(word)) })
		if isMatch && len(s.result.Entries) == s.query.Limit || s.isPastDeadline(isDirectory) {
			s.result.Cursor = formatEntryPath(prefix, entry)
			return errSearchStopped
		}
		s.examinedCount++
		if isDirectory {
			return s.searchTree(entry.ID, formatEntryPath(prefix, entry), heldBytes+int64(len(content)))
		}
		if isMatch {
			s.result.Entries = append(s.result.Entries, newEntry(formatEntryPath(prefix, entry), entry))
		}
		return nil
	})
}

// formatEntryPath ends the path of a directory with "/", so that paths sort in Git's order.
func formatEntryPath(prefix string, entry object.TreeEntry) string {
	if entry.Mode == object.ModeTree {
		return prefix + string(entry.Name) + "/"
	}
	return prefix + string(entry.Name)
}

// isPastDeadline reads the clock before each directory, and seldom before a file.
func (s *treeSearch) isPastDeadline(isDirectory bool) bool {
	isDue := s.examinedCount > 0 && (isDirectory || s.examinedCount%entriesPerDeadlineCheck == 0)
	return isDue && (s.ctx.Err() != nil || time.Now().After(s.deadline))
}
