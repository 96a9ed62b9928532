package gitproto

import (
	"encoding/hex"
	"iter"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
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
)

// Ref is an advertised ref.
type Ref = reflist.Ref

// Listing is the set of refs that a client may see.
type Listing struct {
	// Head is the ref that HEAD points to. Its ID is zero while it is unborn.
	Head Ref
	Refs reflist.List
	// StaleRefs names the refs whose tips may lack acknowledged pushes, or is api.StaleMarkAllRefs alone.
	StaleRefs []string
}

// AppendCapabilities appends the version 2 advertisement of upload-pack.
func AppendCapabilities(buffer []byte) []byte {
	for _, line := range []string{"version 2", agentCapability, "ls-refs=unborn", "fetch=shallow filter", "object-format=sha1"} {
		buffer = AppendPacket(buffer, line, "\n")
	}
	return append(buffer, FlushPacket...)
}

// RefFormat is the form of the lines of a RefReply.
type RefFormat int

// Forms of a ref's lines, which differ in how they show Ref.Peeled.
const (
	formatUnpeeled RefFormat = iota
	formatPeeledLine
	formatPeeledAttribute
)

// RefReply is a list of refs. Its encoding is Preamble, each of Runs in Format,
// and a flush packet; they are apart so that a server can cache runs of refs.
type RefReply struct {
	Preamble []byte
	Runs     iter.Seq[[]Ref]
	Format   RefFormat
}

// NewAdvertisement returns the version 0 advertisement of service.
func NewAdvertisement(service Service, listing Listing) RefReply {
	// Only the first line carries the capabilities.
	first, capabilities := Ref{Name: "capabilities^{}"}, receiveCapabilities
	for ref := range listing.Refs.All() {
		first = ref
		break
	}
	format := formatUnpeeled
	if service == UploadPack {
		format, capabilities = formatPeeledLine, uploadCapabilities+" symref=HEAD:"+listing.Head.Name
		if !listing.Head.ID.IsZero() {
			first = Ref{Name: "HEAD", ID: listing.Head.ID}
		}
	}
	runs := func(yield func([]Ref) bool) {
		for run := range listing.Refs.ListRuns("") {
			if run[0].Name == first.Name {
				run = run[1:]
			}
			if len(run) > 0 && !yield(run) {
				return
			}
		}
	}
	preamble := format.appendRef(encodeServiceHeader(service), first, "\x00"+capabilities)
	return RefReply{Preamble: preamble, Runs: runs, Format: format}
}

func encodeServiceHeader(service Service) []byte {
	return append(AppendPacket(nil, "# service=", string(service), "\n"), FlushPacket...)
}

// NewPushAdvertisement returns an advertisement of ReceivePack with a few refs, and with commits that
// the client need not send. haves must not be empty.
func NewPushAdvertisement(refs []Ref, haves []oid.ID) RefReply {
	lines := slices.Clip(refs)
	for _, have := range haves {
		lines = append(lines, Ref{Name: ".have", ID: have})
	}
	preamble := formatUnpeeled.appendRef(encodeServiceHeader(ReceivePack), lines[0], "\x00"+receiveCapabilities)
	return RefReply{Preamble: formatUnpeeled.AppendRefs(preamble, lines[1:]), Runs: func(func([]Ref) bool) {}}
}

// AppendRefs appends the lines of refs.
func (f RefFormat) AppendRefs(buffer []byte, refs []Ref) []byte {
	for _, ref := range refs {
		buffer = f.appendRef(buffer, ref, "")
	}
	return buffer
}

func (f RefFormat) appendRef(buffer []byte, ref Ref, suffix string) []byte {
	switch {
	case f == formatUnpeeled || ref.Peeled.IsZero():
		return appendRefLine(buffer, ref.ID, ref.Name, suffix)
	case f == formatPeeledLine:
		return appendRefLine(appendRefLine(buffer, ref.ID, ref.Name, suffix), ref.Peeled, ref.Name, "^{}")
	default:
		return appendRefLine(buffer, ref.ID, ref.Name, suffix+" peeled:"+ref.Peeled.String())
	}
}

func appendRefLine(buffer []byte, id oid.ID, name, suffix string) []byte {
	start := len(buffer)
	buffer = append(hex.AppendEncode(beginPacket(buffer), id[:]), ' ')
	return endPacket(append(append(append(buffer, name...), suffix...), '\n'), start)
}
