// Package pack reads and writes Git packs (version 2) and their indexes (version 2).
//
// File reads a stored pack through a memory mapping and is safe for concurrent
// use. Scan and Received.Resolve take in an untrusted pack in bounded memory.
// Writer and Builder produce packs on disk and in memory, and Assembly from entries that are already compressed.
// Merge joins stored packs.
package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/zlib"

	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	signature        = "PACK"
	formatVersion    = 2
	packHeaderLength = 12
	checksumLength   = oid.Size

	typeOffsetDelta object.Type = 6
	typeRefDelta    object.Type = 7

	maxEntryHeaderLength = binary.MaxVarintLen64 + oid.Size
	continuationFlag     = 0x80
	// maxSizeLength is the length in bytes of the longest type and size that Git reads.
	maxSizeLength = 9

	zlibHeaderLength = 2
	// presetDictionaryFlag is FDICT in the second byte of a zlib stream.
	presetDictionaryFlag = 0x20

	// minCompressedSize is the size below which deflate saves too little to be worth its setup.
	// It saves nothing on a Git LFS pointer, which has about 130 bytes.
	minCompressedSize = 160
)

// FormatError reports data that is malformed or exceeds a limit, as opposed to an I/O error.
type FormatError struct {
	Offset int64
	Err    error
}

// Error implements error.
func (e *FormatError) Error() string { return fmt.Sprintf("pack offset %d: %v", e.Offset, e.Err) }

// Unwrap returns the cause.
func (e *FormatError) Unwrap() error { return e.Err }

func newFormatError(offset int64, format string, arguments ...any) error {
	return &FormatError{Offset: offset, Err: fmt.Errorf(format, arguments...)}
}

func appendPackHeader(data []byte, objectCount int) []byte {
	data = binary.BigEndian.AppendUint32(append(data, signature...), formatVersion)
	return binary.BigEndian.AppendUint32(data, uint32(objectCount))
}

func parsePackHeader(data []byte) (objectCount int, err error) {
	if len(data) < packHeaderLength || string(data[:len(signature)]) != signature {
		return 0, newFormatError(0, "data %.12q is not a pack header", data)
	}
	// Git also reads version 3, which has the same layout.
	if version := binary.BigEndian.Uint32(data[4:]); version != formatVersion && version != 3 {
		return 0, newFormatError(0, "pack version is %d; expected 2 or 3", version)
	}
	return int(binary.BigEndian.Uint32(data[8:])), nil
}

// Entry is an object, or a delta, to be written to a pack.
type Entry struct {
	// Type is the type of an object. It is ignored for a delta.
	Type object.Type
	// Data is the content of the object, or the delta.
	Data []byte
	// BaseID is the base of a delta, and zero for an object.
	BaseID oid.ID
}

// entryHeader precedes the compressed data of an entry.
type entryHeader struct {
	entryType  object.Type // an object type, typeOffsetDelta or typeRefDelta
	size       int64       // of the inflated data
	offset     int64       // of the header
	dataOffset int64
	baseOffset int64  // for typeOffsetDelta
	baseID     oid.ID // for typeRefDelta
}

func (h *entryHeader) isDelta() bool { return !h.entryType.IsValid() }

// parseEntryHeader decodes data, which starts at offset of its pack.
func parseEntryHeader(data []byte, offset int64) (entryHeader, error) {
	if len(data) == 0 {
		return entryHeader{}, newFormatError(offset, "pack is truncated")
	}
	header := entryHeader{entryType: object.Type(data[0] >> 4 & 7), size: int64(data[0] & 15), offset: offset}
	length := 1
	if data[0]&continuationFlag != 0 {
		highBits, highLength := binary.Uvarint(data[1:])
		if highLength <= 0 || highBits > math.MaxInt64>>4 {
			return header, newFormatError(offset, "entry size is truncated or overflows 63 bits")
		}
		header.size, length = header.size|int64(highBits)<<4, length+highLength
	}
	switch header.entryType {
	case typeOffsetDelta:
		distance, distanceLength := parseDistance(data[length:])
		if distance <= 0 || distance > offset-packHeaderLength {
			return header, newFormatError(offset, "delta base offset is truncated or outside the pack")
		}
		header.baseOffset, length = offset-distance, length+distanceLength
	case typeRefDelta:
		if len(data) < length+oid.Size {
			return header, newFormatError(offset, "delta base id is truncated")
		}
		header.baseID, length = oid.ID(data[length:]), length+oid.Size
	default:
		if !header.entryType.IsValid() {
			return header, newFormatError(offset, "entry has the invalid %s", header.entryType)
		}
	}
	header.dataOffset = offset + int64(length)
	return header, header.checkSize()
}

func (h *entryHeader) checkSize() error {
	limitType := h.entryType
	if h.isDelta() {
		limitType = object.TypeBlob
	}
	if err := object.CheckSize(limitType, h.size); err != nil {
		return &FormatError{Offset: h.offset, Err: err}
	}
	return nil
}

// parseDistance decodes the distance to the base of an offset delta. It returns 0 for malformed data.
func parseDistance(data []byte) (distance int64, length int) {
	const maxLength = 8
	distance = -1
	for index, value := range data[:min(len(data), maxLength)] {
		distance = (distance+1)<<7 | int64(value&^continuationFlag)
		if value&continuationFlag == 0 {
			return distance, index + 1
		}
	}
	return 0, 0
}

func appendDistance(data []byte, distance int64) []byte {
	var encoded [binary.MaxVarintLen64]byte
	index := len(encoded) - 1
	encoded[index] = byte(distance) &^ continuationFlag
	for distance >>= 7; distance > 0; distance >>= 7 {
		distance--
		index--
		encoded[index] = byte(distance) | continuationFlag
	}
	return append(data, encoded[index:]...)
}

var deflaters = freelist.New(func() *zlib.Writer {
	deflater, _ := zlib.NewWriterLevel(nil, zlib.BestSpeed) // It fails only for an invalid level.
	return deflater
})

// appendZlibStream appends content, compressed unless it is short.
func appendZlibStream(data, content []byte) []byte {
	if len(content) < minCompressedSize {
		const storedBlockHeader = "\x78\x01\x01" // the zlib header, then a final block without compression
		data = binary.LittleEndian.AppendUint16(append(data, storedBlockHeader...), uint16(len(content)))
		data = binary.LittleEndian.AppendUint16(data, ^uint16(len(content)))
		return binary.BigEndian.AppendUint32(append(data, content...), adler32.Checksum(content))
	}
	deflater, output := deflaters.Get(), bytes.NewBuffer(data)
	deflater.Reset(output)
	_, _ = deflater.Write(content) // Writes to a bytes.Buffer never fail.
	_ = deflater.Close()
	data, *output = output.Bytes(), bytes.Buffer{} // The pooled deflater must not retain data.
	deflaters.Put(deflater)
	return data
}

// appendEntry appends the encoding of entry; see appendEntryHeader for baseDistance.
func appendEntry(data []byte, entry Entry, baseDistance int64) []byte {
	data = appendEntryHeader(data, entry.Type, uint64(len(entry.Data)), entry.BaseID, baseDistance)
	return appendZlibStream(data, entry.Data)
}

// appendEntryHeader refers to a delta's base by baseDistance if that is positive, else by baseID.
func appendEntryHeader(data []byte, entryType object.Type, size uint64, baseID oid.ID, baseDistance int64) []byte {
	switch {
	case baseDistance > 0:
		entryType = typeOffsetDelta
	case !baseID.IsZero():
		entryType = typeRefDelta
	}
	if firstByte := byte(entryType)<<4 | byte(size&15); size < 16 {
		data = append(data, firstByte)
	} else {
		data = binary.AppendUvarint(append(data, firstByte|continuationFlag), size>>4)
	}
	switch entryType {
	case typeOffsetDelta:
		data = appendDistance(data, baseDistance)
	case typeRefDelta:
		data = append(data, baseID[:]...)
	}
	return data
}

// inflater is a reusable zlib decoder.
type inflater struct {
	source  bytes.Reader
	decoder io.ReadCloser
	scratch [1]byte
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

// reset starts a stream. source must be an io.ByteReader, so that nothing after the stream is consumed.
func (i *inflater) reset(source io.Reader) (err error) {
	if i.decoder != nil {
		return i.decoder.(zlib.Resetter).Reset(source, nil)
	}
	decoder, err := zlib.NewReader(source)
	if err == nil {
		i.decoder = decoder
	}
	return err
}

// expectEnd checks that the stream has no more data and that its checksum matches.
func (i *inflater) expectEnd() error {
	length, err := io.ReadFull(i.decoder, i.scratch[:])
	if length > 0 {
		return errors.New("data is longer than its header declares")
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// inflateEntry returns at most limit bytes of the data of an entry of packData.
func inflateEntry(packData []byte, header *entryHeader, limit int64) ([]byte, error) {
	inflater := inflaters.Get().(*inflater)
	defer inflaters.Put(inflater)
	inflater.source.Reset(packData[header.dataOffset:])
	defer inflater.source.Reset(nil)
	data := make([]byte, min(header.size, limit))
	err := inflater.reset(&inflater.source)
	if err == nil {
		_, err = io.ReadFull(inflater.decoder, data)
	}
	if err == nil && header.size <= limit {
		err = inflater.expectEnd()
	}
	if err != nil {
		return nil, newFormatError(header.offset, "inflate entry: %v", err)
	}
	return data, nil
}

// readEntryHeader decodes the header at offset of packData.
func readEntryHeader(packData []byte, offset int64) (entryHeader, error) {
	if offset < packHeaderLength || offset >= int64(len(packData)) {
		return entryHeader{}, newFormatError(offset, "offset is outside the pack of %d bytes", len(packData))
	}
	return parseEntryHeader(packData[offset:], offset)
}
