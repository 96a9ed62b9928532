package gitstore

import (
	"bytes"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// padToLargePack adds enough objects for a pack to take the path through the disk.
func padToLargePack(entries ...pack.Entry) []pack.Entry {
	for index := range maxSmallPackObjectCount {
		entries = append(entries, newBlob(fmt.Sprint("padding ", index)))
	}
	return entries
}

func newDelta(base, target pack.Entry) pack.Entry {
	return pack.Entry{BaseID: computeID(base), Data: delta.EncodeSplice(base.Data, target.Data, 1<<30)}
}

// expectRefusal checks the error of Receive, and that nothing is left behind.
func expectRefusal(t *testing.T, repository *Repository, stream io.Reader, expectedErr error, expectedText string) {
	t.Helper()
	_, err := repository.Receive(t.Context(), stream)
	if !errors.Is(err, expectedErr) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("Receive returned %v; expected %v with %q", err, expectedErr, expectedText)
	}
	if leftovers := must(os.ReadDir(repository.getPath(temporaryDirectory))); len(leftovers) > 0 {
		t.Errorf("temporary files remain: %v", leftovers)
	}
}

func TestReceiveRefusesBadObjects(t *testing.T) {
	t.Parallel()
	blob, absent := newBlob("content"), newBlob("absent")
	tree := newTree(object.ModeFile, computeID(blob), "a", "c")
	modules := newBlob("[submodule \"x\"]\n\turl = -oProxyCommand=x\n")
	newCommit := func(tree oid.ID, parents ...oid.ID) pack.Entry {
		return pack.Entry{Type: object.TypeCommit, Data: newTestCommit(tree, parents...).Encode()}
	}
	chain := []pack.Entry{newBlob("0")}
	for depth := range pack.MaxDeltaDepth + 1 {
		chain = append(chain, newDelta(newBlob(fmt.Sprint(depth)), newBlob(fmt.Sprint(depth+1))))
	}
	cases := map[string]struct {
		entries      []pack.Entry
		expectedErr  error
		expectedText string
	}{
		"missing blob":        {[]pack.Entry{newTree(object.ModeFile, computeID(absent), "a")}, ErrMissingObject, computeID(absent).String()},
		"missing parent":      {[]pack.Entry{newCommit(computeID(tree), oid.ID{1})}, ErrMissingObject, oid.ID{1}.String()},
		"missing base":        {[]pack.Entry{newDelta(absent, blob)}, ErrMissingObject, computeID(absent).String()},
		"missing via delta":   {[]pack.Entry{newDelta(tree, newTree(object.ModeFile, computeID(absent), "a", "c"))}, ErrMissingObject, ""},
		"stored wrong type":   {[]pack.Entry{newCommit(computeID(blob))}, ErrInvalid, "is a blob; expected a tree"},
		"received wrong type": {[]pack.Entry{absent, newTree(object.ModeTree, computeID(absent), "a")}, ErrInvalid, "is a blob"},
		"deferred wrong type": {[]pack.Entry{newDelta(blob, absent), newTree(object.ModeTree, computeID(absent), "a")}, ErrInvalid, "is a blob"},
		"parent directory":    {[]pack.Entry{newTree(object.ModeTree, computeID(tree), "..")}, ErrInvalid, `".."`},
		"disorder via delta":  {[]pack.Entry{newDelta(tree, newTree(object.ModeFile, computeID(blob), "a", "c", "b"))}, ErrInvalid, "out of order"},
		"unsafe submodule":    {[]pack.Entry{modules, newTree(object.ModeFile, computeID(modules), ".gitmodules")}, ErrInvalid, "unsafe url"},
		"delta bomb":          {[]pack.Entry{{BaseID: computeID(blob), Data: delta.AppendHeader(nil, len(blob.Data), 1<<40)}}, ErrInvalid, "the limit is"},
		"copy out of range":   {[]pack.Entry{{BaseID: computeID(blob), Data: delta.AppendCopy(delta.AppendHeader(nil, 7, 9), 0, 9)}}, ErrInvalid, "copies 9 bytes"},
		"deep chain":          {chain, ErrInvalid, "delta chain is longer"},
	}
	repository := newTestRepository(t)
	receivePack(t, repository, buildTestPack(blob, tree))
	bufferedBytes := repository.GetBufferedBytes()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			for _, entries := range [][]pack.Entry{test.entries, padToLargePack(test.entries...)} {
				expectRefusal(t, repository, bytes.NewReader(buildTestPack(entries...)), test.expectedErr, test.expectedText)
			}
		})
	}
	if repository.GetBufferedBytes() != bufferedBytes || len(repository.getPacks()) > 0 {
		t.Error("a refused pack changed the repository")
	}
}

func TestReceiveAgreesWithGitOnUnusualEncodings(t *testing.T) {
	t.Parallel()
	const (
		emptyBlock = "\x01\x00\x00\xff\xff\x00\x00\x00\x01" // a final stored block, and the Adler-32 of no bytes
		packHeader = "PACK\x00\x00\x00\x02\x00\x00\x00\x01"
	)
	buildRawPack := func(entry string) []byte {
		checksum := sha1.Sum([]byte(packHeader + entry))
		return append([]byte(packHeader+entry), checksum[:]...)
	}
	padEmptyBlob := func(sizeLength int) []byte {
		return buildRawPack("\xb0" + strings.Repeat("\x80", sizeLength-2) + "\x00\x78\x01" + emptyBlock)
	}
	base := newBlob("base")
	for name, test := range map[string]struct {
		data         []byte
		expectedText string
	}{
		"size of 9 bytes":   {padEmptyBlob(9), ""},
		"size of 10 bytes":  {padEmptyBlob(10), "padded"},
		"preset dictionary": {buildRawPack("\x30\x78\x20\x00\x00\x00\x01" + emptyBlock), "preset dictionary"},
		"delta of 2 bytes":  {buildTestPack(base, newDelta(base, newBlob(""))), "the minimum is 4"},
		"delta of 4 bytes":  {buildTestPack(base, newDelta(base, newBlob("b"))), ""},
	} {
		t.Run(name, func(t *testing.T) {
			repository := newTestRepository(t)
			if test.expectedText == "" {
				receivePack(t, repository, test.data)
				newGitDirectory(t).run(t, string(test.data), "index-pack", "--stdin")
				return
			}
			expectRefusal(t, repository, bytes.NewReader(test.data), ErrInvalid, test.expectedText)
			// index-pack of Git 2.39 accepts any padded size, so the pack is read back too.
			reference := newGitDirectory(t)
			_, indexErr := reference.try(string(test.data), "index-pack", "--stdin")
			_, readErr := reference.try("", "cat-file", "blob", computeID(newBlob("")).String())
			if indexErr == nil && readErr == nil {
				t.Error("git reads the refused pack")
			}
		})
	}
}

func TestAcceptedHistoryIsReceivedAgainUnderStricterRules(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	modules := newBlob("[submodule \"x\"]\n\turl = https://example.com:team/x.git\n")
	data := buildTestPack(modules, newTree(object.ModeFile, computeID(modules), ".gitmodules"))
	expectRefusal(t, repository, bytes.NewReader(data), ErrInvalid, "unsafe url")
	mustSucceed(must(repository.ReceiveAccepted(t.Context(), bytes.NewReader(data))).Commit())
	expectEqual(t, "content", must(repository.ReadBlob(computeID(modules))), modules.Data)
}

func TestReceiveRefusesEveryTruncationAndBitFlip(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	text := newBlob(strings.Repeat("line\n", 60))
	data := buildTestPack(text, newDelta(text, newBlob("line\nend")), newTree(object.ModeFile, computeID(text), "a"))
	for length := 1; length < len(data); length++ {
		expectRefusal(t, repository, bytes.NewReader(data[:length]), ErrInvalid, "")
		flipped := bytes.Clone(data)
		flipped[length] ^= 1 << (length % 8)
		expectRefusal(t, repository, bytes.NewReader(flipped), ErrInvalid, "")
	}
}

func TestReceiveSeparatesStreamAndDiskFaultsFromBadInput(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	noise := make([]byte, 6<<20)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	data := buildTestPack(pack.Entry{Type: object.TypeBlob, Data: noise})
	expectRefusal(t, repository, io.MultiReader(bytes.NewReader(data[:5<<20]), iotest.ErrReader(io.ErrClosedPipe)), io.ErrClosedPipe, "")

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := repository.Receive(ctx, bytes.NewReader(data)); !errors.Is(err, context.Canceled) || errors.Is(err, ErrInvalid) {
		t.Errorf("Receive with a canceled context returned %v", err)
	}
	mustSucceed(os.Remove(repository.getPath(temporaryDirectory)))
	if _, err := repository.Receive(t.Context(), bytes.NewReader(data)); !errors.Is(err, ErrStorage) || errors.Is(err, ErrInvalid) {
		t.Errorf("Receive without a temporary directory returned %v", err)
	}
	mustSucceed(os.Mkdir(repository.getPath(temporaryDirectory), directoryMode))
	receivePack(t, repository, data)
	if !bytes.Equal(must(repository.ReadBlob(computeID(newBlob(string(noise))))), noise) {
		t.Error("the spooled blob differs")
	}
}

func TestReceiveAcceptsNoObjects(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	for _, stream := range []io.Reader{nil, strings.NewReader(""), iotest.OneByteReader(bytes.NewReader(buildTestPack()))} {
		incoming := must(repository.Receive(t.Context(), stream))
		if err := incoming.Commit(); err != nil || repository.GetBufferedBytes() != 0 {
			t.Errorf("Commit returned %v and buffered %d bytes", err, repository.GetBufferedBytes())
		}
	}
}

func TestDeltaOnStoredObjectThatIsAlsoInThePack(t *testing.T) {
	t.Parallel()
	first, second, third, fourth := newBlob("first"), newBlob("second"), newBlob("third"), newBlob("fourth")
	repository := newTestRepository(t)
	receivePack(t, repository, buildTestPack(first, second))
	receivePack(t, repository, buildTestPack(padToLargePack(newDelta(second, third), newDelta(first, second))...))
	cycle := []pack.Entry{newDelta(first, fourth), newDelta(fourth, first)}
	expectRefusal(t, repository, bytes.NewReader(buildTestPack(padToLargePack(cycle...)...)), ErrInvalid, "cyclic")
	receivePack(t, repository, buildTestPack(cycle...))
	for _, blob := range []pack.Entry{first, second, third, fourth} {
		expectEqual(t, "content", must(repository.ReadBlob(computeID(blob))), blob.Data)
	}
	checkWithGit(t, repository)
}

func TestSmallPackOfLargeCommitDeltasStaysSmallInMemory(t *testing.T) {
	t.Parallel()
	repository, tree := newTestRepository(t), newTree(0, oid.Zero)
	base := pack.Entry{Type: object.TypeCommit, Data: append(newTestCommit(computeID(tree)).Encode(), strings.Repeat("x", 1<<20)...)}
	entries := []pack.Entry{tree, base}
	for index := range 10 {
		entries = append(entries, newDelta(base, newBlob(fmt.Sprint(string(base.Data), index))))
	}
	for range 2 { // The second time, the commits are stored already.
		receivePack(t, repository, buildTestPack(entries...))
		if byteCount := repository.GetBufferedBytes(); byteCount > 2<<20 {
			t.Errorf("the buffer holds %d bytes", byteCount)
		}
		checkWithGit(t, repository)
	}
}

// A submit that loses a race is rebuilt in a quarantine that it has already committed.
func TestSecondCommitStoresWhatWasWrittenAfterTheFirst(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	incoming := repository.NewIncoming()
	first := writeFiles(incoming, oid.Zero, "a", "1")
	mustSucceed(incoming.Commit())
	second := writeFiles(incoming, first, "a", "2")
	mustSucceed(incoming.Commit())
	incoming.Discard()
	expectPresence(t, repository, []oid.ID{first, second}, true, true)
	checkWithGit(t, repository)
}

func TestQuarantineIsInvisibleUntilCommit(t *testing.T) {
	t.Parallel()
	store, repository := openTestStore(t, t.TempDir())
	other := must(store.OpenRepository("other"))
	root := commitFiles(repository, oid.Zero, "a", "1")
	incoming := repository.NewIncoming()
	child := writeFiles(incoming, root, "a", "2")
	tree := must(incoming.GetTree(child))
	// These calls fill the shared caches and the commit graph.
	if !must(incoming.IsAncestor(root, child)) || len(must(incoming.FindFiles(child, "a"))) != 1 {
		t.Fatal("the quarantine does not see its own commit")
	}
	expectInvisible := func(reader *Reader) {
		t.Helper()
		_, _, readErr := reader.ReadObject(tree)
		_, findErr := reader.FindFiles(child, "a")
		_, ancestorErr := reader.IsAncestor(child, child)
		_, editErr := reader.repository.NewIncoming().EditTree(tree, nil)
		for index, err := range []error{readErr, findErr, ancestorErr, editErr} {
			if !errors.Is(err, ErrMissingObject) {
				t.Errorf("query %d returned %v", index, err)
			}
		}
	}
	expectInvisible(repository.Reader)
	mustSucceed(incoming.Commit())
	incoming.Discard()
	expectEqual(t, "files", must(repository.FindFiles(child, "a")), must(incoming.FindFiles(child, "a")))
	expectInvisible(other.Reader)
}

func TestTreeBombsEndInErrors(t *testing.T) {
	t.Parallel()
	incoming := newTestRepository(t).NewIncoming()
	write := func(entry pack.Entry) oid.ID { return must(incoming.WriteObject(entry.Type, entry.Data)) }
	tree := write(newTree(object.ModeFile, write(newBlob("")), ".gitattributes"))
	const depth = 40
	for range depth {
		tree = write(newTree(object.ModeTree, tree, "A", "a"))
	}
	commit := must(incoming.WriteCommit(newTestCommit(tree)))
	_, findErr := incoming.FindFiles(commit, filekey.Key(strings.Repeat("a/", depth)+"x"))
	_, attributesErr := incoming.ListAttributeFiles(t.Context(), commit)
	walkErr := incoming.DiffCommits(t.Context(), oid.Zero, commit, func(Change) error { return nil })
	for index, err := range []error{findErr, attributesErr, walkErr} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("query %d returned %v", index, err)
		}
	}
	if data := must(incoming.BuildThinPack(t.Context(), []oid.ID{commit}, 1<<20)); data[11] != depth+3 {
		t.Errorf("the pack has %d objects; expected each of %d once", data[11], depth+3)
	}
}

func TestManyAttributeFilesBelowADeepDirectoryAreRefused(t *testing.T) {
	t.Parallel()
	incoming := newTestRepository(t).NewIncoming()
	write := func(entry pack.Entry) oid.ID { return must(incoming.WriteObject(entry.Type, entry.Data)) }
	tree := write(newTree(object.ModeFile, write(newBlob("")), ".gitattributes"))
	for range 12 {
		tree = write(newTree(object.ModeTree, tree, "a", "b"))
	}
	for range 300 {
		tree = write(newTree(object.ModeTree, tree, "directory"))
	}
	commit := must(incoming.WriteCommit(newTestCommit(tree)))
	if _, err := incoming.ListAttributeFiles(t.Context(), commit); !errors.Is(err, errAttributeListingTooLarge) {
		t.Errorf("ListAttributeFiles returned %v", err)
	}
}

func TestEditTreeReportsPathConflicts(t *testing.T) {
	t.Parallel()
	incoming := newTestRepository(t).NewIncoming()
	commit := writeFiles(incoming, oid.Zero, "a", "1", "a.txt", "2", "b/c", "3")
	tree, entry := must(incoming.GetTree(commit)), must(incoming.FindEntry(commit, "a"))
	for _, path := range []string{"a/x", "b", "b/c/d"} {
		if _, err := incoming.EditTree(tree, []File{{path, entry}}); !errors.Is(err, ErrPathConflict) {
			t.Errorf("EditTree at %q returned %v", path, err)
		}
	}
	for _, path := range []string{"", "x//y", "../x", ".git/config"} {
		if _, err := incoming.EditTree(tree, []File{{path, entry}}); !errors.Is(err, ErrInvalid) {
			t.Errorf("EditTree at %q returned %v", path, err)
		}
	}
	if emptied := must(incoming.EditTree(tree, []File{{Path: "a"}, {Path: "a.txt"}, {Path: "b/c"}, {Path: "absent/x"}})); emptied != object.EmptyTreeID {
		t.Errorf("deleting every file gives tree %s", emptied)
	}
}

func TestThinPackOfOneEditIsSmallAndHonorsItsLimit(t *testing.T) {
	t.Parallel()
	repository := newTestRepository(t)
	root := commitWideDirectory(repository, 5000)
	edit := commitFiles(repository, root, "wide/02500.uasset", "edited")
	data := must(repository.BuildThinPack(t.Context(), []oid.ID{edit}, 500))
	for commit, limit := range map[oid.ID]int{edit: len(data) - 1, root: 50_000} {
		if _, err := repository.BuildThinPack(t.Context(), []oid.ID{commit}, limit); !errors.Is(err, ErrPackTooLarge) {
			t.Errorf("BuildThinPack with a limit of %d returned %v", limit, err)
		}
	}
}

func TestTagsArePeeledAndPacked(t *testing.T) {
	t.Parallel()
	incoming, replica := newTestRepository(t).NewIncoming(), newTestRepository(t)
	tree := must(incoming.GetTree(writeFiles(incoming, oid.Zero, "docs/a", "1")))
	inner := must(incoming.WriteObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype tree\ntag inner\n\n", tree)))
	outer := must(incoming.WriteObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype tag\ntag outer\n\n", inner)))
	receivePack(t, replica, must(incoming.BuildThinPack(t.Context(), []oid.ID{outer}, 1<<20)))
	if target, targetType, err := replica.PeelTag(outer); target != tree || targetType != object.TypeTree {
		t.Errorf("PeelTag = %s, %s, %v", target, targetType, err)
	}
}

func TestClassifyBlob(t *testing.T) {
	t.Parallel()
	pointer := lfspointer.Pointer{OID: strings.Repeat("ab", 32), Size: 12}
	text := string(pointer.Encode())
	cases := map[string]BlobClass{
		"":                                 {Kind: BlobText, IsLFSOutput: true},
		text:                               {Kind: BlobLFSPointer, Pointer: pointer, IsLFSOutput: true},
		text + "\n":                        {Kind: BlobLFSPointer, Pointer: pointer},
		text + strings.Repeat("\n", 9000):  {Kind: BlobText},
		strings.Repeat("x", 7999) + "\x00": {Kind: BlobBinary},
		strings.Repeat("x", 8000) + "\x00": {Kind: BlobText},
		"<<<<<<< HEAD\n" + text + "=======\n" + text + ">>>>>>> other\n": {Kind: BlobLFSConflict},
	}
	repository := newTestRepository(t)
	for content, expected := range cases {
		receivePack(t, repository, buildTestPack(newBlob(content)))
		mustSucceed(repository.Flush())
		if actual := must(repository.ClassifyBlob(computeID(newBlob(content)))); actual != expected {
			t.Errorf("ClassifyBlob(%.60q) = %v; expected %v", content, actual, expected)
		}
	}
}

// FuzzReceive appends a valid checksum to its input, so that mutations reach the deltas and the objects.
func FuzzReceive(f *testing.F) {
	blob := newBlob("content")
	tree := newTree(object.ModeFile, computeID(blob), "a", "c")
	commit := pack.Entry{Type: object.TypeCommit, Data: newTestCommit(computeID(tree)).Encode()}
	source, commits := generateHistory(f, 1, 4, 3)
	for _, seed := range [][]byte{
		buildTestPack(commit),
		buildTestPack(newDelta(blob, newBlob("contents")), newDelta(tree, newTree(object.ModeFile, computeID(blob), "a", "b", "c"))),
		source.buildPack(f, commits, nil, "--delta-base-offset"),
	} {
		f.Add(seed[:len(seed)-sha1.Size])
	}
	repository := newTestRepository(f)
	receivePack(f, repository, buildTestPack(blob, tree))
	f.Fuzz(func(t *testing.T, body []byte) {
		checksum := sha1.Sum(body)
		incoming, err := repository.Receive(t.Context(), bytes.NewReader(slices.Concat(body, checksum[:])))
		if errors.Is(err, ErrInvalid) || errors.Is(err, ErrMissingObject) {
			return
		}
		mustSucceed(err)
		defer incoming.Discard()
		for id := range incoming.buffer.objects {
			objectType, content, err := incoming.ReadObject(id)
			if err != nil || must(object.ComputeID(objectType, content)) != id {
				t.Fatalf("object %s does not read back: %v", id, err)
			}
			mustSucceed(object.Validate(objectType, delta.NewRope(content), delta.Rope{}, func(link object.Link) {
				must(incoming.getTypedLocation(link.ID, link.Type))
			}))
		}
	})
}
