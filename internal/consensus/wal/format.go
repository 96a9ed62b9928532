package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
)

// A segment is a header followed by records. Integers are little-endian. The header layout is the
// same in every format version.
//
//	header: magic[8] version[4] salt[8] fileIdentity[8] previousLength[8] checksum[4]
//	record: salt[8] length[4] checksum[4] payload[length]
//
// The salt is random per segment, so no payload contains a valid record of its own segment.
const (
	segmentMagic      = "CAUSALOG"
	formatVersion     = 1
	saltBytes         = 8
	headerBytes       = 40
	recordHeaderBytes = saltBytes + 8
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	byteOrder     = binary.LittleEndian
)

type segmentHeader struct {
	Magic   [8]byte
	Version uint32
	Salt    [saltBytes]byte
	// FileIdentity identifies the file that the segment was written to. A copy has another.
	FileIdentity uint64
	// PreviousLength is the length of the valid data in the preceding segment.
	PreviousLength uint64
}

func encodeHeader(header segmentHeader) ([]byte, error) {
	data, err := binary.Append(nil, byteOrder, header)
	return byteOrder.AppendUint32(data, crc32.Checksum(data, checksumTable)), err
}

func decodeHeader(data []byte) (segmentHeader, error) {
	var header segmentHeader
	length, err := binary.Decode(data, byteOrder, &header)
	if err != nil || len(data) < headerBytes || string(header.Magic[:]) != segmentMagic ||
		crc32.Checksum(data[:length], checksumTable) != byteOrder.Uint32(data[length:]) {
		return header, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	if header.Version != formatVersion {
		return header, fmt.Errorf("%w: found version %d, expected %d", ErrUnsupportedVersion, header.Version, formatVersion)
	}
	return header, nil
}

// appendRecord appends the encoding of record to buffer.
func appendRecord(buffer []byte, salt [saltBytes]byte, record *wire.LogRecord) ([]byte, error) {
	start := len(buffer)
	buffer = byteOrder.AppendUint64(append(buffer, salt[:]...), 0)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, record)
	if err != nil {
		return nil, err
	}
	payload := buffer[start+recordHeaderBytes:]
	if len(payload) == 0 || uint64(len(payload)) > math.MaxUint32 {
		return nil, fmt.Errorf("log record has an invalid size of %d bytes", len(payload))
	}
	byteOrder.PutUint32(buffer[start+saltBytes:], uint32(len(payload)))
	byteOrder.PutUint32(buffer[start+saltBytes+4:], crc32.Checksum(payload, checksumTable))
	return buffer, nil
}

// getPayload returns the payload of the record at the start of data, or nil if that is not intact.
func getPayload(data []byte, salt [saltBytes]byte) []byte {
	if len(data) < recordHeaderBytes || !bytes.HasPrefix(data, salt[:]) {
		return nil
	}
	length := uint64(byteOrder.Uint32(data[saltBytes:]))
	if length == 0 || length > uint64(len(data)-recordHeaderBytes) {
		return nil
	}
	payload := data[recordHeaderBytes:][:length]
	if crc32.Checksum(payload, checksumTable) != byteOrder.Uint32(data[saltBytes+4:]) {
		return nil
	}
	return payload
}

// decodedSegment is the valid prefix of a segment file.
type decodedSegment struct {
	header  segmentHeader
	records []*wire.LogRecord
	// ends holds the offset after each record.
	ends   []int
	length int
	// lastRecord is the encoding of the last of records, which ends at length.
	lastRecord []byte
}

// decodeSegment reads records up to the first one that is not intact. A record is written only
// after its predecessor is durable, so the start of a later record proves that the damaged one was
// durable: that is corruption. Otherwise the damage is a torn write.
func decodeSegment(data []byte) (decodedSegment, error) {
	header, err := decodeHeader(data)
	if err != nil {
		return decodedSegment{}, err
	}
	segment := decodedSegment{header: header, length: headerBytes}
	for {
		payload := getPayload(data[segment.length:], header.Salt)
		if payload == nil {
			break
		}
		record := &wire.LogRecord{}
		if err := proto.Unmarshal(payload, record); err != nil {
			return segment, fmt.Errorf("%w: record at offset %d: %w", ErrCorrupt, segment.length, err)
		}
		segment.records = append(segment.records, record)
		segment.lastRecord = data[segment.length:][:recordHeaderBytes+len(payload)]
		segment.length += len(segment.lastRecord)
		segment.ends = append(segment.ends, segment.length)
	}
	// The first record is durable before the segment gets its name.
	if len(segment.records) == 0 || bytes.Contains(data[min(segment.length+1, len(data)):], header.Salt[:]) {
		return segment, fmt.Errorf("%w: damaged record at offset %d", ErrCorrupt, segment.length)
	}
	return segment, nil
}
