package feed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/gzipsegment"
	"causal.example/causal/internal/state"
)

// eventSize is the largest number of records in one event.
const eventSize = 5000

// Message is an immutable part of a stream of server-sent events.
type Message struct {
	// Text is a complete event or comment.
	Text []byte
	// GetSegment returns Text compressed. Only the first call does the work.
	GetSegment func() *gzipsegment.Segment
	// HasMore reports that another message follows at once, so that this one need not be flushed.
	HasMore bool
}

var heartbeatMessage = newMessage([]byte(": heartbeat\n\n"), false)

func newMessage(text []byte, hasMore bool) *Message {
	return &Message{Text: text, HasMore: hasMore, GetSegment: sync.OnceValue(func() *gzipsegment.Segment { return gzipsegment.Compress(text) })}
}

// page is the set of records that takes a client to end. It is immutable once it is shared.
type page struct {
	// files is in order of version.
	files   []*state.VersionedFile
	end     cursor
	isReset bool
	hasMore bool

	encodeOnce sync.Once
	messages   []*Message
	err        error
}

// RenderRecords returns the API form of files.
func RenderRecords(files []*state.VersionedFile) []api.Record {
	records := make([]api.Record, len(files))
	for index, file := range files {
		records[index] = file.RenderRecord()
	}
	return records
}

// render returns the page's API form, with the records of files.
func (p *page) render(files []*state.VersionedFile) api.Changes {
	return api.Changes{Records: RenderRecords(files), Cursor: p.end.String(), Reset: p.isReset, HasMore: p.hasMore}
}

// getMessages returns the page as one or more events. Only the first call encodes.
func (p *page) getMessages() ([]*Message, error) {
	p.encodeOnce.Do(func() {
		for start := 0; p.err == nil && (start == 0 || start < len(p.files)); start += eventSize {
			part := &page{files: p.files[start:], end: p.end, isReset: p.isReset && start == 0, hasMore: p.hasMore}
			if len(part.files) > eventSize {
				// A client that resumes here gets the whole interrupted command.
				part.end.sequence = part.files[eventSize].Version - 1
				part.files, part.hasMore = part.files[:eventSize], true
			}
			var message *Message
			message, p.err = part.encodeMessage()
			p.messages = append(p.messages, message)
		}
	})
	return p.messages, p.err
}

// encodeMessage returns the page as one event. JSON has no raw line breaks, so
// no path can end the data line.
func (p *page) encodeMessage() (*Message, error) {
	text := bytes.NewBufferString("id: " + p.end.String() + "\ndata: ")
	if err := json.NewEncoder(text).Encode(p.render(p.files)); err != nil {
		return nil, err
	}
	text.WriteByte('\n')
	return newMessage(text.Bytes(), p.hasMore), nil
}

func compareVersions(left, right *state.VersionedFile) int {
	if left.Version != right.Version {
		return cmp.Compare(left.Version, right.Version)
	}
	return cmp.Compare(left.Key, right.Key)
}
