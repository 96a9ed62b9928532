// Package lockjson encodes replies as JSON, and the locks in them without reflection, which
// is ten times as fast. Each grant and release encodes its locks for the client and for the state.
//
// Invariant: the result is that of api.MarshalJSON without HTML escaping.
package lockjson

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"causal.example/causal/api"
)

// usualLockSize is the length of most encoded locks, without their path.
const usualLockSize = 160

// Appender is a reply that encodes itself with this package.
type Appender interface {
	AppendJSON(text []byte) ([]byte, error)
}

// Append appends any value to text.
func Append(text []byte, value any) ([]byte, error) {
	switch value := value.(type) {
	case Appender:
		return value.AppendJSON(text)
	case *api.Lock:
		return appendLock(text, value)
	case []api.Lock:
		return appendLocks(text, value)
	case api.LockList:
		if len(value.Waiters) == 0 && len(value.Replacements) == 0 {
			text, err := appendLocks(append(text, `{"locks":`...), value.Locks)
			return append(text, '}'), err
		}
	case api.ReleaseReply:
		if value.Gone != nil && len(value.Gone) == 0 {
			return appendRelease(text, value)
		}
	}
	return appendByReflection(text, value)
}

// appendByReflection leaves "&&" in a suggested command readable. No reply is ever interpreted as HTML.
func appendByReflection(text []byte, value any) ([]byte, error) {
	encoded, err := api.MarshalWith(func(value any) ([]byte, error) {
		var buffer bytes.Buffer
		encoder := json.NewEncoder(&buffer)
		encoder.SetEscapeHTML(false)
		err := encoder.Encode(value)
		return bytes.TrimSuffix(buffer.Bytes(), []byte("\n")), err
	}, value)
	return append(text, encoded...), err
}

func appendRelease(text []byte, reply api.ReleaseReply) ([]byte, error) {
	text, err := appendLocks(append(text, `{"released":`...), reply.Released)
	text = append(text, `,"gone":[]`...)
	if reply.Version != 0 {
		text = strconv.AppendUint(append(text, `,"version":`...), reply.Version, 10)
	}
	return append(text, '}'), err
}

func appendLocks(text []byte, locks []api.Lock) (_ []byte, err error) {
	if len(locks) == 0 {
		return appendByReflection(text, locks)
	}
	size := 0
	for index := range locks {
		size += usualLockSize + len(locks[index].Path)
	}
	text = slices.Grow(text, size)
	for index, separator := 0, byte('['); index < len(locks) && err == nil; index, separator = index+1, ',' {
		text, err = appendLock(append(text, separator), &locks[index])
	}
	return append(text, ']'), err
}

func appendLock(text []byte, lock *api.Lock) ([]byte, error) {
	if lock == nil || lock.LockedAt.Location() != time.UTC {
		return appendByReflection(text, lock)
	}
	text = appendString(append(text, `{"id":`...), lock.ID)
	text = appendString(append(text, `,"path":`...), api.EncodePath(lock.Path))
	text, err := lock.LockedAt.AppendText(append(text, `,"locked_at":"`...))
	text = appendString(append(text, `","owner":{"name":`...), lock.Owner.Name)
	text = appendString(append(text, `},"scope":`...), lock.Scope)
	text = appendString(append(text, `,"branch":`...), lock.Branch)
	if lock.WorkingCopy != (api.WorkingCopy{}) {
		text = appendString(append(text, `,"working_copy":{"id":`...), lock.WorkingCopy.ID)
		if lock.WorkingCopy.Description != "" {
			text = appendString(append(text, `,"description":`...), lock.WorkingCopy.Description)
		}
		text = append(text, '}')
	}
	return append(text, '}'), err
}

func appendString(text []byte, value string) []byte {
	for index := range len(value) {
		if character := value[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			text, _ = appendByReflection(text, value) // A string cannot fail.
			return text
		}
	}
	return append(append(append(text, '"'), value...), '"')
}
