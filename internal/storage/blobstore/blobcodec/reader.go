package blobcodec

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

var getDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxFrameSize), zstd.WithDecoderConcurrency(0)) // The options are valid.
	return decompressor
})

type reader struct {
	ctx     context.Context
	encoded *bufio.Reader
	base    baseCache
	// offset is that of the next byte in the target, which has size bytes.
	offset, size int64
	displacement int64

	frame, decompressed []byte
	// instructions is the rest of the current frame, which must end at or before frameEnd in the target.
	instructions []byte
	frameEnd     int64
	// remainingSize bytes of the current instruction come from the base if isCopy, and otherwise from instructions.
	remainingSize int64
	isCopy        bool
	err           error
}

// NewReader returns the bytes from offset to size of the target that encoded describes. A stream that ends
// before size gives io.ErrUnexpectedEOF, after the bytes of all its complete frames.
func NewReader(ctx context.Context, encoded io.Reader, base Base, offset, size int64) io.Reader {
	return &reader{ctx: ctx, encoded: bufio.NewReader(encoded), base: baseCache{base: base}, offset: offset, size: size}
}

// Read waits for another frame only if it has no bytes to return.
func (r *reader) Read(destination []byte) (total int, err error) {
	for r.err == nil && total < len(destination) {
		switch {
		case r.remainingSize > 0:
			var byteCount int
			byteCount, r.err = r.executeInstruction(destination[total:])
			total += byteCount
		case len(r.instructions) > 0:
			r.err = r.parseInstruction()
		case total > 0:
			return total, nil
		default:
			r.err = r.readFrame()
		}
	}
	if total > 0 {
		return total, nil
	}
	return 0, r.err
}

func (r *reader) executeInstruction(destination []byte) (int, error) {
	source := r.instructions
	if r.isCopy {
		found, err := r.base.getPage(r.offset + r.displacement)
		if err != nil {
			return 0, err
		}
		source = found.data[r.offset+r.displacement-found.offset:]
	}
	byteCount := copy(destination, source[:min(int64(len(source)), r.remainingSize)])
	if !r.isCopy {
		r.instructions = r.instructions[byteCount:]
	}
	r.offset, r.remainingSize = r.offset+int64(byteCount), r.remainingSize-int64(byteCount)
	return byteCount, nil
}

func (r *reader) parseInstruction() error {
	header, headerSize := binary.Uvarint(r.instructions)
	length, isCopy := int64(header/2), header%2 == 1
	if headerSize <= 0 || length == 0 || length > r.frameEnd-r.offset {
		return fmt.Errorf("%w: the instruction at offset %d has length %d, expected 1 to %d", ErrMalformed, r.offset, length, r.frameEnd-r.offset)
	}
	r.instructions = r.instructions[headerSize:]
	change, operandSize := int64(0), 0
	if isCopy {
		change, operandSize = binary.Varint(r.instructions)
	}
	if isCopy && operandSize <= 0 || !isCopy && length > int64(len(r.instructions)) {
		return fmt.Errorf("%w: the instruction at offset %d exceeds its frame", ErrMalformed, r.offset)
	}
	r.instructions, r.displacement = r.instructions[operandSize:], r.displacement+change
	r.remainingSize, r.isCopy = length, isCopy
	return nil
}

// readFrame returns io.EOF if both the stream and the target have ended.
func (r *reader) readFrame() error {
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	// Peek reports the transport's errors, so any other failure of Uvarint is the sender's.
	var header uint64
	for headerSize, peekedSize := 0, 1; headerSize == 0; peekedSize++ {
		peeked, err := r.encoded.Peek(peekedSize)
		if len(peeked) == 0 && r.offset == r.size {
			return err
		} else if err != nil {
			return refuseEOF(err)
		}
		if header, headerSize = binary.Uvarint(peeked); headerSize > 0 {
			_, _ = r.encoded.Discard(headerSize) // The bytes are buffered.
		}
	}
	if header/2 == 0 || header/2 > maxFrameSize {
		return fmt.Errorf("%w: the frame at offset %d has %d bytes, expected 1 to %d", ErrMalformed, r.offset, header/2, maxFrameSize)
	}
	r.frame = resizeBuffer(r.frame, int(header/2))
	if _, err := io.ReadFull(r.encoded, r.frame); err != nil {
		return refuseEOF(err)
	}
	r.instructions, r.frameEnd = r.frame, min(r.offset+windowSize, r.size)
	if header%2 == 1 {
		var err error
		r.decompressed, err = getDecompressor().DecodeAll(r.frame, r.decompressed[:0])
		if r.instructions = r.decompressed; err != nil || len(r.instructions) == 0 || len(r.instructions) > maxFrameSize {
			return fmt.Errorf("%w: the frame at offset %d does not decompress to 1 to %d bytes", ErrMalformed, r.offset, maxFrameSize)
		}
	}
	// The allowance is twice that of the encoder, whose page accesses include those of the reader.
	r.base.maxLoadedSize = 2 * (initialLoadAllowance + loadAllowancePerByte*r.frameEnd)
	return nil
}

func refuseEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
