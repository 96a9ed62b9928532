// Package oid defines the identifier of a Git object.
//
// Repositories use SHA-1 object names. The zero ID names no object: it is the
// tip of a ref that does not exist and the content of an absent file.
package oid

import (
	"encoding/hex"
	"fmt"
)

// Size is the length of an ID in bytes.
const Size = 20

// ID is a Git object name.
type ID [Size]byte

// Zero is the ID that names no object.
var Zero ID

// Parse decodes 40 hexadecimal digits in either letter case.
func Parse(text string) (ID, error) {
	var id ID
	if len(text) == 2*Size {
		if _, err := hex.Decode(id[:], []byte(text)); err == nil {
			return id, nil
		}
	}
	return Zero, fmt.Errorf("object id %.80q is not %d hexadecimal digits", text, 2*Size)
}

// FromBytes converts a stored ID. An empty slice gives Zero.
func FromBytes(raw []byte) ID {
	var id ID
	copy(id[:], raw)
	return id
}

// Bytes returns the stored form of id, which is empty for Zero.
func (id ID) Bytes() []byte {
	if id.IsZero() {
		return nil
	}
	return id[:]
}

// IsZero reports whether id names no object.
func (id ID) IsZero() bool { return id == Zero }

// String returns id as 40 lower-case hexadecimal digits.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = Parse(string(text))
	return err
}

// Abbreviate returns the first 12 digits of id, for a message.
func (id ID) Abbreviate() string { return id.String()[:12] }
