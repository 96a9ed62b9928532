package wal

import (
	"bytes"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

func buildEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Repeat([]byte{byte(index)}, 40)})
	}
	return entries
}

// writeLog creates a log with base index 1 and one record for each entry from index 2 to lastIndex.
func writeLog(t testing.TB, segmentBytes int64, lastIndex uint64) Options {
	options := Options{FS: vfs.NewMem(), Directory: "/log", SegmentBytes: segmentBytes}
	appendRecords(t, options, &wire.LogRecord{State: &wire.ReplicaState{MemberId: 7}, Base: &wire.LogBase{Index: 1, Term: 1}})
	for index := uint64(2); index <= lastIndex; index++ {
		appendRecords(t, options, &wire.LogRecord{Entries: buildEntries(1, index, index)})
	}
	return options
}

func appendRecords(t testing.TB, options Options, records ...*wire.LogRecord) {
	t.Helper()
	log, _, err := Open(options)
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, log.Append(record))
	}
	require.NoError(t, log.Close())
}

func readContents(options Options) (*Contents, error) {
	log, contents, err := Open(options)
	if err != nil {
		return nil, err
	}
	return contents, log.Close()
}

func requireTerms(t *testing.T, options Options, baseIndex uint64, expected ...uint64) {
	t.Helper()
	contents, err := readContents(options)
	require.NoError(t, err)
	var terms []uint64
	for _, entry := range contents.Entries {
		terms = append(terms, entry.GetTerm())
	}
	if contents.Base.Index != baseIndex || !slices.Equal(terms, expected) || contents.State.MemberId != 7 {
		t.Fatalf("got base %d, terms %v and state %v; expected base %d and terms %v", contents.Base.Index, terms, contents.State, baseIndex, expected)
	}
}

// readSegment returns a segment's bytes up to the end of its last record.
func readSegment(t testing.TB, options Options, number uint64) []byte {
	data, err := readFile(options.FS, options.getSegmentPath(number))
	require.NoError(t, err)
	segment, err := decodeSegment(data)
	require.NoError(t, err)
	return data[:segment.length]
}

func writeSegment(t testing.TB, options Options, number uint64, data []byte) {
	file, err := options.FS.Create(options.getSegmentPath(number), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestLaterEntriesReplaceTheSuffixAcrossSegments(t *testing.T) {
	options := writeLog(t, 200, 8)
	appendRecords(t, options, &wire.LogRecord{Entries: buildEntries(2, 4, 5)})
	requireTerms(t, options, 1, 1, 1, 2, 2)
}

func TestCompactionDeletesSegmentsAndKeepsTheState(t *testing.T) {
	options := writeLog(t, 200, 20)
	appendRecords(t, options, &wire.LogRecord{Base: &wire.LogBase{Index: 18, Term: 1}})
	requireTerms(t, options, 18, 1, 1)
	if numbers, err := listSegments(options); err != nil || len(numbers) > 3 {
		t.Fatalf("segments %v remain (error %v), expected at most 3", numbers, err)
	}
}

func TestArchivedEntriesAreReadAsLastWritten(t *testing.T) {
	options := writeLog(t, 400, 20)
	appendRecords(t, options,
		&wire.LogRecord{Entries: buildEntries(2, 12, 30)},
		&wire.LogRecord{Base: &wire.LogBase{Index: 28, Term: 2, ArchivedCount: 20}})
	log, contents, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	require.EqualValues(t, 20, contents.ArchivedCount)
	require.Len(t, contents.Entries, 2)
	entries, err := log.ReadEntries(9, 28)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(entries, slices.Concat(buildEntries(1, 9, 11), buildEntries(2, 12, 28)),
		func(actual, expected *raftpb.Entry) bool { return proto.Equal(actual, expected) }))

	entries, err = log.ReadEntries(2, 28)
	require.NoError(t, err)
	require.Empty(t, entries)

	location, _ := log.index.findExtent(9)
	damaged := readSegment(t, options, location.segmentNumber)
	damaged[location.end-1] ^= 1
	writeSegment(t, options, location.segmentNumber, damaged)
	_, err = log.ReadEntries(9, 28)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestSnapshotDiscardsEntriesAboveItsIndex(t *testing.T) {
	options := writeLog(t, 200, 20)
	appendRecords(t, options, &wire.LogRecord{Base: &wire.LogBase{Index: 10, Term: 3}, IsSnapshot: true, Entries: buildEntries(3, 11, 11)})
	requireTerms(t, options, 10, 3)
}

func TestTornLastRecordIsDroppedAndOverwritten(t *testing.T) {
	lastRecordOffset := len(readSegment(t, writeLog(t, 1024, 3), 1))
	options := writeLog(t, 1024, 4)
	data := readSegment(t, options, 1)
	for offset := lastRecordOffset; offset < len(data); offset++ {
		// Either part of the record may be the one that reached the disk.
		withoutStart := slices.Clone(data)
		clear(withoutStart[lastRecordOffset:max(offset, lastRecordOffset+saltBytes)])
		for _, torn := range [][]byte{data[:offset], withoutStart} {
			writeSegment(t, options, 1, torn)
			// No end marker passes a record whose sync has not returned.
			require.NoError(t, removeEndMarkers(options, ""))
			require.NoError(t, (&markerWriter{options: options}).moveMarker(logEnd{1, int64(lastRecordOffset)}))
			requireTerms(t, options, 1, 1, 1)
			appendRecords(t, options, &wire.LogRecord{Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(4))}}})
			requireTerms(t, options, 1, 1, 1, 2)
		}
	}
}

// pageCacheFS treats a failed sync as Linux does: the writes stay readable, but no later sync
// stores them. disk receives the writes that are stored.
type pageCacheFS struct {
	vfs.FS
	disk    vfs.File
	syncErr error
}

type pageCacheFile struct {
	vfs.File
	fs          *pageCacheFS
	dirtyWrites map[int64][]byte
}

func (fs *pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return &pageCacheFile{File: file, fs: fs, dirtyWrites: map[int64][]byte{}}, err
}

func (f *pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyWrites[offset] = slices.Clone(data)
	return f.File.WriteAt(data, offset)
}

func (f *pageCacheFile) SyncData() error {
	defer clear(f.dirtyWrites)
	err := f.fs.syncErr
	for offset, data := range f.dirtyWrites {
		if err == nil {
			_, err = f.fs.disk.WriteAt(data, offset)
		}
	}
	return err
}

func TestRecordRecoveredAfterAFailedSyncIsStored(t *testing.T) {
	cached, stored := writeLog(t, 1024, 2), writeLog(t, 1024, 1)
	writeSegment(t, stored, 1, readSegment(t, cached, 1))
	disk, err := stored.FS.OpenReadWrite(stored.getSegmentPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer disk.Close()
	cache := &pageCacheFS{FS: cached.FS, disk: disk}
	cached.FS = cache

	log, _, err := Open(cached)
	require.NoError(t, err)
	cache.syncErr = syscall.EIO
	require.ErrorIs(t, log.Append(&wire.LogRecord{Entries: buildEntries(2, 3, 3)}), syscall.EIO)
	require.NoError(t, log.Close())

	// The restarted replica acknowledges what it recovers, so a power loss must keep it.
	cache.syncErr = nil
	requireTerms(t, cached, 1, 1, 2)
	requireTerms(t, stored, 1, 1, 2)
}

func TestDamageBeforeTheLastRecordIsCorruption(t *testing.T) {
	lastRecordOffset := len(readSegment(t, writeLog(t, 1024, 3), 1))
	options := writeLog(t, 1024, 4)
	data := readSegment(t, options, 1)
	for offset := range lastRecordOffset {
		damaged := slices.Clone(data)
		damaged[offset] ^= 0x10
		writeSegment(t, options, 1, damaged)
		if _, err := readContents(options); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damage at offset %d gave error %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestMissingOrTruncatedSegmentIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(Options){
		"first missing":  func(options Options) { require.NoError(t, options.removeSegments([]uint64{1})) },
		"middle missing": func(options Options) { require.NoError(t, options.removeSegments([]uint64{2})) },
		"middle truncated": func(options Options) {
			data := readSegment(t, options, 2)
			writeSegment(t, options, 2, data[:len(data)-1])
		},
	} {
		options := writeLog(t, 200, 10)
		damage(options)
		if _, err := readContents(options); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got error %v, expected ErrCorrupt", name, err)
		}
	}
}

func TestNewerFormatIsRefusedAndNotTakenForCorruption(t *testing.T) {
	options := writeLog(t, 1024, 2)
	data := readSegment(t, options, 1)
	byteOrder.PutUint32(data[len(segmentMagic):], formatVersion+1)
	byteOrder.PutUint32(data[headerBytes-4:], crc32.Checksum(data[:headerBytes-4], checksumTable))
	writeSegment(t, options, 1, data)
	if _, err := readContents(options); !errors.Is(err, ErrUnsupportedVersion) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("got error %v, expected ErrUnsupportedVersion", err)
	}
}

func TestCopiedFilesAreMarkedButRenamedOnesAreNot(t *testing.T) {
	root := t.TempDir()
	getOptions := func(name string) Options {
		return Options{FS: vfs.Default, Directory: filepath.Join(root, name), SegmentBytes: 1024}
	}
	appendRecords(t, getOptions("original"), &wire.LogRecord{State: &wire.ReplicaState{MemberId: 7}, Base: &wire.LogBase{Index: 1, Term: 1}})
	require.NoError(t, os.CopyFS(filepath.Join(root, "copy"), os.DirFS(filepath.Join(root, "original"))))
	require.NoError(t, os.Rename(filepath.Join(root, "original"), filepath.Join(root, "renamed")))
	for name, expected := range map[string]bool{"copy": runtime.GOOS == "linux" || runtime.GOOS == "darwin", "renamed": false} {
		// The second Open shows that the mark is durable.
		for range 2 {
			contents, err := readContents(getOptions(name))
			require.NoError(t, err)
			if contents.State.IsCopy != expected {
				t.Fatalf("%s: IsCopy is %t, expected %t", name, contents.State.IsCopy, expected)
			}
		}
	}
}

// FuzzOpen feeds Open arbitrary bytes as a segment, and as the payload of a record with a valid checksum.
func FuzzOpen(f *testing.F) {
	valid := readSegment(f, writeLog(f, 1024, 4), 1)
	header, err := decodeHeader(valid)
	require.NoError(f, err)
	f.Add(valid)
	f.Add(valid[:len(valid)-5])
	f.Add(getPayload(valid[headerBytes:], header.Salt))
	f.Add([]byte{0x22, 0x04, 0x10, 0x02, 0x18, 0x04})
	f.Fuzz(func(t *testing.T, data []byte) {
		record := byteOrder.AppendUint32(slices.Concat(valid, header.Salt[:]), uint32(len(data)))
		record = append(byteOrder.AppendUint32(record, crc32.Checksum(data, checksumTable)), data...)
		for _, segment := range [][]byte{data, record} {
			options := Options{FS: vfs.NewMem(), Directory: "/", SegmentBytes: 1024}
			writeSegment(t, options, 1, segment)
			contents, err := readContents(options)
			if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnsupportedVersion) {
				continue
			}
			require.NoError(t, err)
			for i, entry := range contents.Entries {
				if entry.GetIndex() != contents.Base.GetIndex()+1+uint64(i) {
					t.Fatalf("entry %d has index %d after base %d", i, entry.GetIndex(), contents.Base.GetIndex())
				}
			}
		}
	})
}
