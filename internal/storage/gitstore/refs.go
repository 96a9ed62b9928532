package gitstore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// packedRefsHeader tells git that the lines are sorted, and that every annotated tag is followed by its target.
const packedRefsHeader = "# pack-refs with: peeled fully-peeled sorted \n"

// Ref is a full ref name and its target.
type Ref struct {
	Name string
	ID   oid.ID
}

// WriteRefs atomically replaces the mirror of the refs, which git needs for
// "deepen-not", "deepen-relative" and "include-tag". Refs whose object is not
// stored are left out, and the others' objects are flushed first.
func (r *Repository) WriteRefs(refs []Ref) error {
	r.refsMutex.Lock()
	defer r.refsMutex.Unlock()
	return r.writeRefsLocked(refs)
}

func (r *Repository) writeRefsLocked(refs []Ref) error {
	refs = slices.SortedFunc(slices.Values(refs), func(left, right Ref) int { return strings.Compare(left.Name, right.Name) })
	content := []byte(packedRefsHeader)
	for _, ref := range refs {
		if !strings.HasPrefix(ref.Name, "refs/") || strings.ContainsFunc(ref.Name, func(character rune) bool { return character <= ' ' }) {
			return newInvalidError("ref name %.200q is not below refs/ or contains a control character or a space", ref.Name)
		}
		target, _, err := r.PeelTag(ref.ID)
		if errors.Is(err, ErrMissingObject) {
			continue
		} else if err != nil {
			return err
		}
		if content = fmt.Appendf(content, "%s %s\n", ref.ID, ref.Name); target != ref.ID {
			content = fmt.Appendf(content, "^%s\n", target)
		}
	}
	if err := r.Flush(); err != nil {
		return err
	}
	return wrapStorageError(replaceFile(r.directory, packedRefsFile, content))
}

// ReadRefs returns the mirror of the refs, in name order.
func (r *Repository) ReadRefs() ([]Ref, error) {
	content, err := os.ReadFile(r.getPath(packedRefsFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, wrapStorageError(err)
	}
	var refs []Ref
	for line := range strings.Lines(string(content)) {
		if line[0] == '#' || line[0] == '^' {
			continue
		}
		idText, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		id, err := oid.Parse(idText)
		if err != nil {
			return nil, wrapStorageError(fmt.Errorf("%s: %w", r.getPath(packedRefsFile), err))
		}
		refs = append(refs, Ref{Name: name, ID: id})
	}
	return refs, nil
}

// dropDanglingRefs removes from the mirror the refs whose objects are gone, on
// which git would fail. A mirror that cannot be read is emptied.
func (r *Repository) dropDanglingRefs() error {
	r.refsMutex.Lock()
	defer r.refsMutex.Unlock()
	refs, err := r.ReadRefs()
	if err == nil && !slices.ContainsFunc(refs, func(ref Ref) bool { return !r.HasObject(ref.ID) }) {
		return nil
	}
	return r.writeRefsLocked(refs)
}
