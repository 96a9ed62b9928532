package gitproto

import (
	"encoding/hex"
	"io"
	"iter"

	"causal.example/causal/internal/oid"
)

// Service names one of Git's two server programs.
type Service string

// Services of the smart protocol.
const (
	UploadPack  Service = "git-upload-pack"
	ReceivePack Service = "git-receive-pack"
)

const (
	receiveCapabilities = "report-status delete-refs side-band-64k quiet atomic ofs-delta push-options " +
		"object-format=sha1 " + agentCapability
	uploadCapabilities = "multi_ack multi_ack_detailed no-done thin-pack side-band side-band-64k ofs-delta " +
		"shallow deepen-since deepen-not deepen-relative no-progress include-tag " +
		"allow-tip-sha1-in-want allow-reachable-sha1-in-want filter object-format=sha1 " + agentCapability

	// listingChunkSize is the number of bytes of a ref listing per write.
	listingChunkSize = 32 << 10
)

// Ref is an advertised ref.
type Ref struct {
	Name string
	ID   oid.ID
	// Peeled is the object that an annotated tag points to, and otherwise zero.
	Peeled oid.ID
}

// Listing is the set of refs that a client may see.
type Listing struct {
	// Head is the ref that HEAD points to. Its ID is zero while it is unborn.
	Head Ref
	// Refs yields the refs in name order.
	Refs iter.Seq[Ref]
}

// AppendCapabilities appends the version 2 advertisement of upload-pack.
func AppendCapabilities(buffer []byte) []byte {
	for _, line := range []string{"version 2", agentCapability, "ls-refs=unborn", "fetch=shallow filter", "object-format=sha1"} {
		buffer = AppendPacket(buffer, line, "\n")
	}
	return append(buffer, FlushPacket...)
}

// AppendServiceHeader appends the packets that open a version 0 advertisement over HTTP.
func AppendServiceHeader(buffer []byte, service Service) []byte {
	return append(AppendPacket(buffer, "# service=", string(service), "\n"), FlushPacket...)
}

// WriteAdvertisement writes the version 0 advertisement of service.
func WriteAdvertisement(destination io.Writer, service Service, listing Listing) error {
	writer := listingWriter{destination: destination, buffer: AppendServiceHeader(nil, service)}
	// Only the first line carries the capabilities.
	capabilities := "\x00" + receiveCapabilities
	if service == UploadPack {
		capabilities = "\x00" + uploadCapabilities + " symref=HEAD:" + listing.Head.Name
		if !listing.Head.ID.IsZero() {
			writer.writeLine(listing.Head.ID, "HEAD", capabilities)
			capabilities = ""
		}
	}
	for ref := range listing.Refs {
		writer.writeLine(ref.ID, ref.Name, capabilities)
		capabilities = ""
		if service == UploadPack && !ref.Peeled.IsZero() {
			writer.writeLine(ref.Peeled, ref.Name, "^{}")
		}
	}
	if capabilities != "" {
		writer.writeLine(oid.Zero, "capabilities^{}", capabilities)
	}
	return writer.finish()
}

// listingWriter writes lines of the form "ID NAME SUFFIX" in large chunks. It
// discards everything after the first error, which finish returns.
type listingWriter struct {
	destination io.Writer
	buffer      []byte
	err         error
}

func (w *listingWriter) writeLine(id oid.ID, name, suffix string) {
	start := len(w.buffer)
	w.buffer = append(hex.AppendEncode(beginPacket(w.buffer), id[:]), ' ')
	w.buffer = append(append(w.buffer, name...), suffix...)
	w.buffer = endPacket(append(w.buffer, '\n'), start)
	if len(w.buffer) >= listingChunkSize {
		w.flush()
	}
}

func (w *listingWriter) flush() {
	if w.err == nil {
		_, w.err = w.destination.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

func (w *listingWriter) finish() error {
	w.buffer = append(w.buffer, FlushPacket...)
	w.flush()
	return w.err
}
