package objectdb

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

const (
	baseCacheSize = 96 << 20
	// maxAlternateDepth is Git's limit on the nesting of alternates.
	maxAlternateDepth  = 5
	maxConcurrentOpens = 4
)

// listAlternates returns directory and the object directories that it borrows from.
func listAlternates(directory string) []string {
	var directories []string
	var add func(directory string, depth int)
	add = func(directory string, depth int) {
		if depth > maxAlternateDepth+1 || slices.Contains(directories, directory) {
			return
		}
		directories = append(directories, directory)
		content, _ := os.ReadFile(filepath.Join(directory, "info", "alternates")) // Most directories have none.
		for line := range strings.Lines(string(content)) {
			line = strings.TrimSuffix(line, "\n")
			if line == "" || line[0] == '#' {
				continue
			}
			if unquoted, err := strconv.Unquote(line); err == nil && line[0] == '"' {
				line = unquoted
			}
			if !filepath.IsAbs(line) {
				line = directory + string(filepath.Separator) + line
			}
			if resolved, err := filepath.EvalSymlinks(line); err == nil {
				add(resolved, depth+1)
			}
		}
	}
	add(directory, 0)
	for _, alternate := range filepath.SplitList(os.Getenv("GIT_ALTERNATE_OBJECT_DIRECTORIES")) {
		add(alternate, 1)
	}
	return directories
}

// openPack is a pack and the path of its files without their extensions.
type openPack struct {
	pathStem string
	file     *pack.File
}

// packSet holds the packs of the last scan.
type packSet struct {
	// packs is nil before the first scan. Its slice is immutable, and has the largest pack first.
	packs atomic.Pointer[[]openPack]
	// mutex serializes scans, and guards cache.
	mutex sync.Mutex
	cache *pack.BaseCache
}

// scan opens the new packs of directories, and drops the deleted ones. Like Git, it skips a pack that it cannot open.
func (s *packSet) scan(directories []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	filesByStem := map[string]*pack.File{}
	if previous := s.packs.Load(); previous != nil {
		for _, opened := range *previous {
			filesByStem[opened.pathStem] = opened.file
		}
	} else {
		s.cache = pack.NewBaseCache(baseCacheSize)
	}
	var packs []openPack
	for _, directory := range directories {
		entries, _ := os.ReadDir(filepath.Join(directory, "pack")) // The directory may be absent.
		for _, entry := range entries {
			name, isIndex := strings.CutSuffix(entry.Name(), pack.IndexExtension)
			if !isIndex {
				continue
			}
			pathStem := filepath.Join(directory, "pack", name)
			packs = append(packs, openPack{pathStem, filesByStem[pathStem]})
		}
	}
	// Each fetch adds a pack until Git's maintenance runs, and a command waits for all of them before its first request.
	var opening errgroup.Group
	opening.SetLimit(maxConcurrentOpens)
	for index := range packs {
		if opened := &packs[index]; opened.file == nil {
			opening.Go(func() error { opened.file, _ = pack.Open(opened.pathStem, s.cache); return nil })
		}
	}
	_ = opening.Wait()
	packs = slices.DeleteFunc(packs, func(opened openPack) bool { return opened.file == nil })
	slices.SortFunc(packs, func(left, right openPack) int { return right.file.GetObjectCount() - left.file.GetObjectCount() })
	s.packs.Store(&packs)
}

func (s *packSet) list(directories []string) []openPack {
	if s.packs.Load() == nil {
		s.scan(directories)
	}
	return *s.packs.Load()
}

func (s *packSet) has(directories []string, id oid.ID) bool {
	return slices.ContainsFunc(s.list(directories), func(opened openPack) bool {
		_, isFound := opened.file.FindOffset(id)
		return isFound
	})
}

// read returns at least the first length bytes of an object, or fs.ErrNotExist.
func (s *packSet) read(directories []string, id oid.ID, length int64) (storedObject, error) {
	failure := fs.ErrNotExist
	for _, opened := range s.list(directories) {
		if offset, isFound := opened.file.FindOffset(id); isFound {
			stored, err := readPacked(opened.file, offset, length)
			if err == nil {
				return stored, nil
			}
			failure = &fs.PathError{Op: "read", Path: opened.pathStem + pack.DataExtension, Err: err}
		}
	}
	return storedObject{}, failure
}

func readPacked(file *pack.File, offset, length int64) (stored storedObject, err error) {
	if length == 0 {
		if stored.objectType, err = file.GetType(offset); err == nil {
			stored.size, err = file.GetSize(offset)
		}
		return stored, err
	}
	objectType, content, err := file.ReadPrefix(offset, length)
	stored = storedObject{objectType: objectType, size: int64(content.Len()), prefix: content.Bytes()}
	if err == nil && stored.size == length {
		stored.size, err = file.GetSize(offset)
	}
	return stored, err
}
