package gitproto

import (
	"io"

	"causal.example/causal/internal/git/oid"
)

// AppendReplyHeader appends the version 2 reply to f up to its pack. common lists
// the haves that the server has. If hasPack is false, the reply is complete.
// Otherwise multiplexed packets and a flush packet must follow.
func (f *FetchRequest) AppendReplyHeader(buffer []byte, common []oid.ID, hasPack bool) []byte {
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
	return AppendPacket(buffer, "packfile\n")
}

// NewPackWriter returns a writer that multiplexes a pack onto destination.
func NewPackWriter(destination io.Writer) io.Writer { return &packWriter{destination: destination} }

type packWriter struct {
	destination io.Writer
	buffer      []byte
}

func (p *packWriter) Write(data []byte) (int, error) {
	p.buffer = AppendSideband(p.buffer[:0], BandData, data)
	if _, err := p.destination.Write(p.buffer); err != nil {
		return 0, err
	}
	return len(data), nil
}
