package gitstore

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/panics"
)

const (
	// MaxAttributeFileCount is the limit on the .gitattributes files of a commit.
	MaxAttributeFileCount = 100_000
	// maxAttributeListingBytes bounds the memory of a search, which lists each file
	// once for every directory above it.
	maxAttributeListingBytes = 256 << 20
	// listedFileOverhead is the size of a File without the bytes of its path.
	listedFileOverhead = 48

	attributesFileName = ".gitattributes"
)

var errAttributeListingTooLarge = newInvalidError("the %s files are too many for the depth of their directories", attributesFileName)

// ListAttributeFiles returns the regular files of commit that are named
// .gitattributes, in tree order. The result is memoized for every subtree, so a
// commit costs only the trees that are new. The first call reads all of them, in parallel.
func (r *Reader) ListAttributeFiles(ctx context.Context, commit oid.ID) ([]File, error) {
	tree, err := r.GetTree(commit)
	if err != nil {
		return nil, err
	}
	search := attributeSearch{reader: r, ctx: ctx, workerSlots: make(chan struct{}, getBulkWorkerCount())}
	files, err := search.listFiles(tree, 0)
	// This is at least listedBytes of any search, so the outcome does not depend on what is cached.
	byteCount := 0
	for _, file := range files {
		byteCount += strings.Count(file.Path, "/") * (listedFileOverhead + len(file.Path))
	}
	if byteCount > maxAttributeListingBytes {
		return nil, errAttributeListingTooLarge
	}
	return files, err
}

type attributeSearch struct {
	reader      *Reader
	ctx         context.Context
	workerSlots chan struct{}
	// results repeats the cache, which may evict the subtrees of a tree bomb. It maps oid.ID to []File.
	results sync.Map
	// listedBytes is the size of the files that were copied from a subtree's result to its parent's.
	listedBytes atomic.Int64
}

// attributeSource is an entry that is an attributes file, or a subtree that may have some.
type attributeSource struct {
	prefix string
	files  []File
	err    error
}

func (s *attributeSearch) findResult(tree oid.ID) ([]File, bool) {
	if files, isCached := s.reader.caches.attributeFiles.GetIfPresent(tree); isCached {
		return files, true
	}
	result, isKnown := s.results.Load(tree)
	files, _ := result.([]File)
	return files, isKnown
}

func (s *attributeSearch) listFiles(tree oid.ID, directoryLength int) ([]File, error) {
	files, isKnown := s.findResult(tree)
	if isKnown {
		return files, nil
	}
	if directoryLength > filekey.MaxPathLength {
		return nil, newInvalidError("a path to tree %s is longer than the limit of %d bytes", tree, filekey.MaxPathLength)
	}
	sources, err := s.listSources(tree, directoryLength)
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		if source.err != nil {
			return nil, source.err
		}
		if len(files)+len(source.files) > MaxAttributeFileCount {
			return nil, newInvalidError("tree %s has more than %d %s files", tree, MaxAttributeFileCount, attributesFileName)
		}
		for _, file := range source.files {
			file.Path = source.prefix + file.Path
			if source.prefix != "" && s.listedBytes.Add(int64(listedFileOverhead+len(file.Path))) > maxAttributeListingBytes {
				return nil, errAttributeListingTooLarge
			}
			files = append(files, file)
		}
	}
	s.results.Store(tree, files)
	s.reader.caches.attributeFiles.Set(tree, files)
	return files, nil
}

// listSources searches each subtree of tree on a free worker, or else itself. It stops at a failure that it sees.
func (s *attributeSearch) listSources(tree oid.ID, directoryLength int) (sources []*attributeSource, err error) {
	content, err := s.reader.readTree(tree)
	if err = errors.Join(err, s.ctx.Err()); err != nil {
		return nil, err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	for offset := 0; offset < content.Len(); {
		entry, encoded, err := object.ReadTreeEntry(content, offset)
		if err != nil {
			return nil, newCorruptionError(tree, err)
		}
		offset += len(encoded)
		if entry.Mode.IsRegular() && string(entry.Name) == attributesFileName {
			sources = append(sources, &attributeSource{files: []File{{Path: attributesFileName, Entry: newEntry(entry)}}})
		}
		if entry.Mode != object.ModeTree {
			continue
		}
		source := &attributeSource{prefix: string(entry.Name) + "/"}
		sources = append(sources, source)
		var isKnown bool
		if source.files, isKnown = s.findResult(entry.ID); isKnown {
			continue
		}
		subtree := entry.ID
		search := func() {
			source.err = panics.Catch(func() (err error) {
				source.files, err = s.listFiles(subtree, directoryLength+len(source.prefix))
				return err
			})
		}
		select {
		case s.workerSlots <- struct{}{}:
			workers.Go(func() {
				defer func() { <-s.workerSlots }()
				search()
			})
		default:
			if search(); source.err != nil {
				return sources, nil
			}
		}
	}
	return sources, nil
}
