package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// batchesField is the number of EntryPayload.batches.
const batchesField = 2

// OmitBatches describes an encoded EntryPayload without the batches of the process incarnation, which has
// them. A batch is its commands followed by its header. The result may share memory with payload.
func OmitBatches(payload []byte, incarnation uint64) *AppendedEntry {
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
		if proto.Unmarshal(encoded, header) == nil && header.Incarnation == incarnation {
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
func RestoreBatches(entry *AppendedEntry, getBatch func(sequence uint64) []byte) ([]byte, bool) {
	if len(entry.OmittedOffsets) != len(entry.OmittedSequences) {
		return nil, false
	}
	if len(entry.OmittedOffsets) == 0 {
		return entry.Data, true
	}
	var payload []byte
	start := 0
	for i, sequence := range entry.OmittedSequences {
		batch, end := getBatch(sequence), int(entry.OmittedOffsets[i])
		if batch == nil || end < start || end > len(entry.Data) {
			return nil, false
		}
		payload = append(append(payload, entry.Data[start:end]...), batch...)
		start = end
	}
	return append(payload, entry.Data[start:]...), true
}
