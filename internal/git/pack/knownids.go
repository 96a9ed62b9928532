package pack

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/oid"
)

// A list of known IDs follows the checksum of a pack, where Scan ignores it. It consists of records, their
// count, a CRC of the pack's checksum and all that, and knownIDsSignature. Numbers have 4 bytes, big endian.
const (
	knownIDsSignature = "KNOWNID1"
	// A record is the offset of a delta, the CRC of its result, and the ID.
	knownIDRecordLength  = 4 + 4 + oid.Size
	knownIDsFooterLength = 4 + 4 + len(knownIDsSignature)
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type knownID struct {
	id         oid.ID
	contentCRC uint32
}

// KnownIDs are the IDs of some deltas of a pack, by offset, as a trusted sender has computed them. The
// receiver checks such a result against a CRC, which is over ten times faster than SHA-1, and hashes it only on a mismatch.
type KnownIDs map[int64]knownID

func computeContentCRC(content delta.Rope) (crc uint32) {
	for run := range content.IterateRuns() {
		crc = crc32.Update(crc, castagnoliTable, run)
	}
	return crc
}

// AddKnownID records that the delta at offset, which is below 4 GiB, yields the object id with this content.
func (b *Builder) AddKnownID(offset int64, id oid.ID, content delta.Rope) {
	b.knownIDs = binary.BigEndian.AppendUint32(b.knownIDs, uint32(offset))
	b.knownIDs = append(binary.BigEndian.AppendUint32(b.knownIDs, computeContentCRC(content)), id[:]...)
}

// appendKnownIDs appends a list of records to a finished pack.
func appendKnownIDs(data, records []byte) []byte {
	if len(records) == 0 {
		return data
	}
	start := len(data) - checksumLength
	data = binary.BigEndian.AppendUint32(append(data, records...), uint32(len(records)/knownIDRecordLength))
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data[start:], castagnoliTable))
	return append(data, knownIDsSignature...)
}

// ParseKnownIDs returns the list at the end of data, or nil if there is none or it is corrupt.
func ParseKnownIDs(data []byte) KnownIDs {
	footerStart := len(data) - knownIDsFooterLength
	if footerStart < 0 || !bytes.HasSuffix(data, []byte(knownIDsSignature)) {
		return nil
	}
	start := footerStart - int(binary.BigEndian.Uint32(data[footerStart:]))*knownIDRecordLength
	if start < checksumLength {
		return nil
	}
	if crc32.Checksum(data[start-checksumLength:footerStart+4], castagnoliTable) != binary.BigEndian.Uint32(data[footerStart+4:]) {
		return nil
	}
	known := make(KnownIDs)
	for records := data[start:footerStart]; len(records) > 0; records = records[knownIDRecordLength:] {
		known[int64(binary.BigEndian.Uint32(records))] = knownID{oid.ID(records[8:]), binary.BigEndian.Uint32(records[4:])}
	}
	return known
}

func (k KnownIDs) findID(offset int64, content delta.Rope) (oid.ID, bool) {
	known, isKnown := k[offset]
	return known.id, isKnown && known.contentCRC == computeContentCRC(content)
}
