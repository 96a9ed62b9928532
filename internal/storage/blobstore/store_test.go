package blobstore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
)

// multipartSize needs three S3 parts and five fsyncs of a directory store.
const multipartSize = 33<<20 + 17

func generateObject(size int) (blobstore.Object, []byte) {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return blobstore.Object{ID: sha256.Sum256(content), Size: int64(size)}, content
}

func putRandomObject(t *testing.T, store blobstore.Store, namespace string, size int) (blobstore.Object, []byte) {
	t.Helper()
	object, content := generateObject(size)
	require.NoError(t, blobstore.PutObject(t.Context(), store, namespace, object, bytes.NewReader(content)))
	return object, content
}

func requireContent(t *testing.T, store blobstore.Store, namespace string, object blobstore.Object) {
	t.Helper()
	content, size, err := store.Open(t.Context(), namespace, object.ID)
	require.NoError(t, err)
	defer content.Close()
	if size != object.Size {
		t.Fatalf("size is %d, expected %d", size, object.Size)
	}
	require.NoError(t, blobstore.VerifyContent(object, content))
}

func listObjects(t *testing.T, store blobstore.Store, namespace string) (objects []blobstore.Object) {
	t.Helper()
	for info, err := range store.List(t.Context(), namespace) {
		require.NoError(t, err)
		objects = append(objects, info.Object)
	}
	return objects
}

// runStoreTests checks the contract of Store. Each check uses its own namespace.
func runStoreTests(t *testing.T, store blobstore.Store) {
	for name, check := range map[string]func(*testing.T, blobstore.Store){
		"objects of every size are read back":      checkRoundTrip,
		"a group stores each of its objects":       checkGroup,
		"seeks read ranges":                        checkRanges,
		"invalid content never becomes visible":    checkInvalidContent,
		"a spool is readable before it is stored":  checkSpoolReaders,
		"listing is ordered and per namespace":     checkListing,
		"move and delete":                          checkMoveAndDelete,
		"a namespace cannot leave the store's key": checkNamespaceValidation,
	} {
		t.Run(name, func(t *testing.T) { check(t, store) })
	}
}

func checkRoundTrip(t *testing.T, store blobstore.Store) {
	for _, size := range []int{0, 1, 4096, 16 << 20, multipartSize} {
		object, _ := putRandomObject(t, store, "sizes", size)
		requireContent(t, store, "sizes", object)
		info, err := store.Stat(t.Context(), "sizes", object.ID)
		require.NoError(t, err)
		if info.Object != object || info.ModifiedAt.IsZero() {
			t.Fatalf("Stat returned %+v, expected %+v with a time", info, object)
		}
	}
}

func checkRanges(t *testing.T, store blobstore.Store) {
	object, content := putRandomObject(t, store, "ranges", 3000)
	reader, _, err := store.Open(t.Context(), "ranges", object.ID)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, iotest.TestReader(reader, content))
}

func checkInvalidContent(t *testing.T, store blobstore.Store) {
	errDisconnected := errors.New("client disconnected")
	for _, size := range []int{1000, multipartSize} {
		object, content := generateObject(size)
		flipped := slices.Clone(content)
		flipped[size-1] ^= 1
		for _, body := range []struct {
			reader   io.Reader
			expected error
		}{
			{bytes.NewReader(flipped), blobstore.ErrInvalidContent},
			{bytes.NewReader(content[:size-1]), blobstore.ErrInvalidContent},
			{bytes.NewReader(append(content, 0)), blobstore.ErrInvalidContent},
			{io.MultiReader(bytes.NewReader(content[:size/2]), iotest.ErrReader(errDisconnected)), errDisconnected},
		} {
			require.ErrorIs(t, blobstore.PutObject(t.Context(), store, "invalid", object, body.reader), body.expected)
			_, err := store.Stat(t.Context(), "invalid", object.ID)
			require.ErrorIs(t, err, blobstore.ErrNotFound)
		}
	}
	for _, size := range []int64{-1, blobstore.MaxObjectSize + 1} {
		_, err := store.CreateSpool(blobstore.Object{Size: size})
		require.ErrorIs(t, err, blobstore.ErrInvalidContent)
	}
}

func checkSpoolReaders(t *testing.T, store blobstore.Store) {
	const halfSize = 256 << 10
	object, content := generateObject(2 * halfSize)
	spool, err := store.CreateSpool(object)
	require.NoError(t, err)
	early, late := spool.NewReader(t.Context()), spool.NewReader(t.Context())
	defer early.Close()
	defer late.Close()
	body, client := io.Pipe()
	result := make(chan error, 1)
	go func() { result <- store.Put(context.WithoutCancel(t.Context()), "spool", spool, body) }()

	_, err = client.Write(content[:halfSize])
	require.NoError(t, err)
	firstHalf := make([]byte, halfSize)
	_, err = io.ReadFull(early, firstHalf)
	require.NoError(t, err)
	_, err = store.Stat(t.Context(), "spool", object.ID)
	require.ErrorIs(t, err, blobstore.ErrNotFound)

	_, err = client.Write(content[halfSize:])
	require.NoError(t, errors.Join(err, client.Close(), <-result))
	spool.Close()
	require.NoError(t, blobstore.VerifyContent(object, io.MultiReader(bytes.NewReader(firstHalf), early)))
	require.NoError(t, blobstore.VerifyContent(object, late))
}

func checkListing(t *testing.T, store blobstore.Store) {
	var expected []blobstore.Object
	for size := range 40 {
		object, _ := putRandomObject(t, store, "list", size)
		expected = append(expected, object)
	}
	putRandomObject(t, store, "list2", 50)
	slices.SortFunc(expected, func(left, right blobstore.Object) int { return bytes.Compare(left.ID[:], right.ID[:]) })
	if actual := listObjects(t, store, "list"); !slices.Equal(actual, expected) {
		t.Fatalf("listed %v, expected %v", actual, expected)
	}
	if actual := listObjects(t, store, "lis"); len(actual) != 0 {
		t.Fatalf("an unused namespace lists %v", actual)
	}
}

func checkGroup(t *testing.T, store blobstore.Store) {
	objects, contents := make([]blobstore.Object, 70), make([][]byte, 70)
	for index := range objects {
		objects[index], contents[index] = generateObject(20 * index)
	}

	require.NoError(t, store.PutGroup(t.Context(), "group", slices.Concat(contents, contents[69:])))

	require.ElementsMatch(t, objects, listObjects(t, store, "group"))
	for _, object := range objects {
		requireContent(t, store, "group", object)
	}
}

func checkMoveAndDelete(t *testing.T, store blobstore.Store) {
	object, _ := putRandomObject(t, store, "move", 500)
	require.NoError(t, store.Move(t.Context(), "move", "move@trash", object.ID))
	requireContent(t, store, "move@trash", object)
	require.ErrorIs(t, store.Move(t.Context(), "move", "move@trash", object.ID), blobstore.ErrNotFound)
	for range 2 {
		require.NoError(t, store.Delete(t.Context(), "move@trash", object.ID))
	}
	_, _, err := store.Open(t.Context(), "move@trash", object.ID)
	require.ErrorIs(t, err, blobstore.ErrNotFound)
}

func checkNamespaceValidation(t *testing.T, store blobstore.Store) {
	object, content := generateObject(10)
	for _, namespace := range []string{"", "..", "../other", "a/b", "a\n"} {
		if err := blobstore.PutObject(t.Context(), store, namespace, object, bytes.NewReader(content)); err == nil {
			t.Errorf("namespace %q was accepted", namespace)
		}
	}
}
