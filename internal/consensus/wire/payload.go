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

// JoinCommands concatenates commands, which have byteCount bytes, with room for AppendBatchHeader.
func JoinCommands(commands []Command, byteCount int) []byte {
	if len(commands) == 1 {
		return commands[0]
	}
	joined := make([]byte, 0, byteCount+payloadOverheadBytes)
	for _, command := range commands {
		joined = append(joined, command...)
	}
	return joined
}

// AppendBatchHeader completes the concatenated commands of one batch.
func AppendBatchHeader(commands []byte, header *BatchHeader) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(commands, &EntryPayload{Batches: []*BatchHeader{header}})
}

// MergePayload adds the commands and batch headers of encoded to payload. Unlike
// proto.Unmarshal, it does not copy the commands.
func MergePayload(payload *EntryPayload, encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if number == commandsField && wireType == protowire.BytesType {
			command, _ := protowire.ConsumeBytes(encoded[protowire.SizeTag(commandsField):])
			payload.Commands = append(payload.Commands, command)
		} else if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(encoded[:length], payload); err != nil {
			return err
		}
		encoded = encoded[length:]
	}
	return nil
}
