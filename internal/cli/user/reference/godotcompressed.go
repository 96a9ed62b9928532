package reference

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	godotCompressedSignature = "RSCC"
	// maxGodotBlockSize bounds a block before and after decompression. Godot writes blocks of 4 KiB.
	maxGodotBlockSize = 1 << 20
	// maxGodotBlockCount bounds the table of block sizes. It permits 4 GiB in blocks of 4 KiB.
	maxGodotBlockCount = 1 << 20
)

// Values of Godot's Compression::Mode. FastLZ and Brotli are not supported.
const (
	godotModeDeflate = 1
	godotModeZstd    = 2
	godotModeGzip    = 3
)

var errInvalidGodotBlock = errors.New("a compressed Godot resource has an invalid block or an unsupported mode")

var getBlockDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxGodotBlockSize))
})

func isCompressedGodotResource(file asset) bool {
	return strings.HasPrefix(file.header, godotCompressedSignature)
}

func (i *Index) searchCompressedGodotResource(file asset) Result {
	content := newBoundedReader(newGodotDecompressor(file.content))
	file.content = content
	return Result{Paths: i.searchGodotResource(file).Paths, IsComplete: content.err == nil}
}

// godotDecompressor reads the format of FileAccessCompressed: a header, the compressed size of each block, the blocks.
type godotDecompressor struct {
	source io.Reader
	mode   uint32
	// blockSizes has the blocks that are still to be read. It is nil until the header has been read.
	blockSizes []uint32
	// block is the unread part of the current block.
	block []byte
}

func newGodotDecompressor(source io.Reader) io.Reader { return &godotDecompressor{source: source} }

func (d *godotDecompressor) Read(buffer []byte) (int, error) {
	if d.blockSizes == nil && d.readHeader() != nil {
		return 0, errInvalidGodotBlock
	}
	for len(d.block) == 0 {
		if len(d.blockSizes) == 0 {
			return 0, io.EOF
		}
		var err error
		if d.block, err = d.readBlock(d.blockSizes[0]); err != nil {
			return 0, errInvalidGodotBlock // err may be io.EOF, which would hide a truncation.
		}
		d.blockSizes = d.blockSizes[1:]
	}
	count := copy(buffer, d.block)
	d.block = d.block[count:]
	return count, nil
}

func (d *godotDecompressor) readHeader() error {
	var header struct{ Signature, Mode, BlockSize, TotalSize uint32 }
	if err := binary.Read(d.source, binary.LittleEndian, &header); err != nil {
		return err
	}
	if header.BlockSize == 0 || header.BlockSize > maxGodotBlockSize || header.TotalSize/header.BlockSize >= maxGodotBlockCount {
		return errInvalidGodotBlock
	}
	d.mode, d.blockSizes = header.Mode, make([]uint32, header.TotalSize/header.BlockSize+1)
	return binary.Read(d.source, binary.LittleEndian, d.blockSizes)
}

func (d *godotDecompressor) readBlock(size uint32) ([]byte, error) {
	if size > maxGodotBlockSize {
		return nil, errInvalidGodotBlock
	}
	compressed := make([]byte, size)
	if _, err := io.ReadFull(d.source, compressed); err != nil {
		return nil, err
	}
	var block io.Reader
	var err error
	switch d.mode {
	case godotModeZstd:
		decoder, err := getBlockDecoder()
		if err != nil {
			return nil, err
		}
		return decoder.DecodeAll(compressed, nil)
	case godotModeDeflate:
		block, err = zlib.NewReader(bytes.NewReader(compressed))
	case godotModeGzip:
		block, err = gzip.NewReader(bytes.NewReader(compressed))
	default:
		err = errInvalidGodotBlock
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(block, maxGodotBlockSize))
}
