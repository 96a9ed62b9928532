// Package refdb reads the refs of a worktree, and changes them through "git update-ref".
//
// It reads the files format itself, and the reftable format through Git. Every call sees the refs as they are then.
package refdb

import (
	"context"
	"fmt"
	"strings"

	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// BranchPrefix precedes the name of a local branch in its ref.
const BranchPrefix = "refs/heads/"

// Ref is a full ref name and the object that it resolves to. An annotated tag is not peeled.
type Ref struct {
	Name string
	ID   oid.ID
	// Target is the ref at the end of a chain of symbolic refs, or "" if Name is not symbolic.
	Target string
}

// Head is the state of HEAD.
type Head struct {
	// Branch is "" if HEAD is detached.
	Branch string
	// Commit is zero before the branch's first commit.
	Commit oid.ID
}

// format is a way to store refs.
type format interface {
	// read returns a Ref with a zero ID for an absent ref.
	read(ctx context.Context, name string) (Ref, error)
	list(ctx context.Context, prefix string) ([]Ref, error)
	readLog(ctx context.Context, name string) ([]LogEntry, error)
}

// Store has the refs that one worktree sees. It is safe for concurrent use.
type Store struct{ format format }

// New returns the refs of the worktree with gitDirectory. git runs in that worktree, and is used only if isReftable.
func New(git gitcli.Runner, gitDirectory, commonDirectory string, isReftable bool) *Store {
	files := &filesFormat{gitDirectory: gitDirectory, commonDirectory: commonDirectory}
	if isReftable {
		return &Store{reftableFormat{git: git, files: files}}
	}
	return &Store{files}
}

// ReadHead returns the current branch and commit.
func (s *Store) ReadHead(ctx context.Context) (Head, error) {
	head, err := s.format.read(ctx, "HEAD")
	if branch, isBranch := strings.CutPrefix(head.Target, BranchPrefix); isBranch {
		return Head{Branch: branch, Commit: head.ID}, err
	}
	return Head{Commit: head.ID}, err
}

// Read returns the object of a full ref name, or of a name such as MERGE_HEAD. It returns zero if the ref is absent or its name invalid.
func (s *Store) Read(ctx context.Context, name string) (oid.ID, error) {
	if !IsValidName(name) {
		return oid.Zero, nil
	}
	ref, err := s.format.read(ctx, name)
	return ref.ID, err
}

// List returns the refs below prefix, which starts with "refs/" and ends with "/", in order of their names.
// Like Git, it omits a ref that is broken or points to an absent ref.
func (s *Store) List(ctx context.Context, prefix string) ([]Ref, error) {
	if !IsValidName(prefix + "x") {
		return nil, nil
	}
	return s.format.list(ctx, prefix)
}

// ListIDs returns the objects of the refs that List returns.
func (s *Store) ListIDs(ctx context.Context, prefix string) ([]oid.ID, error) {
	refs, err := s.List(ctx, prefix)
	return sliceutil.MapSlice(refs, func(ref Ref) oid.ID { return ref.ID }), err
}

// IsValidName applies those rules of git-check-ref-format(1) that keep name from naming another file or a revision.
func IsValidName(name string) bool {
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component[0] == '.' || strings.HasSuffix(component, ".lock") {
			return false
		}
	}
	return !strings.Contains(name, "..") && !strings.Contains(name, "@{") &&
		!strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || strings.ContainsRune("\x7f~^:?*[\\", r) })
}

// Update sets the ref Name to New, or deletes it if New is zero.
type Update struct {
	Name string
	New  oid.ID
	// Old, if set, is the value that the ref must have. A zero value requires that the ref is absent.
	Old *oid.ID
}

// Apply makes all of updates or none, in one Git process, which also writes the reflogs and runs the user's hook.
func Apply(ctx context.Context, git gitcli.Runner, reflogMessage string, updates ...Update) error {
	if len(updates) == 0 {
		return nil
	}
	var input strings.Builder
	for _, update := range updates {
		expected := ""
		if update.Old != nil {
			expected = update.Old.String()
		}
		fmt.Fprintf(&input, "update %s\x00%s\x00%s\x00", update.Name, update.New, expected)
	}
	arguments := []string{"update-ref", "-z", "--stdin"}
	if reflogMessage != "" {
		arguments = append(arguments, "-m", reflogMessage)
	}
	return git.WithInput(input.String()).Run(ctx, arguments...)
}
