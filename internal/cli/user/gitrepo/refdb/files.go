package refdb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxSymbolicDepth is Git's limit on the length of a chain of symbolic refs.
	maxSymbolicDepth = 5
	idLength         = 2 * oid.Size
	// maxConcurrentReads matters after a fetch, which writes a file for each branch that has moved.
	maxConcurrentReads = 8
)

// errBrokenRef reports a ref file that Git ignores with a warning.
var errBrokenRef = errors.New("the ref is broken")

// filesFormat reads loose refs and packed-refs. A loose ref is read first, because
// "git pack-refs" writes packed-refs before it deletes the loose files.
type filesFormat struct{ gitDirectory, commonDirectory string }

func (f *filesFormat) getPath(name string) string {
	isPerWorktree := !strings.HasPrefix(name, "refs/") || slices.ContainsFunc(
		[]string{"refs/worktree/", "refs/bisect/", "refs/rewritten/"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	if isPerWorktree {
		return filepath.Join(f.gitDirectory, filepath.FromSlash(name))
	}
	return filepath.Join(f.commonDirectory, filepath.FromSlash(name))
}

// readOptionalFile returns isFound false if no regular file is at path.
func readOptionalFile(path string) (content []byte, isFound bool, err error) {
	err = atomicfile.Retry(func() (err error) {
		if content, err = os.ReadFile(path); err == nil {
			isFound = true
		} else if info, statError := os.Stat(path); isAbsence(err) || (statError == nil && info.IsDir()) {
			return nil
		}
		return err
	})
	return content, isFound, err
}

func isAbsence(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}

func (f *filesFormat) read(_ context.Context, name string) (Ref, error) {
	ref, err := f.resolve(name)
	if errors.Is(err, errBrokenRef) && name != "HEAD" {
		return Ref{Name: name}, nil
	}
	return ref, err
}

func (f *filesFormat) resolve(name string) (Ref, error) {
	ref := Ref{Name: name}
	for range maxSymbolicDepth {
		content, isLoose, err := readOptionalFile(f.getPath(name))
		if err != nil {
			return ref, err
		}
		if !isLoose {
			ref.ID, err = f.readPacked(name)
			return ref, err
		}
		target, isSymbolic := bytes.CutPrefix(content, []byte("ref:"))
		if !isSymbolic {
			// MERGE_HEAD and FETCH_HEAD have more text after the first id.
			if fields := bytes.Fields(content); len(fields) > 0 && ref.ID.UnmarshalText(fields[0]) == nil {
				return ref, nil
			}
			break
		}
		if name = string(bytes.TrimSpace(target)); !IsValidName(name) {
			break
		}
		ref.Target = name
	}
	return ref, fmt.Errorf("%s: %w", name, errBrokenRef)
}

func (f *filesFormat) readPackedFile() ([]byte, error) {
	content, _, err := readOptionalFile(filepath.Join(f.commonDirectory, "packed-refs"))
	return content, err
}

func (f *filesFormat) readPacked(name string) (id oid.ID, err error) {
	if !strings.HasPrefix(name, "refs/") {
		return oid.Zero, nil
	}
	content, err := f.readPackedFile()
	// No name contains a space, so this matches only a whole name.
	if end := bytes.Index(content, []byte(" "+name+"\n")); end >= idLength {
		err = id.UnmarshalText(content[end-idLength : end])
	}
	return id, err
}

func (f *filesFormat) list(_ context.Context, prefix string) ([]Ref, error) {
	loose, err := f.listLoose(prefix)
	if err != nil {
		return nil, err
	}
	content, err := f.readPackedFile()
	if err != nil {
		return nil, err
	}
	var refs []Ref
	for line := range strings.Lines(string(content)) {
		idText, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		if _, isShadowed := loose[name]; isShadowed || !strings.HasPrefix(name, prefix) {
			continue
		}
		id, err := oid.Parse(idText)
		if err != nil {
			return nil, fmt.Errorf("packed-refs: %w", err)
		}
		refs = append(refs, Ref{Name: name, ID: id})
	}
	for _, ref := range loose {
		if !ref.ID.IsZero() {
			refs = append(refs, ref)
		}
	}
	slices.SortFunc(refs, func(left, right Ref) int { return strings.Compare(left.Name, right.Name) })
	return refs, nil
}

// listLoose returns the refs below prefix that have files, by name. A broken one has a zero ID.
func (f *filesFormat) listLoose(prefix string) (map[string]Ref, error) {
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	refs, root := map[string]Ref{}, f.getPath(prefix)
	err := filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if isAbsence(err) {
			return nil
		}
		if err != nil {
			return err
		}
		name := prefix + filepath.ToSlash(path[len(root)+1:])
		if entry.IsDir() || !IsValidName(name) {
			return nil
		}
		reads.Go(func() error {
			ref, err := f.read(context.Background(), name)
			mutex.Lock()
			defer mutex.Unlock()
			refs[name] = ref
			return err
		})
		return nil
	})
	return refs, errors.Join(err, reads.Wait())
}
