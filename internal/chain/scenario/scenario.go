// Package scenario runs scripts that describe the chain rule. The same scripts
// run against the pure rules and against a cluster through Git and Git LFS.
//
// All users of a script share one local repository. Each line is a command,
// optionally followed by "=> CAUSE WORD...": the command must be refused for
// that cause, in a message that has each word. A word "@REV" stands for the id
// of REV. Any other command must succeed. REV is a local branch, optionally
// followed by "~N".
//
// Local commands:
//
//	branch NAME REV                   create or reset a branch
//	commit BRANCH [--carry=REV] CHANGE...
//	merge  BRANCH REV... CHANGE...    CHANGE overrides the result of the merge
//	squash BRANCH REV
//	subtree BRANCH DIRECTORY REV      add or update REV as a subtree
//	pick   BRANCH REV...              cherry-pick each revision
//
// A CHANGE is PATH=CONTENT. The content "-" deletes, "" is empty, and
// "conflict" is an unresolved conflict between LFS pointers. "redirector:NAME" is an
// Unreal package that redirects to NAME.umap. Paths that end in
// ".txt", ".import" or ".gitattributes" are stored as they are, as text unless the content
// starts with "binary". All other files are stored in LFS. PATH*=CONTENT makes
// the file executable, and PATH@=TARGET makes it a symbolic link.
//
// Requests:
//
//	push    USER [--OPTION]... REF...  REF is a branch, or ":BRANCH" to delete it
//	lock    USER BRANCH PATH [BASE]
//	unlock  USER BRANCH PATH
//	retract USER BRANCH PATH [REV]
//	import                             all local branches; may report "=> forked"
//
// Assertions:
//
//	chain BRANCH PATH CONTENT...      the links after link 0; "(v1)" is void
//	scope BRANCH NAME
//
// Abbreviations, which expand to the commands above:
//
//	start [CHANGE...]                 admin pushes main with f=v0
//	fork NAME...                      push new branches at main
//	release NAME [REV]                push a branch that creates the scope NAME
//	edit USER BRANCH PATH CONTENT...  lock, push one commit per content, unlock
//	lockable BRANCH PATH              carol locks and unlocks
package scenario

import (
	"embed"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
)

//go:embed scripts/*.txtar
var scriptFiles embed.FS

// Script is one named scenario.
type Script struct {
	Name string
	Text string
}

// ListScripts returns all scenarios.
func ListScripts(t testing.TB) []Script {
	fileNames, err := fs.Glob(scriptFiles, "scripts/*.txtar")
	if err != nil {
		t.Fatal(err)
	}
	var scripts []Script
	for _, fileName := range fileNames {
		content, err := scriptFiles.ReadFile(fileName)
		if err != nil {
			t.Fatal(err)
		}
		topic := strings.TrimSuffix(path.Base(fileName), ".txtar")
		for _, file := range txtar.Parse(content).Files {
			scripts = append(scripts, Script{topic + "/" + file.Name, string(file.Data)})
		}
	}
	return scripts
}

// Special contents of a Change.
const (
	Absent   = "-"
	Conflict = "conflict"
)

// Change sets the content of a file.
type Change struct {
	Path, Content           string
	IsExecutable, IsSymlink bool
}

// IsInLFS reports whether the file is stored as an LFS pointer.
func (c Change) IsInLFS() bool {
	return !c.IsSymlink && c.Content != "" && !slices.Contains([]string{".txt", ".import", ".gitattributes"}, path.Ext(c.Path))
}

// GetRedirectorTarget returns the package that the content "redirector:NAME" names, or "" for other content.
// It is the package of the file NAME.umap. A suffix that starts with "#" distinguishes versions.
func (c Change) GetRedirectorTarget() string {
	name, isRedirector := strings.CutPrefix(c.Content, "redirector:")
	if !isRedirector {
		return ""
	}
	name, _, _ = strings.Cut(name, "#")
	return "/Game/" + name
}

// IsBinary reports whether the content is to be stored with a NUL byte.
func (c Change) IsBinary() bool { return strings.HasPrefix(c.Content, "binary") }

// Outcome is the answer to a request. The zero Outcome is success.
type Outcome struct {
	// Cause is a chain.Cause, "mergeable" for a lock, or "forked" for an import.
	Cause   string
	Message string
}

// Link is one link after link 0.
type Link struct {
	Content string
	IsVoid  bool
}

// Driver is a local repository and the server that it pushes to. Its methods
// fail the test on any error other than a refusal.
type Driver interface {
	// ResolveRevision returns the full id of a local revision.
	ResolveRevision(revision string) string
	ResetBranch(branch, revision string)
	// Commit adds a commit, with a Causal-Carry trailer unless carriedID is "".
	Commit(branch string, changes []Change, carriedID string)
	Merge(branch string, revisions []string, changes []Change)
	Squash(branch, revision string)
	MergeSubtree(branch, directory, revision string)
	CherryPick(branch, revision string)

	// Push force-pushes refs atomically with push options.
	Push(user string, refs, options []string) Outcome
	// Lock requests a lock, with a base revision unless baseID is "".
	Lock(user, branch, path, baseID string) Outcome
	Unlock(user, branch, path string)
	// Retract voids the links from revisionID on, or the head if it is "".
	Retract(user, branch, path, revisionID string) Outcome
	// Import imports all local branches.
	Import() Outcome

	ListLinks(branch, path string) []Link
	GetScope(branch string) string
}
