package gitproto

import (
	"io"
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
	var output []byte
	for m.pending = append(m.pending, data...); len(m.pending) >= headerSize; {
		length, err := strconv.ParseUint(string(m.pending[:headerSize]), 16, 16)
		size := max(int(length), headerSize)
		if err != nil { // A pack without multiplexing has begun.
			output, m.pending, m.packets = append(output, m.pending...), nil, nil
		} else if len(m.pending) < size {
			break
		} else if size > headerSize && Band(m.pending[headerSize]) <= BandError {
			output, m.pending, m.packets = append(append(output, m.packets...), m.pending...), nil, nil
		} else {
			output, m.pending = append(output, m.pending[:size]...), m.pending[size:]
		}
	}
	_, err := m.destination.Write(output)
	return len(data), err
}

func appendMessages(buffer []byte, messages []string) []byte {
	for _, message := range messages {
		buffer = AppendSideband(buffer, BandMessage, []byte(SanitizeMessage(message)+"\n"))
	}
	return buffer
}
