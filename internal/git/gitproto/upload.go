package gitproto

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// UploadRequest is a request to upload-pack. At most one field is set; none is
// for a request that is only a flush packet.
type UploadRequest struct {
	ListRefs *ListRefsRequest
	Fetch    *FetchRequest
}

// SmallBlobsFilter is the argument of a fetch that asks only for the blobs of fewer than SmallBlobLimit bytes, as LFS pointers are.
const (
	SmallBlobsFilter = "filter blob:limit=256"
	SmallBlobLimit   = 256
)

// MaxWantedRefs limits FetchRequest.WantedRefNames.
const MaxWantedRefs = 8

// FetchRequest summarizes a fetch, so that the server can answer it, or prepare
// the repository before git upload-pack reads the same bytes.
type FetchRequest struct {
	Wants, Haves []oid.ID
	// WantedRefNames are the arguments of "want-ref". The server sets ResolvedRefs to those that it has, for the reply.
	WantedRefNames []string
	ResolvedRefs   []Ref
	// Shallows are the commits whose parents the client lacks.
	Shallows []oid.ID
	// IsDone reports that the client offers no further haves.
	IsDone bool
	// AcceptsThinPack and AcceptsOffsetDeltas are set in version 2 only.
	AcceptsThinPack, AcceptsOffsetDeltas bool
	// OmitsBlobs reports the filter blob:none.
	OmitsBlobs bool
	// KeepsSmallBlobs reports SmallBlobsFilter, which also sets OmitsBlobs.
	KeepsSmallBlobs bool
	// HasDepthOne reports the argument "deepen 1".
	HasDepthOne bool
	// HasOtherArguments reports an argument that changes the reply and that the fields above do not describe.
	HasOtherArguments bool
	// IncludesTags asks for the annotated tags of the objects that are sent. A
	// single-branch clone gets its tags in no other way.
	IncludesTags bool
	// NeedsRefs reports an argument that git upload-pack resolves against the
	// refs in the Git directory.
	NeedsRefs bool
}

// IsVersion2 reports whether the value of a Git-Protocol header selects
// version 2. Clients that ask for version 1 accept version 0.
func IsVersion2(protocolHeader string) bool {
	return slices.Contains(strings.Split(protocolHeader, ":"), "version=2")
}

// ParseUploadRequest parses the whole body of a stateless upload-pack request.
func ParseUploadRequest(body []byte, isVersion2 bool) (UploadRequest, error) {
	if string(body) == FlushPacket {
		return UploadRequest{}, nil
	}
	reader := NewReader(bytes.NewReader(body))
	parse := parseVersion0Fetch
	if isVersion2 {
		parse = parseVersion2Command
	}
	request, err := parse(reader)
	switch {
	case err != nil:
		return UploadRequest{}, err
	case reader.byteCount != int64(len(body)):
		return UploadRequest{}, newMalformedError("%d bytes follow the command", int64(len(body))-reader.byteCount)
	case request.Fetch != nil && len(request.Fetch.Wants)+len(request.Fetch.WantedRefNames) == 0:
		return UploadRequest{}, newMalformedError("the fetch has no want line")
	}
	return request, nil
}

func parseVersion0Fetch(reader *Reader) (UploadRequest, error) {
	fetch := &FetchRequest{}
	for {
		kind, line, err := reader.ReadLine()
		if errors.Is(err, io.EOF) {
			return UploadRequest{Fetch: fetch}, nil
		}
		if err == nil && kind == KindData {
			err = fetch.addArgument(line)
		}
		if err != nil {
			return UploadRequest{}, err
		}
	}
}

func parseVersion2Command(reader *Reader) (request UploadRequest, err error) {
	var command string
	kind, err := reader.readSection("capability list", func(line []byte) error {
		if name, ok := bytes.CutPrefix(line, []byte("command=")); ok {
			command = string(name)
		}
		return checkObjectFormat(string(line))
	})
	if err != nil {
		return request, err
	}
	var addArgument func(line []byte) error
	switch command {
	case "ls-refs":
		request.ListRefs = &ListRefsRequest{}
		defer request.ListRefs.removeRedundantPrefixes()
		addArgument = request.ListRefs.addArgument
	case "fetch":
		request.Fetch = &FetchRequest{}
		addArgument = request.Fetch.addArgument
	default:
		return request, newMalformedError("unknown command %.80q", command)
	}
	if kind == KindDelimiter {
		err = reader.readFinalSection("argument list", addArgument)
	}
	return request, err
}

// addArgument records one line of a fetch. git upload-pack validates the
// arguments that do not affect the summary.
func (f *FetchRequest) addArgument(line []byte) error {
	keyword, value, _ := bytes.Cut(line, []byte(" "))
	switch string(keyword) {
	case "want":
		// In version 0, capabilities follow the first id.
		idText, capabilities, _ := bytes.Cut(value, []byte(" "))
		id, err := parseID(idText)
		f.Wants = append(f.Wants, id)
		f.NeedsRefs = f.NeedsRefs || bytes.Contains(capabilities, []byte("deepen-relative"))
		f.IncludesTags = f.IncludesTags || bytes.Contains(capabilities, []byte("include-tag"))
		return err
	case "want-ref":
		if f.WantedRefNames = append(f.WantedRefNames, string(value)); len(f.WantedRefNames) > MaxWantedRefs {
			return newMalformedError("the fetch has more than %d want-ref lines", MaxWantedRefs)
		}
		return nil
	case "have":
		id, err := parseID(value)
		f.Haves = append(f.Haves, id)
		return err
	case "shallow":
		id, err := parseID(value)
		f.Shallows = append(f.Shallows, id)
		return err
	case "deepen-not", "deepen-relative":
		f.NeedsRefs = true
	case "filter":
		// A sparse filter, alone or in a combination, may name its blob as REF:PATH.
		f.NeedsRefs = f.NeedsRefs || bytes.Contains(value, []byte("sparse"))
	}
	switch string(line) {
	case "done":
		f.IsDone = true
	case "thin-pack":
		f.AcceptsThinPack = true
	case "ofs-delta":
		f.AcceptsOffsetDeltas = true
	case "filter blob:none":
		f.OmitsBlobs = true
	case SmallBlobsFilter:
		f.OmitsBlobs, f.KeepsSmallBlobs = true, true
	case "deepen 1":
		f.HasDepthOne = true
	case "include-tag":
		f.IncludesTags = true
	case "no-progress":
	default:
		f.HasOtherArguments = true
	}
	return nil
}
