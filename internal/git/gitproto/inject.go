package gitproto

import (
	"io"
	"slices"
	"strconv"
)

// InjectMessages returns a writer that copies the output of upload-pack to
// destination and adds messages for the user before its first multiplexed
// packet. A reply without such a packet is copied unchanged.
func InjectMessages(destination io.Writer, messages []string) io.Writer {
	if len(messages) == 0 {
		return destination
	}
	return &messageInjector{destination: destination, packets: appendMessages(nil, messages)}
}

type messageInjector struct {
	destination io.Writer
	// packets is nil once the rest of the stream is copied as it is.
	packets []byte
	// pending is the start of an incomplete packet.
	pending []byte
}

func (m *messageInjector) Write(data []byte) (int, error) {
	if m.packets == nil {
		return m.destination.Write(data)
	}
	m.pending = append(m.pending, data...)
	copiedSize := 0
	for rest := m.pending; len(rest) >= headerSize; rest = m.pending[copiedSize:] {
		length, err := strconv.ParseUint(string(rest[:headerSize]), 16, 16)
		size := max(int(length), headerSize)
		if err != nil { // A pack without multiplexing has begun.
			copiedSize, m.packets = len(m.pending), nil
			break
		}
		if len(rest) < size {
			break
		}
		if size > headerSize && Band(rest[headerSize]) <= BandError {
			m.pending = slices.Insert(m.pending, copiedSize, m.packets...)
			copiedSize, m.packets = len(m.pending), nil
			break
		}
		copiedSize += size
	}
	_, err := m.destination.Write(m.pending[:copiedSize])
	m.pending = m.pending[copiedSize:]
	return len(data), err
}

func appendMessages(buffer []byte, messages []string) []byte {
	for _, message := range messages {
		buffer = AppendSideband(buffer, BandMessage, []byte(SanitizeMessage(message)+"\n"))
	}
	return buffer
}
