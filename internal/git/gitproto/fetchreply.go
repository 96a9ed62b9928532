package gitproto

import (
	"fmt"
	"io"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// AppendReplyHeader appends the version 2 reply to f up to its pack. common lists
// the haves that the server has. If hasPack is false, the reply is complete.
// Otherwise multiplexed packets and a flush packet must follow.
func (f *FetchRequest) AppendReplyHeader(buffer []byte, common, newShallows []oid.ID, hasPack bool) []byte {
	if !f.IsDone {
		if buffer = AppendPacket(buffer, "acknowledgments\n"); len(common) == 0 {
			buffer = AppendPacket(buffer, "NAK\n")
		}
		for _, id := range common {
			buffer = AppendPacket(buffer, "ACK ", id.String(), "\n")
		}
		if !hasPack {
			return append(buffer, FlushPacket...)
		}
		buffer = append(AppendPacket(buffer, "ready\n"), DelimiterPacket...)
	}
	if f.HasDepthOne {
		buffer = AppendPacket(buffer, "shallow-info\n")
		for _, id := range newShallows {
			buffer = AppendPacket(buffer, "shallow ", id.String())
		}
		buffer = append(buffer, DelimiterPacket...)
	}
	if len(f.ResolvedRefs) > 0 {
		buffer = AppendPacket(buffer, "wanted-refs\n")
		for _, ref := range f.ResolvedRefs {
			buffer = AppendPacket(buffer, ref.ID.String(), " ", ref.Name, "\n")
		}
		buffer = append(buffer, DelimiterPacket...)
	}
	return AppendPacket(buffer, "packfile\n")
}

// NewPackWriter returns a writer that multiplexes a pack onto destination, which should be buffered.
func NewPackWriter(destination io.Writer) io.Writer { return packWriter{destination} }

type packWriter struct{ destination io.Writer }

func (p packWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, MaxPayloadSize-1) {
		if _, err := fmt.Fprintf(p.destination, "%04x%c", headerSize+1+len(chunk), BandData); err != nil {
			return 0, err
		}
		if _, err := p.destination.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
