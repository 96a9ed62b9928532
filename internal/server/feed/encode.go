package feed

import (
	"encoding/json"
	"strconv"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// recordOverheadBytes exceeds the mean length of a record without its path.
const recordOverheadBytes = 160

// estimateTextSize returns about the length of the result of appendRecords.
func estimateTextSize(files []*state.VersionedFile) (byteCount int) {
	for _, file := range files {
		byteCount += recordOverheadBytes + len(file.Path)
	}
	return byteCount
}

// appendRecords appends the elements of a JSON array of the records of files.
func appendRecords(text []byte, files []*state.VersionedFile) []byte {
	for index, file := range files {
		if index > 0 {
			text = append(text, ',')
		}
		text = appendRecord(text, file.RenderRecord())
	}
	return text
}

// appendRecord appends what api.MarshalJSON returns, without reflection and without allocating.
func appendRecord(text []byte, record api.Record) []byte {
	text = appendString(append(text, `{"path":`...), api.EncodePath(record.Path))
	text = strconv.AppendUint(append(text, `,"version":`...), record.Version, 10)
	text = appendString(append(text, `,"state":`...), string(record.State))
	text = appendString(append(text, `,"owner":`...), record.Owner)
	text = appendString(append(text, `,"scope":`...), record.Scope)
	text = appendOptionalString(text, `,"lock_id":`, record.LockID)
	text = appendOptionalString(text, `,"branch":`, record.Branch)
	if !record.LockedAt.IsZero() {
		text = append(record.LockedAt.AppendFormat(append(text, `,"locked_at":"`...), time.RFC3339Nano), '"')
	}
	text = appendOptionalString(text, `,"head_revision":`, record.HeadRevision)
	text = appendOptionalString(text, `,"head_content":`, record.HeadContent)
	return append(text, '}')
}

func appendOptionalString(text []byte, name, value string) []byte {
	if value == "" {
		return text
	}
	return appendString(append(text, name...), value)
}

// isPlainByte marks the bytes that json.Marshal copies whatever their neighbors are.
var isPlainByte = func() (isPlain [256]bool) {
	for character := byte(' '); character <= '~'; character++ {
		encoded, _ := json.Marshal(string(character)) // A string never fails.
		isPlain[character] = len(encoded) == len(`"x"`)
	}
	return isPlain
}()

func appendString(text []byte, value string) []byte {
	for index := range len(value) {
		if !isPlainByte[value[index]] {
			encoded, _ := json.Marshal(value) // A string never fails.
			return append(text, encoded...)
		}
	}
	return append(append(append(text, '"'), value...), '"')
}
