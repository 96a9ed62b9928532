package httpapi

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lockjson"
	"causal.example/causal/internal/storage/state"
)

// lockChunkSize makes a chunk's text about as long as the DEFLATE window, so
// compressing chunks separately costs little.
const lockChunkSize = 128

// lockChunk is a run of elements of a JSON array of locks.
type lockChunk struct {
	files []*state.VersionedFile

	// hasExactPaths keeps the control characters of paths. git lfs locks would
	// print them to another user's terminal.
	hasExactPaths bool

	// holders returns the sorted logins that hold files.
	holders func() []string

	fragment fragment

	// liveFiles is scratch space for the lockCache that has this chunk.
	liveFiles []*state.VersionedFile
}

// appendChunks divides files into chunks.
func appendChunks(chunks []*lockChunk, files []*state.VersionedFile) []*lockChunk {
	for run := range slices.Chunk(files, lockChunkSize) {
		// The copy keeps a long-lived chunk from retaining its neighbors' files.
		chunk := &lockChunk{files: slices.Clone(run)}
		chunk.holders, chunk.fragment.encode = sync.OnceValue(chunk.listHolders), chunk.encodeText
		chunks = append(chunks, chunk)
	}
	return chunks
}

func (c *lockChunk) listHolders() []string {
	holders := make([]string, len(c.files))
	for index, file := range c.files {
		holders[index] = file.Lock.Holder
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// splitByHolder separates user's locks from the others, reusing each chunk that has none of user's.
func splitByHolder(chunks []*lockChunk, user string) (ours, theirs []*lockChunk) {
	var ourFiles, theirFiles []*state.VersionedFile
	for _, chunk := range chunks {
		if _, hasUser := slices.BinarySearch(chunk.holders(), user); !hasUser {
			theirs = append(theirs, chunk)
			continue
		}
		for _, file := range chunk.files {
			if file.Lock.Holder == user {
				ourFiles = append(ourFiles, file)
			} else {
				theirFiles = append(theirFiles, file)
			}
		}
	}
	return appendChunks(nil, ourFiles), appendChunks(theirs, theirFiles)
}

// encodeText returns the locks as JSON objects between commas.
func (c *lockChunk) encodeText() ([]byte, error) {
	locks := make([]api.Lock, len(c.files))
	for index, file := range c.files {
		locks[index] = *file.RenderLock(file.Scope)
		if !c.hasExactPaths {
			locks[index].Path = strings.Map(replaceControlCharacter, file.Path)
			locks[index].WorkingCopy = api.WorkingCopy{} // Git LFS ignores it, and it would double the list's size.
		}
	}
	text, err := lockjson.Append(nil, locks)
	return bytes.Trim(text, "[]"), err
}

func replaceControlCharacter(character rune) rune {
	if unicode.IsControl(character) {
		return unicode.ReplacementChar
	}
	return character
}

// lockArray is one member of a reply whose value is an array of locks.
type lockArray struct {
	name   string
	chunks []*lockChunk
}

// writeLockList streams a JSON object that has arrays and, if set, nextCursor.
func (h *Handler) writeLockList(call *exchange, nextCursor string, arrays ...lockArray) error {
	call.setJSONContentType()
	isLong := slices.ContainsFunc(arrays, func(array lockArray) bool { return len(array.chunks) > 1 })
	writer := newFragmentWriter(call, isLong)
	separator := "{"
	for _, array := range arrays {
		writer.writeText(separator + `"` + array.name + `":[`)
		for index, chunk := range array.chunks {
			if index > 0 {
				writer.writeFragment(commaFragment)
			}
			writer.writeFragment(&chunk.fragment)
		}
		separator = "],"
	}
	if nextCursor != "" {
		writer.writeText(`],"next_cursor":"` + nextCursor + "\"}\n")
	} else {
		writer.writeText("]}\n")
	}
	return writer.finish()
}

var commaFragment = newTextFragment(",")
