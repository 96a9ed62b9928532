package browse

import (
	"bytes"
	"cmp"
	"fmt"
	"image"
	"image/color"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/bmp"
	"golang.org/x/image/draw"
	"golang.org/x/image/tiff"
	"pgregory.net/rapid"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

func openRepository(t testing.TB) *gitstore.Repository {
	store, err := gitstore.Open(gitstore.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	repository, err := store.OpenRepository("game")
	require.NoError(t, err)
	return repository
}

// writeCommit returns a commit in incoming that has a file of 4 bytes at each of paths.
func writeCommit(t require.TestingT, incoming *gitstore.Incoming, paths []string) oid.ID {
	blob, err := incoming.WriteObject(object.TypeBlob, []byte("text"))
	require.NoError(t, err)
	files := make([]gitstore.File, len(paths))
	for index, filePath := range paths {
		files[index] = gitstore.File{Path: filePath, Entry: gitstore.Entry{Mode: object.ModeFile, ID: blob}}
	}
	tree, err := incoming.EditTree(oid.Zero, files)
	require.NoError(t, err)
	author := object.Signature{Name: "alice", Email: "alice@example.com", Time: time.Unix(1, 0).UTC()}
	commit, err := incoming.WriteCommit(&object.Commit{Tree: tree, Author: author, Committer: author, Message: "Add files\n"})
	require.NoError(t, err)
	return commit
}

func TestResumedSearchesReturnEachMatchOnce(t *testing.T) {
	repository, ctx := openRepository(t), t.Context()
	rapid.Check(t, func(t *rapid.T) {
		// "-" and "." sort before "/", and "0" after it.
		pathSet := rapid.MapOfN(rapid.StringMatching(`((a|a-|a0|B)/){0,3}(a|b|É)\.(x|y)`), rapid.Just(true), 1, 40).Draw(t, "paths")
		paths := slices.Sorted(maps.Keys(pathSet))
		incoming := repository.NewIncoming()
		defer incoming.Discard()
		commit := writeCommit(t, incoming, paths)
		word := rapid.SampledFrom([]string{"", "b", "é", "a/a", ".x"}).Draw(t, "word")
		query := SearchQuery{Words: ParseWords(strings.ToUpper(word)), Limit: rapid.IntRange(1, 5).Draw(t, "limit")}
		deadline := time.Now().Add(rapid.SampledFrom([]time.Duration{-time.Hour, time.Hour}).Draw(t, "duration"))

		found := []string{}
		for {
			result, err := searchCommit(ctx, incoming.Reader, commit, query, deadline)
			require.NoError(t, err)
			require.LessOrEqual(t, len(result.Entries), query.Limit)
			for _, entry := range result.Entries {
				found = append(found, entry.Path)
			}
			if result.Cursor == "" {
				break
			}
			require.Greater(t, result.Cursor, query.Cursor)
			query.Cursor = result.Cursor
		}
		require.Equal(t, slices.DeleteFunc(paths, func(path string) bool { return !strings.Contains(strings.ToLower(path), word) }), found)
	})
}

func TestAWideDirectoryIsPagedAndSearchedUntilTheDeadline(t *testing.T) {
	paths := []string{"Props/Zones/map.umap"}
	for index := range 25_000 {
		paths = append(paths, fmt.Sprintf("Props/%05d.uasset", index))
	}
	incoming := openRepository(t).NewIncoming()
	defer incoming.Discard()
	commit := writeCommit(t, incoming, paths)
	directory, err := findDirectory(incoming.Reader, commit, `\props\`)
	require.NoError(t, err)
	tree, err := readTree(t.Context(), incoming.Reader, directory.ID, 0)
	require.NoError(t, err)

	for pageIndex, expected := range map[int][]string{0: paths[:100], 201: paths[20_100:20_200], 999: paths[25_000:]} {
		listing, err := selectEntries(tree, directory.Path, pageIndex, 100)
		require.NoError(t, err)
		require.Equal(t, len(paths), listing.EntryCount)
		require.Len(t, listing.Entries, len(expected))
		require.Equal(t, strings.TrimSuffix(expected[0], "/map.umap"), listing.Entries[0].Path)
	}
	result, err := searchCommit(t.Context(), incoming.Reader, commit, SearchQuery{Directory: "props", Words: Words{"map"}, Limit: 100}, time.Time{})
	require.NoError(t, err)
	require.Equal(t, SearchResult{Directory: "Props", Cursor: paths[1+entriesPerDeadlineCheck]}, result)
	_, err = readTree(t.Context(), incoming.Reader, directory.ID, maxHeldTreeBytes)
	require.Equal(t, api.CodeTooLarge, api.GetCode(err))
}

// BenchmarkSearch2500000Files reads each tree from a pack, and finds nothing.
func BenchmarkSearch2500000Files(b *testing.B) {
	var paths []string
	for index := range 2_500_000 {
		directoryIndex := index / 50
		if index < 500_000 {
			directoryIndex = index / 20_000 * 400
		}
		paths = append(paths, fmt.Sprintf("Content/Zone%03d/Set%05d/SM_Asset_%07d.uasset", directoryIndex/200, directoryIndex, index))
	}
	repository := openRepository(b)
	incoming := repository.NewIncoming()
	commit := writeCommit(b, incoming, paths)
	require.NoError(b, cmp.Or(incoming.Commit(), repository.Flush()))
	for b.Loop() {
		_, err := searchCommit(b.Context(), repository.Reader, commit, SearchQuery{Words: Words{"harbor"}, Limit: 100}, time.Now().Add(time.Hour))
		require.NoError(b, err)
	}
}

func TestResumedAuditSearchesReturnEachMatchOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log []api.AuditEntry
		for index, sequence := range rapid.SliceOfN(rapid.Uint64Range(1, 5), 1, 30).Draw(t, "sequences") {
			log = append(log, api.AuditEntry{Sequence: sequence, Path: fmt.Sprint(index), Subject: rapid.SampledFrom([]string{"alice", "bob"}).Draw(t, "user")})
		}
		slices.SortStableFunc(log, func(left, right api.AuditEntry) int { return cmp.Compare(right.Sequence, left.Sequence) })
		limit, maxExaminedCount := rapid.IntRange(1, 4).Draw(t, "limit"), rapid.IntRange(1, 8).Draw(t, "maxExaminedCount")

		found := []api.AuditEntry{}
		for cursor := (&AuditCursor{BeforeSequence: 6}); cursor != nil; {
			older := slices.DeleteFunc(slices.Clone(log), func(entry api.AuditEntry) bool { return entry.Sequence >= cursor.BeforeSequence })
			page, isPastEnd := AuditFilter{User: "bob"}.selectEntries(slices.Values(older), cursor.SkipCount, limit, maxExaminedCount)
			require.False(t, isPastEnd)
			found, cursor = append(found, page.Entries...), page.Next
		}
		require.Equal(t, slices.DeleteFunc(log, func(entry api.AuditEntry) bool { return entry.Subject != "bob" }), found)
	})
}

func TestAPreviewKeepsTheAspectRatioAndColorOfEachFormat(t *testing.T) {
	source := image.NewRGBA(image.Rect(0, 0, 600, 300))
	draw.Draw(source, source.Bounds(), image.NewUniform(color.RGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	for format, encode := range map[string]func(io.Writer, image.Image) error{
		"png": png.Encode, "bmp": bmp.Encode,
		"jpeg": func(output io.Writer, source image.Image) error { return jpeg.Encode(output, source, nil) },
		"gif":  func(output io.Writer, source image.Image) error { return gif.Encode(output, source, nil) },
		"tiff": func(output io.Writer, source image.Image) error { return tiff.Encode(output, source, nil) },
	} {
		var encoded bytes.Buffer
		require.NoError(t, encode(&encoded, source))
		for maxSide, expected := range map[int]image.Point{100: {100, 50}, 1000: {600, 300}} {
			preview, err := convertImage(t.Context(), encoded.Bytes(), maxSide)
			require.NoError(t, err, format)
			decoded, err := png.Decode(bytes.NewReader(preview))
			require.NoError(t, err, format)
			require.Equal(t, expected, decoded.Bounds().Size(), format)
			red, green, _, _ := decoded.At(20, 20).RGBA()
			require.Greater(t, red, green+0xf000, format)
		}
		_, err := convertImage(t.Context(), encoded.Bytes()[:encoded.Len()/2], 100)
		require.Equal(t, api.CodeInvalid, api.GetCode(err), "truncated %s", format)
	}
}

func TestAPreviewIsRefusedPastItsLimits(t *testing.T) {
	// This GIF header declares 65,535 × 65,535 pixels.
	_, err := convertImage(t.Context(), []byte("GIF89a\xff\xff\xff\xff\x00\x00\x00"), 100)
	require.Equal(t, api.CodeTooLarge, api.GetCode(err))
	require.Equal(t, api.CodeTooLarge, api.GetCode(checkPreviewSource("a.PNG", maxPreviewSourceBytes+1)))
	require.Equal(t, api.CodeInvalid, api.GetCode(checkPreviewSource("a.svg", 1)))
}
