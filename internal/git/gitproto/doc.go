// Package gitproto encodes and decodes Git's smart protocol, as specified in
// gitprotocol-common(5), gitprotocol-pack(5) and gitprotocol-v2(5).
//
// It knows nothing about HTTP, storage or permissions. Every parser reads
// untrusted input in memory that the limits below bound, and reports malformed
// input with an error that wraps ErrMalformed or ErrTooLarge. Any other error
// comes from the underlying reader.
package gitproto

import (
	"errors"
	"fmt"
)

// Limits on one request.
const (
	// MaxRefNameLength is the limit on the length of a full ref name in bytes.
	MaxRefNameLength = 1024
	// MaxRefComponentLength is the limit on one component of a ref name in bytes. A
	// client stores it in a file name of at most 255 bytes, with the suffix ".lock".
	MaxRefComponentLength = 250
	// MaxPushCommands is the limit on ref updates in one push.
	MaxPushCommands = 200_000
	// MaxPushOptions is the limit on push options in one push.
	MaxPushOptions = 64
	// MaxPushHeaderSize is the limit on the bytes of a push before its pack.
	MaxPushHeaderSize = 48 << 20
	// MaxUploadRequestSize is the limit on a decompressed upload-pack request.
	// It allows about 650,000 want and have lines.
	MaxUploadRequestSize = 32 << 20
)

// agentCapability identifies the server in advertisements.
const agentCapability = "agent=causal"

var (
	// ErrMalformed reports input that violates the protocol.
	ErrMalformed = errors.New("malformed Git request")
	// ErrTooLarge reports input that exceeds one of this package's limits.
	ErrTooLarge = errors.New("oversized Git request")
)

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

func newTooLargeError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrTooLarge, fmt.Sprintf(format, arguments...))
}
