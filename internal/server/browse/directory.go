package browse

import (
	"context"
	"path"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// Entry is a file, a directory or a submodule of a commit.
type Entry struct {
	Path                     string
	IsDirectory, IsSubmodule bool
	// Size is that of a file's content, which for an LFS pointer is its object.
	Size int64
	id   oid.ID
}

func newEntry(filePath string, entry object.TreeEntry) Entry {
	return Entry{Path: filePath, IsDirectory: entry.Mode == object.ModeTree, IsSubmodule: entry.Mode == object.ModeGitlink, id: entry.ID}
}

// IsFile reports whether the entry has content.
func (e Entry) IsFile() bool { return !e.IsDirectory && !e.IsSubmodule }

// Listing is one page of a directory: its subdirectories and then its files, each in Git's order.
type Listing struct {
	// Directory is the commit's spelling of the requested path, or "" for the root.
	Directory  string
	Entries    []Entry
	EntryCount int
}

// ListDirectory returns the page with pageIndex, or the last page if the directory has fewer.
func (s *Service) ListDirectory(ctx context.Context, request Request, revision, directory string, pageIndex, pageSize int) (listing Listing, err error) {
	reader, commit, err := s.openAuthorizedCommit(ctx, request, revision)
	if err != nil {
		return listing, err
	}
	err = budget.Compute(ctx, func() error {
		found, err := findDirectory(reader, commit, directory)
		if err != nil {
			return err
		}
		content, err := readTree(ctx, reader, found.ID, 0)
		if err != nil {
			return err
		}
		if listing, err = selectEntries(content, found.Path, pageIndex, pageSize); err != nil {
			return err
		}
		return readSizes(reader, listing.Entries)
	})
	return listing, err
}

// findDirectory prefers the exact spelling of typedPath to another letter case or Unicode form.
func findDirectory(reader *gitstore.Reader, commit oid.ID, typedPath string) (found gitstore.File, err error) {
	if typedPath == "" {
		found.ID, err = reader.GetTree(commit)
		return found, err
	}
	return findEntry(reader, commit, typedPath, "directory", func(mode object.Mode) bool { return mode == object.ModeTree })
}

// findEntry returns the entry at typedPath whose mode satisfies isSelected. kind names such an entry in the refusal.
func findEntry(reader *gitstore.Reader, commit oid.ID, typedPath, kind string, isSelected func(object.Mode) bool) (found gitstore.File, err error) {
	cleanedPath, err := filekey.CleanPath(typedPath)
	if err != nil {
		return found, api.Refusef(api.CodeInvalid, "The %v.", err)
	}
	entries, err := reader.FindEntries(commit, filekey.FromPath(cleanedPath))
	for _, entry := range entries {
		if isSelected(entry.Mode) && (found.Path == "" || entry.Path == typedPath) {
			found = entry
		}
	}
	if err == nil && found.Path == "" {
		err = api.Refusef(api.CodeNotFound, "There is no %s %.200s in this version.", kind, cleanedPath)
	}
	return found, err
}

// maxHeldTreeBytes limits the trees that one request holds at once: a directory and, in a search, its parents.
const maxHeldTreeBytes = 2 * object.MaxTreeSize

// readTree returns the content of a tree without caching it. The request already holds heldBytes.
func readTree(ctx context.Context, reader *gitstore.Reader, id oid.ID, heldBytes int64) ([]byte, error) {
	if id == object.EmptyTreeID {
		return nil, nil
	}
	size, err := reader.GetSize(id)
	if err != nil {
		return nil, err
	}
	if heldBytes+size > maxHeldTreeBytes {
		return nil, api.Refusef(api.CodeTooLarge,
			"A directory and its parents list over %d bytes of names. Search from a subdirectory.", maxHeldTreeBytes)
	}
	if err := budget.Reserve(ctx, heldBytes+size); err != nil {
		return nil, err
	}
	_, content, err := reader.ReadObject(id)
	return content, err
}

func visitEntries(tree []byte, visit func(object.TreeEntry) error) error {
	for len(tree) > 0 {
		entry, length, err := object.ParseTreeEntry(tree)
		if err != nil {
			return err
		}
		if err := visit(entry); err != nil {
			return err
		}
		tree = tree[length:]
	}
	return nil
}

// selectEntries allocates only for the entries of one page.
func selectEntries(tree []byte, directory string, pageIndex, pageSize int) (Listing, error) {
	listing := Listing{Directory: directory}
	if err := visitEntries(tree, func(object.TreeEntry) error { listing.EntryCount++; return nil }); err != nil {
		return listing, err
	}
	skipCount := min(pageIndex, max(listing.EntryCount-1, 0)/pageSize) * pageSize
	for _, selectsDirectories := range []bool{true, false} {
		_ = visitEntries(tree, func(entry object.TreeEntry) error { // The first pass has parsed tree.
			if (entry.Mode == object.ModeTree) == selectsDirectories && len(listing.Entries) < pageSize {
				if skipCount--; skipCount < 0 {
					listing.Entries = append(listing.Entries, newEntry(path.Join(directory, string(entry.Name)), entry))
				}
			}
			return nil
		})
	}
	return listing, nil
}

func readSizes(reader *gitstore.Reader, entries []Entry) error {
	for index, entry := range entries {
		if entry.IsFile() {
			content, err := describeContent(reader, entry.id)
			if err != nil {
				return err
			}
			entries[index].Size = content.size
		}
	}
	return nil
}
