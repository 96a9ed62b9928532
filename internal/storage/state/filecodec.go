package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// File and Link are read and written by every lock request, and a replica keeps
// hundreds of thousands decoded. Their encoding is positional, so that decoding
// makes all strings of a record share one allocation. A new field goes at the end.

var errTruncatedRecord = errors.New("record is truncated")

// MarshalBinary implements encoding.BinaryMarshaler.
func (f File) MarshalBinary() ([]byte, error) { return f.appendFields(nil), nil }

// A File is stored as a CBOR byte string. These are its first bytes if the length takes one more byte, or two.
const shortBytesHeader, longBytesHeader = 0x58, 0x59

// appendEncoded appends what recordEncoder returns for f, without reflection in the usual case.
func (f *File) appendEncoded(encoded []byte) []byte {
	start := len(encoded)
	encoded = f.appendFields(append(encoded, shortBytesHeader, 0))
	switch length := len(encoded) - start - 2; {
	case length < 24 || length > math.MaxUint16:
		return append(encoded[:start], must(recordEncoder.Marshal(encoded[start+2:]))...)
	case length <= math.MaxUint8:
		encoded[start+1] = byte(length)
		return encoded
	default:
		encoded[start], encoded[start+1] = longBytesHeader, byte(length)
		return slices.Insert(encoded, start+1, byte(length>>8))
	}
}

// decode is the inverse of appendEncoded.
func (f *File) decode(encoded []byte) error {
	switch {
	case len(encoded) > 2 && encoded[0] == shortBytesHeader && int(encoded[1]) == len(encoded)-2:
		return f.UnmarshalBinary(encoded[2:])
	case len(encoded) > 3 && encoded[0] == longBytesHeader && int(binary.BigEndian.Uint16(encoded[1:])) == len(encoded)-3:
		return f.UnmarshalBinary(encoded[3:])
	default:
		return recordDecoder.Unmarshal(encoded, f)
	}
}

func (f *File) appendFields(encoded []byte) []byte {
	fields := recordWriter(encoded)
	fields.writeString(f.Path)
	fields.writeNumber(int64(f.LinkCount))
	fields.writeString(f.ReleasedLockID)
	fields.writeLock(f.Lock)
	fields.writeLink(f.Head, f.Path)
	if f.HasMoves {
		fields.writeBool(true)
	}
	return fields
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (f *File) UnmarshalBinary(encoded []byte) error {
	fields := recordReader{encoded: encoded, text: string(encoded)}
	*f = File{Path: fields.readString(), LinkCount: int(fields.readNumber()), ReleasedLockID: fields.readString()}
	f.Lock = fields.readLock()
	f.Head = fields.readLink(f.Path)
	f.HasMoves = fields.offset < len(encoded) && fields.readBool()
	return fields.err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l Link) MarshalBinary() ([]byte, error) {
	var fields recordWriter
	fields.writeLink(l, "")
	if l.RetractedBy != "" { // A File omits this field, because a head is never void.
		fields.writeString(l.RetractedBy)
	}
	return fields, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *Link) UnmarshalBinary(encoded []byte) error {
	fields := recordReader{encoded: encoded, text: string(encoded)}
	*l = fields.readLink("")
	if fields.offset < len(encoded) {
		l.RetractedBy = fields.readString()
	}
	return fields.err
}

type recordWriter []byte

func (w *recordWriter) writeNumber(number int64) { *w = binary.AppendVarint(*w, number) }

func (w *recordWriter) writeString(text string) {
	w.writeNumber(int64(len(text)))
	*w = append(*w, text...)
}

func (w *recordWriter) writeBool(isSet bool) {
	if isSet {
		w.writeNumber(1)
	} else {
		w.writeNumber(0)
	}
}

func (w *recordWriter) writeTime(instant time.Time) {
	if w.writeBool(!instant.IsZero()); !instant.IsZero() {
		w.writeNumber(instant.Unix())
	}
}

// writeLink omits the link's path if it equals filePath.
func (w *recordWriter) writeLink(link Link, filePath string) {
	w.writeNumber(int64(link.Index))
	w.writeString(string(link.Revision.Bytes()))
	w.writeString(string(link.Content.Bytes()))
	w.writeString(link.Author)
	w.writeString(link.Branch)
	w.writeTime(link.Time)
	w.writeBool(link.IsRepeated)
	w.writeLinkOptions(link.Link)
	if w.writeBool(link.Path != filePath); link.Path != filePath {
		w.writeString(link.Path)
	}
}

// Bits of a link's options. State format 1 has only optionVoid.
const (
	optionVoid = 1 << iota
	optionSymlink
	optionOldTip
	optionBaseIndex
	optionMove
)

// writeLinkOptions writes a set of bits, followed by the rare fields that they announce.
func (w *recordWriter) writeLinkOptions(link chain.Link) {
	var options int64
	flags := [...]bool{link.IsVoid, link.IsSymlink, !link.OldTip.IsZero(), link.BaseIndex != 0, link.IsMoved()}
	for bit, isSet := range flags {
		if isSet {
			options |= 1 << bit
		}
	}
	w.writeNumber(options)
	if options&optionOldTip != 0 {
		w.writeString(string(link.OldTip.Bytes()))
	}
	if options&optionBaseIndex != 0 {
		w.writeNumber(int64(link.BaseIndex))
	}
	if options&optionMove != 0 {
		w.writeString(string(link.Move.Next.Key))
		w.writeNumber(int64(link.Move.Next.Index))
		w.writeNumber(int64(link.Move.OldAsset))
		w.writeNumber(int64(link.Move.NewAsset))
		w.writeBool(link.Move.IsRedirector)
	}
}

// recordReader returns zero values after its first error.
type recordReader struct {
	encoded []byte
	// text is a copy of encoded, of which the returned strings are parts.
	text   string
	offset int
	err    error
}

func (r *recordReader) readNumber() int64 {
	number, length := binary.Varint(r.encoded[r.offset:])
	if length <= 0 {
		r.offset, r.err = len(r.encoded), errTruncatedRecord
		return 0
	}
	r.offset += length
	return number
}

func (r *recordReader) readString() string {
	length := r.readNumber()
	if length < 0 || length > int64(len(r.text)-r.offset) {
		r.offset, r.err = len(r.encoded), errTruncatedRecord
		return ""
	}
	r.offset += int(length)
	return r.text[r.offset-int(length) : r.offset]
}

func (r *recordReader) readBool() bool { return r.readNumber() != 0 }

func (r *recordReader) readID() (id oid.ID) {
	copy(id[:], r.readString())
	return id
}

func (r *recordReader) readTime() time.Time {
	if !r.readBool() {
		return time.Time{}
	}
	return time.Unix(r.readNumber(), 0).UTC()
}

func (r *recordReader) readLink(filePath string) Link {
	link := Link{Path: filePath, Link: chain.Link{
		Index: int(r.readNumber()), Revision: r.readID(), Content: r.readID(), Author: r.readString(), Branch: r.readString(),
		Time: r.readTime(), IsRepeated: r.readBool(),
	}}
	options := r.readNumber()
	link.IsVoid, link.IsSymlink = options&optionVoid != 0, options&optionSymlink != 0
	if options&optionOldTip != 0 {
		link.OldTip = r.readID()
	}
	if options&optionBaseIndex != 0 {
		link.BaseIndex = int(r.readNumber())
	}
	if options&optionMove != 0 {
		link.Move.Next = chain.LinkID{Key: filekey.Key(r.readString()), Index: int(r.readNumber())}
		link.Move.MoveRole = chain.MoveRole{
			OldAsset: int(r.readNumber()), NewAsset: int(r.readNumber()), IsRedirector: r.readBool(),
		}
	}
	if r.readBool() {
		link.Path = r.readString()
	}
	return link
}
