package feed

import (
	"bytes"
	"encoding/json"
	"sync"

	"causal.example/causal/internal/gzipsegment"
)

// Message is an immutable part of a stream of server-sent events.
type Message struct {
	// Text is a complete event or comment.
	Text []byte
	// GetSegment returns Text compressed. Only the first call does the work.
	GetSegment func() *gzipsegment.Segment
}

var heartbeatMessage = newMessage([]byte(": heartbeat\n\n"))

func newMessage(text []byte) *Message {
	return &Message{Text: text, GetSegment: sync.OnceValue(func() *gzipsegment.Segment { return gzipsegment.Compress(text) })}
}

// encodeMessage returns the page as one event. JSON has no raw line breaks, so
// no path can end the data line.
func (p page) encodeMessage() (*Message, error) {
	text := bytes.NewBufferString("id: " + p.end.String() + "\ndata: ")
	if err := json.NewEncoder(text).Encode(p.render()); err != nil {
		return nil, err
	}
	text.WriteByte('\n')
	return newMessage(text.Bytes()), nil
}
