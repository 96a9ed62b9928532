// Package assets has the parts of the workload "assets" that need no cluster: the files, their edits,
// the statistics, and the plain file server that serves as a baseline.
package assets

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
)

const mebibyte = 1 << 20

// Kind determines a file's content, and what an edit changes.
type Kind string

// The kinds of files.
const (
	// Compressible content shrinks to about a quarter. An edit replaces all of it.
	Compressible Kind = "compressible"
	// Patched content is incompressible. An edit overwrites a hundredth of each MiB in place.
	Patched Kind = "patched"
	// Replaced content is incompressible. An edit replaces all of it.
	Replaced Kind = "replaced"
)

// Kinds lists every Kind.
var Kinds = []Kind{Compressible, Patched, Replaced}

// File is an asset. Its fields and a version number determine its content.
type File struct {
	Path string
	Kind Kind
	Size int64
}

// Open returns the content after version edits. It needs one MiB of memory for any Size.
func (f File) Open(version int) io.Reader {
	return &contentReader{file: f, version: version, buffer: make([]byte, mebibyte)}
}

type contentReader struct {
	file    File
	version int
	// offset is that of the block after unread, which is a part of buffer.
	offset int64
	buffer []byte
	unread bytes.Reader
}

func (r *contentReader) Read(output []byte) (int, error) {
	if r.unread.Len() == 0 && r.offset < r.file.Size {
		block := r.buffer[:min(mebibyte, r.file.Size-r.offset)]
		r.fillBlock(block)
		r.unread.Reset(block)
		r.offset += int64(len(block))
	}
	return r.unread.Read(output)
}

// newSource returns the generator for one version of the block at r.offset. Its Read never fails.
func (r *contentReader) newSource(version int) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%s %d %d", r.file.Path, r.offset, version)))
}

func (r *contentReader) fillBlock(block []byte) {
	switch r.file.Kind {
	case Compressible:
		fillRecords(block, r.newSource(r.version))
	case Patched:
		_, _ = r.newSource(0).Read(block)
		patchSize := max(len(block)/100, 1)
		for version := 1; version <= r.version; version++ {
			source := r.newSource(version)
			_, _ = source.Read(block[rand.New(source).IntN(len(block)-patchSize+1):][:patchSize])
		}
	case Replaced:
		_, _ = r.newSource(r.version).Read(block)
	}
}

// fillRecords fills block with records that each have a random prefix and one of a few templates.
// The templates come from source too, so that a delta against another version finds no match.
func fillRecords(block []byte, source *rand.ChaCha8) {
	const recordSize, prefixSize, templateCount = 64, 12, 16
	var templates [templateCount * recordSize]byte
	_, _ = source.Read(templates[:])
	for len(block) > 0 {
		size := copy(block, templates[source.Uint64()%templateCount*recordSize:][:recordSize])
		_, _ = source.Read(block[:min(prefixSize, size)])
		block = block[size:]
	}
}

// ListSizes returns count ascending sizes from minSize to maxSize, for a count of at least 2. Most are small.
// Their mean is meanSize, or the nearest value that count sizes in that range can have.
func ListSizes(count int, minSize, meanSize, maxSize int64) []int64 {
	sizes := make([]int64, count)
	// The logarithm of a size grows with a power of its index. The sum falls as that exponent rises.
	lowExponent, highExponent := 0.01, 1000.0
	for range 60 {
		exponent, sum := (lowExponent+highExponent)/2, int64(0)
		for index := range sizes {
			fraction := math.Pow(float64(index)/float64(count-1), exponent)
			sizes[index] = int64(math.Round(float64(minSize) * math.Pow(float64(maxSize)/float64(minSize), fraction)))
			sum += sizes[index]
		}
		if sum > meanSize*int64(count) {
			lowExponent = exponent
		} else {
			highExponent = exponent
		}
	}
	return sizes
}
