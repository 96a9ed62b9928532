package gitstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// fixture is one random history, both in a repository of git's and in a Repository.
type fixture struct {
	source     gitDirectory
	commits    []oid.ID
	repository *Repository
	random     *rand.Rand
}

func runWithHistories(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := &fixture{repository: newTestRepository(t), random: rand.New(rand.NewPCG(seed, 1))}
			if seed == 0 {
				f.repository.caches.trees.entries.SetMaximum(50_000) // Bases are evicted before their patches.
			}
			f.source, f.commits = generateHistory(t, seed, 90, 300)
			// The last packs stay in the buffer, as deltas on packed objects.
			for start := 0; start < len(f.commits); start += 10 {
				options := [][]string{nil, {"--delta-base-offset"}}[f.random.IntN(2)]
				receivePack(t, f.repository, f.source.buildPack(t, f.commits[start:start+10], f.commits[:start], options...))
				if start%30 == 10 && start < 60 {
					mustSucceed(f.repository.Flush())
				}
			}
			f.repository.caches.trees.entries.InvalidateAll()
			test(t, f)
		})
	}
}

func (f *fixture) pickCommit() oid.ID { return f.commits[f.random.IntN(len(f.commits))] }

func parseEntry(modeText, idText string) Entry {
	return Entry{Mode: object.Mode(must(strconv.ParseUint(modeText, 8, 32))), ID: must(oid.Parse(idText))}
}

func (f *fixture) listFilesWithGit(t *testing.T, commit oid.ID) (files []File) {
	for line := range strings.SplitSeq(f.source.run(t, "", "ls-tree", "-rz", commit.String()), "\x00") {
		if header, filePath, isEntry := strings.Cut(line, "\t"); isEntry {
			fields := strings.Fields(header)
			files = append(files, File{Path: filePath, Entry: parseEntry(fields[0], fields[2])})
		}
	}
	return files
}

func filterFiles(files []File, isKept func(File) bool) []File {
	return slices.DeleteFunc(slices.Clone(files), func(file File) bool { return !isKept(file) })
}

func expectSameObjects(t *testing.T, source gitDirectory, reader *Reader) {
	t.Helper()
	for output := source.run(t, "", "cat-file", "--batch-all-objects", "--batch"); output != ""; {
		header, rest, _ := strings.Cut(output, "\n")
		fields := strings.Fields(header)
		id, size := must(oid.Parse(fields[0])), must(strconv.Atoi(fields[2]))
		objectType, content, err := reader.ReadObject(id)
		if err != nil || objectType.String() != fields[1] || string(content) != rest[:size] ||
			must(reader.GetType(id)) != objectType || must(reader.GetSize(id)) != int64(size) {
			t.Fatalf("object %q reads as a %s of %d bytes, error %v", header, objectType, len(content), err)
		}
		output = rest[size+1:]
	}
}

func TestObjectsMatchGitBeforeAndAfterRestart(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		expectSameObjects(t, f.source, f.repository.Reader)
		checkWithGit(t, f.repository)
		mustSucceed(f.repository.store.Close())
		_, reopened := openTestStore(t, f.repository.store.directory)
		expectSameObjects(t, f.source, reopened.Reader)
	})
}

func TestLargeThinPackMatchesGit(t *testing.T) {
	t.Parallel()
	source, commits := generateHistory(t, 7, 1800, 200)
	for _, options := range [][]string{nil, {"--delta-base-offset"}} {
		repository := newTestRepository(t)
		receivePack(t, repository, source.buildPack(t, commits[:50], nil))
		receivePack(t, repository, source.buildPack(t, commits, commits[:50], options...))
		if repository.GetBufferedBytes() != 0 {
			t.Fatal("the large pack was buffered, or did not flush the objects that it references")
		}
		expectSameObjects(t, source, repository.Reader)
		checkWithGit(t, repository)
	}
}

func TestLookupsMatchGit(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		for _, commit := range f.commits {
			all := f.listFilesWithGit(t, commit)
			expectEqual(t, "all files", listFiles(t, f.repository.Reader, commit), all)
			expectEqual(t, "ListAttributeFiles", must(f.repository.ListAttributeFiles(t.Context(), commit)),
				filterFiles(all, func(file File) bool { return path.Base(file.Path) == ".gitattributes" }))
			for attempt := range 20 {
				filePath := generatePath(f.random)
				switch attempt % 3 {
				case 0:
					filePath = all[f.random.IntN(len(all))].Path
				case 1:
					filePath = fmt.Sprintf("WIDE/Asset%05d.uasset", f.random.IntN(305))
				}
				key := filekey.FromPath(filePath)
				expectEqual(t, "FindFiles "+filePath, must(f.repository.FindFiles(commit, key)),
					filterFiles(all, func(file File) bool { return filekey.FromPath(file.Path) == key }))
				for _, file := range filterFiles(all, func(file File) bool { return file.Path == filePath }) {
					expectEqual(t, "FindEntry", []Entry{must(f.repository.FindEntry(commit, filePath))}, []Entry{file.Entry})
				}
			}
		}
	})
}

func TestDiffAndEditMatchGit(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		for range 60 {
			oldCommit, newCommit := f.pickCommit(), f.pickCommit()
			var actual, expected []Change
			output := strings.Split(f.source.run(t, "", "diff-tree", "-r", "-z", "--no-renames", oldCommit.String(), newCommit.String()), "\x00")
			for pair := range slices.Chunk(output[:len(output)-1], 2) {
				fields := strings.Fields(pair[0][1:])
				expected = append(expected, Change{Path: pair[1], Old: parseEntry(fields[0], fields[2]), New: parseEntry(fields[1], fields[3])})
			}
			var edits []File
			mustSucceed(f.repository.DiffCommits(t.Context(), oldCommit, newCommit, func(change Change) error {
				actual, edits = append(actual, change), append(edits, File{Path: change.Path, Entry: change.New})
				return nil
			}))
			expectEqual(t, "DiffCommits", actual, expected)

			slices.Reverse(edits)
			edited := must(f.repository.NewIncoming().EditTree(must(f.repository.GetTree(oldCommit)), edits))
			expectEqual(t, "EditTree", []oid.ID{edited}, []oid.ID{must(f.repository.GetTree(newCommit))})
		}
	})
}

func TestAncestryMatchesGit(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		for range 40 {
			left, right := f.pickCommit(), f.pickCommit()
			ancestors := f.source.listIDs(t, "rev-list", right.String())
			for _, commit := range f.commits {
				if actual := must(f.repository.IsAncestor(commit, right)); actual != slices.Contains(ancestors, commit) {
					t.Fatalf("IsAncestor(%s, %s) = %v", commit, right, actual)
				}
			}
			var expected []oid.ID
			output, _ := f.source.try("", "merge-base", "--all", left.String(), right.String()) // It fails if there is none.
			for base := range strings.FieldsSeq(output) {
				expected = append(expected, must(oid.Parse(base)))
			}
			expectEqual(t, "FindMergeBases", sortIDs(must(f.repository.FindMergeBases(left, right))), sortIDs(expected))
			listed := must(f.repository.ListCommits(t.Context(), []oid.ID{left}, func(commit oid.ID) (bool, error) {
				return slices.Contains(ancestors, commit), nil
			}))
			expectEqual(t, "ListCommits", sortIDs(listed), sortIDs(f.source.listIDs(t, "rev-list", left.String(), "^"+right.String())))
		}
	})
}

func TestThinPacksReplicateHistoryToRepositoryAndToGit(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		replica, clone := newTestRepository(t), newGitDirectory(t)
		for commits := range slices.Chunk(slices.Clone(f.commits), 6) {
			slices.Reverse(commits) // The order is irrelevant.
			introduced := make(idSet)
			mustSucceed(f.repository.ListIntroduced(t.Context(), commits, func(file File) error {
				if !introduced.add(file.ID) {
					t.Errorf("blob %s is listed twice", file.ID)
				}
				return nil
			}))
			for _, commit := range commits {
				for _, file := range listFiles(t, f.repository.Reader, commit) {
					if file.Mode.IsBlob() && !replica.HasObject(file.ID) && !introduced.has(file.ID) {
						t.Fatalf("ListIntroduced omits the new blob at %q", file.Path)
					}
				}
			}
			data := must(f.repository.BuildThinPack(t.Context(), commits, 1<<20))
			receivePack(t, replica, data)
			clone.run(t, string(data), "index-pack", "--stdin", "--fix-thin", "--strict")
		}
		expectSameObjects(t, f.source, replica.Reader)
		expectSameObjects(t, clone, replica.Reader)
		checkWithGit(t, replica)
	})
}

func TestWritePackReplicatesHistory(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		replica := newTestRepository(t)
		for _, haves := range [][]oid.ID{{{1}}, f.commits[:45]} {
			var data bytes.Buffer
			mustSucceed(f.repository.WritePack(t.Context(), f.commits[:45+len(haves)], haves, &data))
			receivePack(t, replica, data.Bytes())
		}
		expectSameObjects(t, f.source, replica.Reader)
	})
}
