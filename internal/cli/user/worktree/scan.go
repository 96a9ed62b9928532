package worktree

import (
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
)

const (
	// lstatBatchSize is the number of consecutive entries that one goroutine examines, which mostly share a directory.
	lstatBatchSize = 512
	// maxWorkerCount limits the goroutines that access files.
	maxWorkerCount = 16
)

// RunInParallel calls work once for each number below count.
func RunInParallel(count int, work func(number int)) {
	var workers sync.WaitGroup
	var started atomic.Int64
	for range min(count, maxWorkerCount, 2*runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for number := int(started.Add(1)) - 1; number < count; number = int(started.Add(1)) - 1 {
				work(number)
			}
		})
	}
	workers.Wait()
}

// LstatEntries calls visit, concurrently, with the result of Lstat for each of entries that isSelected accepts.
func (w Worktree) LstatEntries(entries []gitindex.Entry, isSelected func(*gitindex.Entry) bool, visit func(*gitindex.Entry, fs.FileInfo, error)) {
	batches := slices.Collect(slices.Chunk(entries, lstatBatchSize))
	RunInParallel(len(batches), func(number int) {
		directory, isDirectory := "", true
		for position := range batches[number] {
			entry := &batches[number][position]
			if !isSelected(entry) {
				continue
			}
			filePath := strings.TrimSuffix(entry.Path, "/")
			if parent, _ := path.Split(filePath); parent != directory {
				// After another error than absence, the access to the file fails too.
				info, err := w.Lstat(strings.TrimSuffix(parent, "/"))
				directory, isDirectory = parent, parent == "" || MayExist(err) && (err != nil || !isFileOrLink(info))
			}
			if !isDirectory {
				visit(entry, nil, fs.ErrNotExist)
				continue
			}
			info, err := os.Lstat(w.Root + string(os.PathSeparator) + filePath)
			visit(entry, info, err)
		}
	})
}

// ListSpellings returns paths, and the paths on disk that differ from one of them only in letter case or Unicode form.
func (w Worktree) ListSpellings(paths []string) []string {
	isNamed, isParent := map[string]bool{}, map[string]bool{}
	for _, filePath := range paths {
		key := string(filekey.FromPath(filePath))
		isNamed[key] = true
		for key = path.Dir(key); !isParent[key]; key = path.Dir(key) {
			isParent[key] = true
		}
	}
	spellings := slices.Clone(paths)
	var visitDirectory func(prefix, keyPrefix string)
	visitDirectory = func(prefix, keyPrefix string) {
		directory, err := os.Open(w.getFilePath(prefix))
		if err != nil {
			return // The caller's access to one of paths reports it.
		}
		names, _ := directory.Readdirnames(0)
		_ = directory.Close()
		key := []byte(keyPrefix)
		for _, name := range names {
			key = filekey.AppendKey(key[:len(keyPrefix)], []byte(name))
			if isNamed[string(key)] {
				spellings = append(spellings, prefix+name)
			}
			if !isParent[string(key)] {
				continue
			}
			if info, err := os.Lstat(w.getFilePath(prefix + name)); err == nil && info.IsDir() {
				visitDirectory(prefix+name+"/", string(key)+"/")
			}
		}
	}
	visitDirectory("", "")
	return sliceutil.ListDistinct(spellings)
}
