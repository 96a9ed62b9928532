package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// The first byte of a command in the replicated log is its format.
const (
	// firstCommandFormat has the layout of commandFormat, with records of state format 1.
	firstCommandFormat = 1
	// compressedFormat precedes a whole command as an S2 block.
	compressedFormat = 2
	// secondCommandFormat has the layout of commandFormat, with records of state format 2.
	secondCommandFormat = 3
	// thirdCommandFormat has the layout of commandFormat without release keys, and records of state format 3.
	thirdCommandFormat = 4
	// fourthCommandFormat has the layout of commandFormat, with records of state format 4.
	fourthCommandFormat = 5
	commandFormat       = 6
)

const (
	// MaxCommandSize is the limit on a command in bytes, before compression.
	MaxCommandSize = 256 << 20
	// compressionThreshold is the size from which a command is compressed. Its
	// keys repeat each path, and a command of over 24 KiB takes a second round trip.
	compressionThreshold = 1 << 10
)

func compressCommand(encoded []byte) []byte {
	if len(encoded) < compressionThreshold {
		return encoded
	}
	return append([]byte{compressedFormat}, s2.Encode(nil, encoded)...)
}

type operationKind uint8

const (
	operationNone operationKind = iota // only compares the version
	operationPut
	operationDelete
	operationAppend // puts at key + sequence number + index of the operation
	operationStage  // comes last, and stands for the command whose stageID is the key

	kindMask = 0x0f
	// sharedKeyFlag marks a key that is stored as its table, the length that it shares with an earlier key, and the rest.
	sharedKeyFlag  = 0x10
	releaseKeyFlag = 0x20
	predictedFlag  = 0x40
	requiredFlag   = 0x80
)

// operation is one key's expected version and write.
type operation struct {
	kind       operationKind
	isRequired bool
	version    uint64
	key        string
	value      []byte
	// predicted, if set, is compared with the stored value instead of a version.
	predicted []byte
	// releaseKey, if set, marks a grant that tolerates finished locks. See Txn.TolerateFinishedLocks.
	releaseKey string
}

// command is a compare-and-swap over several keys.
type command struct {
	// readSequence is the sequence number at which the versions were read.
	readSequence uint64
	isCheckpoint bool
	operations   []operation
	// keyBytes has the keys that decode has rebuilt from a sharedKeyFlag.
	keyBytes []byte
}

// maxCompactOperationCount is the length up to which a command shares the prefixes of its keys. A grant repeats its
// repository in every key and its path in five, and so stays below compressionThreshold. Longer commands are compressed.
const maxCompactOperationCount = 32

// earlierKeys has, without their tables, the keys with which the next one can share a prefix: the previous key and the longest.
type earlierKeys [2]string

func (e *earlierKeys) addKey(key string) {
	if e[0] = key[1:]; len(e[0]) > len(e[1]) {
		e[1] = e[0]
	}
}

// findPrefix returns the index of the element that shares the most bytes with key, and their number.
func (e *earlierKeys) findPrefix(key string) (index, length int) {
	for candidateIndex, earlier := range e {
		count := 0
		for limit := min(len(earlier), len(key)-1); count < limit && earlier[count] == key[1+count]; {
			count++
		}
		if count > length {
			index, length = candidateIndex, count
		}
	}
	return index, length
}

// encode returns the format byte, readSequence and isCheckpoint, then for each
// operation its kind and flags, version, key, value, and any predicted value and release key.
func (c *command) encode() []byte {
	const framingSize = 16
	size := framingSize
	for index := range c.operations {
		next := &c.operations[index]
		size += framingSize + len(next.key) + len(next.value) + len(next.predicted) + len(next.releaseKey)
	}
	var scratch [2 * compressionThreshold]byte
	if size > len(scratch) {
		return c.appendEncoded(make([]byte, 0, size))
	}
	return bytes.Clone(c.appendEncoded(scratch[:0]))
}

func (c *command) appendEncoded(encoded []byte) []byte {
	var earlier earlierKeys
	encoded = append(encoded, commandFormat)
	encoded = protowire.AppendVarint(encoded, c.readSequence)
	encoded = protowire.AppendVarint(encoded, protowire.EncodeBool(c.isCheckpoint))
	for _, next := range c.operations {
		header := uint64(next.kind)
		if next.isRequired {
			header |= requiredFlag
		}
		if next.predicted != nil {
			header |= predictedFlag
		}
		if next.releaseKey != "" {
			header |= releaseKeyFlag
		}
		earlierIndex, sharedLength := earlier.findPrefix(next.key)
		if sharedLength > 2 {
			header |= sharedKeyFlag
		}
		encoded = protowire.AppendVarint(encoded, header)
		encoded = protowire.AppendVarint(encoded, next.version)
		if header&sharedKeyFlag != 0 {
			encoded = protowire.AppendVarint(encoded, uint64(next.key[0]))
			encoded = protowire.AppendVarint(encoded, uint64(sharedLength*len(earlier)+earlierIndex))
			encoded = protowire.AppendString(encoded, next.key[1+sharedLength:])
		} else {
			encoded = protowire.AppendString(encoded, next.key)
		}
		if len(c.operations) <= maxCompactOperationCount {
			earlier.addKey(next.key)
		}
		encoded = protowire.AppendBytes(encoded, next.value)
		if next.predicted != nil {
			encoded = protowire.AppendBytes(encoded, next.predicted)
		}
		if next.releaseKey != "" {
			encoded = protowire.AppendString(encoded, next.releaseKey)
		}
	}
	return encoded
}

var errMalformedCommand = errors.New("malformed command in the replicated log")

// decode replaces c, reusing its slices. The keys and values alias encoded, which must never change, or else
// c.keyBytes, which the next call overwrites.
func (c *command) decode(encoded []byte) error {
	if len(encoded) > 0 && encoded[0] == compressedFormat {
		size, err := s2.DecodedLen(encoded[1:])
		if err != nil || size > MaxCommandSize {
			return errMalformedCommand
		}
		if encoded, err = s2.Decode(nil, encoded[1:]); err != nil {
			return errMalformedCommand
		}
	}
	if len(encoded) == 0 {
		return errMalformedCommand
	}
	switch encoded[0] {
	case firstCommandFormat, secondCommandFormat, thirdCommandFormat, fourthCommandFormat, commandFormat:
	default:
		return fmt.Errorf("%w: the log has command format %d, and this causald reads up to %d", ErrNewerFormat, encoded[0], commandFormat)
	}
	fields := fieldReader{remaining: encoded[1:]}
	c.readSequence = fields.readNumber()
	c.isCheckpoint = protowire.DecodeBool(fields.readNumber())
	const usualOperationSize = 128
	c.operations = slices.Grow(c.operations[:0], min(len(encoded)/usualOperationSize, 1<<16))
	c.keyBytes = c.keyBytes[:0]
	var earlier earlierKeys
	for len(fields.remaining) > 0 {
		header := fields.readNumber()
		next := operation{
			kind:       operationKind(header & kindMask),
			isRequired: header&requiredFlag != 0,
			version:    fields.readNumber(),
			key:        c.readKey(&fields, header, &earlier),
			value:      fields.readBytes(),
		}
		if header&predictedFlag != 0 {
			next.predicted = fields.readBytes()
		}
		if header&releaseKeyFlag != 0 {
			next.releaseKey = aliasString(fields.readBytes())
		}
		if next.key == "" || next.kind > operationStage {
			return errMalformedCommand
		}
		earlier.addKey(next.key)
		c.operations = append(c.operations, next)
	}
	if fields.isTruncated {
		return errMalformedCommand
	}
	return nil
}

// readKey returns "" for a malformed key.
func (c *command) readKey(fields *fieldReader, header uint64, earlier *earlierKeys) string {
	if header&sharedKeyFlag == 0 {
		return aliasString(fields.readBytes())
	}
	table, reference, start := fields.readNumber(), fields.readNumber(), len(c.keyBytes)
	source, sharedLength := earlier[reference%uint64(len(earlier))], reference/uint64(len(earlier))
	if sharedLength > uint64(len(source)) || len(c.operations) >= maxCompactOperationCount {
		return ""
	}
	c.keyBytes = append(append(append(c.keyBytes, byte(table)), source[:sharedLength]...), fields.readBytes()...)
	return aliasString(c.keyBytes[start:])
}

type fieldReader struct {
	remaining   []byte
	isTruncated bool
}

func (r *fieldReader) readNumber() uint64 {
	number, length := protowire.ConsumeVarint(r.remaining)
	r.advance(length)
	return number
}

func (r *fieldReader) readBytes() []byte {
	value, length := protowire.ConsumeBytes(r.remaining)
	r.advance(length)
	return value
}

// advance takes a negative length for an error.
func (r *fieldReader) advance(length int) {
	if length < 0 {
		r.remaining, r.isTruncated = nil, true
		return
	}
	r.remaining = r.remaining[length:]
}

// aliasString spares a copy of the keys that a command only compares, which are two thirds of a grant's.
func aliasString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }
