package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// batchesField is the number of EntryPayload.batches.
const batchesField = 2

// BatchID identifies a batch among those of all processes.
type BatchID struct{ Incarnation, Sequence uint64 }

// OmitBatches describes an encoded EntryPayload without the batches that the process recipient has: its own, and
// those for which hasBatch is true. A batch is its commands followed by its header. The result may share memory
// with payload.
func OmitBatches(payload []byte, recipient uint64, hasBatch func(BatchID) bool) *AppendedEntry {
	entry, header := &AppendedEntry{}, &BatchHeader{}
	// The bytes before keptStart are in entry.Data or omitted.
	keptStart, batchStart := 0, 0
	for offset := 0; offset < len(payload); {
		number, wireType, length := protowire.ConsumeField(payload[offset:])
		if length < 0 {
			break
		}
		field := payload[offset : offset+length]
		offset += length
		if number != batchesField || wireType != protowire.BytesType {
			continue
		}
		encoded, _ := protowire.ConsumeBytes(field[protowire.SizeTag(batchesField):])
		if proto.Unmarshal(encoded, header) != nil {
			break
		}
		if header.Incarnation == recipient || hasBatch(BatchID{header.Incarnation, header.Sequence}) {
			if header.Incarnation != recipient {
				padding := make([]uint64, len(entry.OmittedSequences)-len(entry.OmittedIncarnations))
				entry.OmittedIncarnations = append(append(entry.OmittedIncarnations, padding...), header.Incarnation)
			}
			entry.Data = append(entry.Data, payload[keptStart:batchStart]...)
			entry.OmittedOffsets = append(entry.OmittedOffsets, uint32(len(entry.Data)))
			entry.OmittedSequences = append(entry.OmittedSequences, header.Sequence)
			keptStart = offset
		}
		batchStart = offset
	}
	if keptStart == 0 {
		entry.Data = payload
	} else {
		entry.Data = append(entry.Data, payload[keptStart:]...)
	}
	return entry
}

// RestoreBatches reverses OmitBatches. It returns false if entry is malformed or getBatch returns nil.
func RestoreBatches(entry *AppendedEntry, recipient uint64, getBatch func(BatchID) []byte) ([]byte, bool) {
	if len(entry.OmittedOffsets) != len(entry.OmittedSequences) {
		return nil, false
	}
	if len(entry.OmittedOffsets) == 0 {
		return entry.Data, true
	}
	const usualPartCount = 16
	parts, start := make([][]byte, 0, usualPartCount), 0
	for i, sequence := range entry.OmittedSequences {
		id := BatchID{Incarnation: recipient, Sequence: sequence}
		if i < len(entry.OmittedIncarnations) && entry.OmittedIncarnations[i] != 0 {
			id.Incarnation = entry.OmittedIncarnations[i]
		}
		batch, end := getBatch(id), int(entry.OmittedOffsets[i])
		if batch == nil || end < start || end > len(entry.Data) {
			return nil, false
		}
		parts, start = append(parts, entry.Data[start:end], batch), end
	}
	return bytes.Join(append(parts, entry.Data[start:]), nil), true
}
