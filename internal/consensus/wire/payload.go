package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// commandsField is the number of EntryPayload.commands.
	commandsField = 1
	// payloadOverheadBytes is room for a command's tag and length and for one batch header.
	payloadOverheadBytes = 48
)

// Command is an encoded EntryPayload that holds one command.
type Command []byte

// EncodeCommand copies data. AppendBatchHeader can extend the result without another copy.
func EncodeCommand(data []byte) Command {
	encoded := protowire.AppendTag(make([]byte, 0, len(data)+payloadOverheadBytes), commandsField, protowire.BytesType)
	return protowire.AppendBytes(encoded, data)
}

// AppendBatchHeader completes the concatenated commands of one batch.
func AppendBatchHeader(commands []byte, header *BatchHeader) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(commands, &EntryPayload{Batches: []*BatchHeader{header}})
}
