package gitstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// must returns value, and panics, which fails the test with a stack trace, if err is not nil.
func must[Value any](value Value, err error) Value {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func openTestStore(t testing.TB, directory string) (*Store, *Repository) {
	store := must(Open(Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { mustSucceed(store.Close()) })
	return store, must(store.OpenRepository("game"))
}

func newTestRepository(t testing.TB) *Repository {
	_, repository := openTestStore(t, t.TempDir())
	return repository
}

// gitDirectory is a repository on which tests run the real git program.
type gitDirectory string

func newGitDirectory(t testing.TB) gitDirectory {
	directory := gitDirectory(t.TempDir())
	directory.run(t, "", "init", "--quiet", "--bare")
	return directory
}

func (d gitDirectory) try(input string, arguments ...string) (string, error) {
	// Detached maintenance would write to the repository during its removal.
	command := exec.Command("git", append([]string{"-c", "maintenance.auto=false"}, arguments...)...)
	command.Dir, command.Stdin = string(d), strings.NewReader(input)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("git %v: %w: %s (install it with: apt-get install git)", arguments, err, &stderr)
	}
	return string(output), err
}

func (d gitDirectory) run(t testing.TB, input string, arguments ...string) string {
	t.Helper()
	output, err := d.try(input, arguments...)
	require.NoError(t, err)
	return output
}

// listIDs returns the ID at the start of each line of a command's output.
func (d gitDirectory) listIDs(t testing.TB, arguments ...string) (ids []oid.ID) {
	t.Helper()
	for line := range strings.Lines(d.run(t, "", arguments...)) {
		ids = append(ids, must(oid.Parse(line[:2*oid.Size])))
	}
	return ids
}

// buildPack returns git's thin pack of what wants reach and haves do not.
func (d gitDirectory) buildPack(t testing.TB, wants, haves []oid.ID, options ...string) []byte {
	var revisions strings.Builder
	for _, want := range wants {
		fmt.Fprintln(&revisions, want)
	}
	for _, have := range haves {
		fmt.Fprintf(&revisions, "^%s\n", have)
	}
	return []byte(d.run(t, revisions.String(), append([]string{"pack-objects", "--revs", "--thin", "--stdout", "-q"}, options...)...))
}

// checkWithGit flushes repository and fails unless git finds it valid and every object's links present.
func checkWithGit(t testing.TB, repository *Repository) {
	t.Helper()
	mustSucceed(repository.Flush())
	repository.maintenanceMutex.Lock()
	defer repository.maintenanceMutex.Unlock()
	directory := gitDirectory(repository.GetDirectory())
	directory.run(t, "", "fsck", "--strict", "--full", "--no-dangling")
	allObjects := directory.run(t, "", "cat-file", "--batch-all-objects", "--batch-check=%(objectname)")
	directory.run(t, allObjects, "rev-list", "--objects", "--quiet", "--stdin")
}

// randomNames collide under case folding and normalization, and sort differently as files and as directories.
var randomNames = []string{"a", "A", "a.b", "a-", "a0", "b", "caf\u00e9", "cafe\u0301", "CAF\u00c9", "Maps", "maps", "x y", `a\b`}

func generatePath(random *rand.Rand) string {
	components := make([]string, 1+random.IntN(3))
	for index := range components {
		components[index] = randomNames[random.IntN(len(randomNames))]
	}
	return strings.Join(components, "/")
}

// generateHistory fills a repository with a seeded history that has merges, reverts,
// type changes, several roots and one wide directory. It returns the commits, parents first.
func generateHistory(t testing.TB, seed uint64, commitCount, wideEntryCount int) (gitDirectory, []oid.ID) {
	random := rand.New(rand.NewPCG(seed, 0))
	var script strings.Builder
	writeFile := func(mode, path, content string) {
		fmt.Fprintf(&script, "M %s inline %s\ndata %d\n%s\n", mode, path, len(content), content)
	}
	for number := 1; number <= commitCount; number++ {
		fmt.Fprintf(&script, "commit refs/heads/b%d\nmark :%d\ncommitter Ada <ada@example.com> %d -0130\ndata 5\n%05d\n", number, number, 1e9+number, number)
		if number > 1 && random.IntN(40) > 0 {
			fmt.Fprintf(&script, "from :%d\n", number-1-random.IntN(min(number-1, 4)))
			for random.IntN(4) == 0 {
				fmt.Fprintf(&script, "merge :%d\n", 1+random.IntN(number-1))
			}
		} else {
			for index := range wideEntryCount {
				writeFile("100644", fmt.Sprintf("wide/asset%05d.uasset", index), fmt.Sprint(index))
			}
		}
		for range random.IntN(5) {
			switch path := generatePath(random); random.IntN(10) {
			case 0:
				fmt.Fprintf(&script, "D %s\n", path)
			case 1:
				fmt.Fprintf(&script, "M 160000 %040x %s\n", number, path)
			case 2:
				writeFile("100644", path+"/.gitattributes", fmt.Sprintf("*.%d lockable\n", random.IntN(3)))
			case 3, 4:
				writeFile("100644", fmt.Sprintf("wide/asset%05d.uasset", random.IntN(wideEntryCount+5)), fmt.Sprint(random.IntN(1000)))
			case 5:
				fmt.Fprintf(&script, "D wide/asset%05d.uasset\n", random.IntN(wideEntryCount+5))
			default:
				mode := []string{"100644", "100644", "100755", "120000"}[random.IntN(4)]
				writeFile(mode, path, strings.Repeat("text\n", 300)+fmt.Sprint(random.IntN(8)))
			}
		}
	}
	directory := newGitDirectory(t)
	directory.run(t, script.String(), "fast-import", "--quiet")
	directory.run(t, "", "repack", "-adfq")
	return directory, directory.listIDs(t, "rev-list", "--all", "--topo-order", "--reverse")
}

func receivePack(t testing.TB, repository *Repository, data []byte) {
	t.Helper()
	incoming, err := repository.Receive(t.Context(), bytes.NewReader(data))
	require.NoError(t, err)
	defer incoming.Discard()
	mustSucceed(incoming.Commit())
}

func buildTestPack(entries ...pack.Entry) []byte {
	var builder pack.Builder
	for _, entry := range entries {
		builder.Add(entry)
	}
	return builder.Finish()
}

func computeID(entry pack.Entry) oid.ID { return must(object.ComputeID(entry.Type, entry.Data)) }

func newBlob(content string) pack.Entry {
	return pack.Entry{Type: object.TypeBlob, Data: []byte(content)}
}

func newTree(mode object.Mode, id oid.ID, names ...string) pack.Entry {
	tree := pack.Entry{Type: object.TypeTree}
	for _, name := range names {
		tree.Data = object.AppendTreeEntry(tree.Data, object.TreeEntry{Mode: mode, Name: []byte(name), ID: id})
	}
	return tree
}

func newTestCommit(tree oid.ID, parents ...oid.ID) *object.Commit {
	author := object.Signature{Name: "Ada", Email: "ada@example.com", Time: time.Unix(1e9, 0).UTC()}
	parents = slices.DeleteFunc(slices.Clone(parents), oid.ID.IsZero)
	return &object.Commit{Tree: tree, Parents: parents, Author: author, Committer: author, Message: "Edit\n"}
}

// writeFiles writes a child of parent that sets each path to the content after it.
func writeFiles(incoming *Incoming, parent oid.ID, pathsAndContents ...string) oid.ID {
	var files []File
	for pair := range slices.Chunk(pathsAndContents, 2) {
		files = append(files, File{Path: pair[0], Entry: Entry{object.ModeFile, must(incoming.WriteObject(object.TypeBlob, []byte(pair[1])))}})
	}
	return must(incoming.WriteCommit(newTestCommit(must(incoming.EditTree(must(incoming.GetTree(parent)), files)), parent)))
}

// commitFiles is writeFiles into the repository.
func commitFiles(repository *Repository, parent oid.ID, pathsAndContents ...string) oid.ID {
	incoming := repository.NewIncoming()
	defer incoming.Discard()
	commit := writeFiles(incoming, parent, pathsAndContents...)
	mustSucceed(incoming.Commit())
	return commit
}

// commitWideDirectory returns a root commit with fileCount distinct files in one directory.
func commitWideDirectory(repository *Repository, fileCount int) oid.ID {
	var files []string
	for index := range fileCount {
		files = append(files, fmt.Sprintf("wide/%05d.uasset", index), fmt.Sprint(index))
	}
	return commitFiles(repository, oid.Zero, files...)
}

func listFiles(t testing.TB, reader *Reader, commit oid.ID) (files []File) {
	mustSucceed(reader.DiffCommits(t.Context(), oid.Zero, commit, func(change Change) error {
		files = append(files, File{Path: change.Path, Entry: change.New})
		return nil
	}))
	return files
}

func sortIDs(ids []oid.ID) []oid.ID {
	return slices.SortedFunc(slices.Values(ids), func(left, right oid.ID) int { return bytes.Compare(left[:], right[:]) })
}

func expectEqual[Value comparable](t testing.TB, subject string, actual, expected []Value) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s:\nactual   %v\nexpected %v", subject, actual, expected)
	}
}
