package objectdb_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/gittest"
)

// commitVersions commits similar versions of a few files, which Git packs as deltas.
func commitVersions(repository gittest.Repository, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	lines := make([]string, 300)
	for range 8 {
		for range 100 {
			lines[random.IntN(len(lines))] = fmt.Sprint(random.Uint64())
			if random.IntN(30) == 0 {
				repository.WriteFile(fmt.Sprintf("directory%d/file%d", random.IntN(2), random.IntN(2)), strings.Join(lines, "\n"))
			}
		}
		repository.WriteFile("empty", "")
		repository.CommitAll()
	}
}

func requireObjectsOfGit(t *testing.T, repository gittest.Repository, db *objectdb.DB) {
	t.Helper()
	types := map[string]object.Type{"commit": object.TypeCommit, "tree": object.TypeTree, "blob": object.TypeBlob, "tag": object.TypeTag}
	output := repository.Run("cat-file", "--batch", "--batch-all-objects") + "\n"
	require.NotEqual(t, "\n", output)
	for output != "" {
		header, rest, _ := strings.Cut(output, "\n")
		var idText, typeName string
		var size int
		_, err := fmt.Sscan(header, &idText, &typeName, &size)
		require.NoError(t, err)
		id, expected := repository.ParseID(idText), rest[:size]
		output = rest[size+1:]
		content, err := db.Read(id, types[typeName])
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
		require.Equal(t, types[typeName], db.GetType(id))
		require.True(t, db.Has(id))
		for _, length := range []int{0, 7, size, size + 1} {
			if typeName == "blob" {
				prefix, actualSize, err := db.ReadBlobPrefix(id, int64(length))
				require.NoError(t, err)
				require.Equal(t, []any{expected[:min(length, size)], int64(size)}, []any{string(prefix), actualSize})
			}
		}
	}
}

func TestReadsEveryObjectAsGitDoes(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t)
	db := objectdb.Open(repository.GetPath(".git/objects"), nil)
	for seed, maintenance := range [][]string{
		{"tag", "--message=Release", "v1"}, {"repack", "-d"}, {"-c", "repack.useDeltaBaseOffset=false", "repack", "-adf"}, {"gc", "--aggressive"},
	} {
		commitVersions(repository, uint64(seed))
		repository.Run(maintenance...)
		requireObjectsOfGit(t, repository, db)
	}
	peeled, err := db.Peel(repository.ReadID("rev-parse", "v1"))
	require.NoError(t, err)
	require.Equal(t, repository.ReadID("rev-parse", "v1^{commit}"), peeled)

	borrower := repository.At(t.TempDir())
	borrower.Run("clone", "--shared", repository.GetPath(""), ".")
	commitVersions(borrower, 9)
	nested := gittest.Init(t)
	nested.WriteFile(".git/objects/info/alternates", "# a comment\n../../../"+borrower.GetPath(".git/objects")[len(nested.GetPath(".."))+1:]+"\n")
	requireObjectsOfGit(t, nested, objectdb.Open(nested.GetPath(".git/objects"), nil))
}

func TestConcurrentRepackHidesNoObject(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t)
	var head atomic.Pointer[oid.ID]
	head.Store(new(repository.CommitAll()))
	var readers sync.WaitGroup
	var isDone atomic.Bool
	db := objectdb.Open(repository.GetPath(".git/objects"), nil)
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() {
				_, err := db.Read(*head.Load(), object.TypeCommit)
				if !assert.NoError(t, err) || !assert.True(t, db.Has(*head.Load())) {
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer isDone.Store(true)
	for range 10 {
		head.Store(new(repository.CommitAll()))
		repository.Run("repack", "-d")
	}
}

func TestGitAcceptsWrittenObjects(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t, "--shared=group")
	db := objectdb.Open(repository.GetPath(".git/objects"), nil)
	for _, count := range []int{1, 3, 3, 500} {
		contents := [][]byte{{}}
		for index := range count {
			contents = append(contents, []byte(strings.Repeat(fmt.Sprint(index), index)))
		}
		ids, err := db.Write(object.TypeBlob, contents...)
		require.NoError(t, err)
		require.Equal(t, string(contents[count]), repository.Run("cat-file", "blob", ids[count].String()))
		require.Empty(t, db.ListMissing(ids))
	}
	repository.Run("fsck", "--strict")
	require.Contains(t, repository.Run("count-objects", "-v"), "packs: 1\n")
	require.Contains(t, repository.Run("count-objects", "-v"), "\ngarbage: 0\n")
	requireObjectsOfGit(t, repository, db)
	info, err := os.Stat(repository.GetPath(".git/objects/" + object.EmptyBlobID.String()[:2]))
	require.NoError(t, err)
	require.Equal(t, fs.ModeSetgid|0o070, info.Mode()&(fs.ModeSetgid|0o070))
}

func TestCorruptLooseObjectIsAnErrorUntilItIsWrittenAgain(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t)
	db := objectdb.Open(repository.GetPath(".git/objects"), nil)
	content := []byte("the only copy of an edit")
	id, err := db.WriteOne(object.TypeBlob, content)
	require.NoError(t, err)
	path := ".git/objects/" + id.String()[:2] + "/" + id.String()[2:]
	intact, err := os.ReadFile(repository.GetPath(path))
	require.NoError(t, err)
	for _, damaged := range []string{"", string(intact[:len(intact)-2]), string(intact[:len(intact)-1]) + string(^intact[len(intact)-1])} {
		require.NoError(t, os.Remove(repository.GetPath(path)))
		repository.WriteFile(path, damaged)
		_, err = db.ReadBlob(id)
		require.ErrorContains(t, err, "decode")
		_, err = db.WriteOne(object.TypeBlob, content)
		require.NoError(t, err)
		require.Equal(t, string(content), repository.Run("cat-file", "blob", id.String()))
	}
	_, err = db.ReadTree(id)
	require.ErrorContains(t, err, "the object is a blob")
	_, err = db.ReadBlob(oid.ID{1})
	require.Equal(t, &objectdb.MissingError{Type: object.TypeBlob, ID: oid.ID{1}}, err)
}

func TestPartialCloneFetchesAbsentBlobsInOneBatch(t *testing.T) {
	t.Parallel()
	origin := gittest.Init(t)
	commitVersions(origin, 1)
	origin.Run("config", "uploadpack.allowFilter", "true")
	clone := origin.At(t.TempDir())
	clone.Run("clone", "--filter=blob:none", "--no-checkout", "file://"+origin.GetPath(""), ".")
	var batchSizes []int
	db := objectdb.Open(clone.GetPath(".git/objects"), func(_ object.Type, ids []oid.ID) error {
		batchSizes = append(batchSizes, len(ids))
		for _, id := range ids {
			clone.Run("-c", "fetch.negotiationAlgorithm=noop", "fetch", "origin", id.String())
		}
		return nil
	})
	blobs := origin.ListIDs("ls-tree", "-r", "--format=%(objectname)", "HEAD")
	require.Equal(t, blobs, db.ListMissing(blobs))
	_, err := db.ReadBlob(blobs[0])
	require.NoError(t, err)
	require.NoError(t, db.Prefetch(append(blobs, blobs...)))
	require.NoError(t, db.Prefetch(blobs))
	require.Equal(t, []int{1, len(blobs) - 1}, batchSizes)
}
