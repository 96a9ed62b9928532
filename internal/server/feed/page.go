package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/gzipsegment"
	"causal.example/causal/internal/storage/state"
)

const (
	// eventSize is the largest number of records in one event.
	eventSize = 5000
	// minTightTextSize is the size from which a longer search for matches saves a tenth of the bytes.
	minTightTextSize = 16 << 10
)

// Message is an immutable part of a reply, which many clients may share.
type Message struct {
	// Text is an event or a comment in a stream, and array elements in Changes.
	Text []byte
	// GetSegment returns Text compressed. Only the first call does the work.
	GetSegment func() *gzipsegment.Segment
	// HasMore reports that another message follows at once, so that this one need not be flushed.
	HasMore bool
}

var heartbeatMessage = newMessage([]byte(": heartbeat\n\n"), false)

func newMessage(text []byte, hasMore bool) *Message {
	compress := gzipsegment.Compress
	if len(text) >= minTightTextSize {
		compress = gzipsegment.CompressTightly
	}
	getSegment := sync.OnceValue(func() *gzipsegment.Segment { return compress(text) })
	return &Message{Text: text, HasMore: hasMore, GetSegment: getSegment}
}

// page is the set of records that takes a client to end. It is immutable once it is shared.
type page struct {
	// files is in order of version if it needs several events. Key order compresses better.
	files   []*state.VersionedFile
	end     cursor
	isReset bool
	hasMore bool

	encodings [formCount]encoding
}

// pageForm is a way to encode a page.
type pageForm int

const (
	// formEvents is one or more server-sent events.
	formEvents pageForm = iota
	// formElements is zero or more runs of elements of a JSON array of records.
	formElements
	formCount
)

type encoding struct {
	once     sync.Once
	messages []*Message
	err      error
	// isCompressed reports that every message has its segment.
	isCompressed atomic.Bool
}

// getMessages returns the page in form. Only the first call encodes.
func (p *page) getMessages(form pageForm) ([]*Message, error) {
	encoded := &p.encodings[form]
	encoded.once.Do(func() {
		encode := (*page).encodeEvent
		if form == formElements {
			encode = (*page).encodeElements
		}
		for start := 0; encoded.err == nil && (start < len(p.files) || start == 0 && form == formEvents); start += eventSize {
			part := p.getPart(start)
			var text []byte
			text, encoded.err = encode(part)
			encoded.messages = append(encoded.messages, newMessage(text, part.hasMore))
		}
	})
	return encoded.messages, encoded.err
}

// getPart returns up to eventSize records from index start, as a page.
func (p *page) getPart(start int) *page {
	part := &page{files: p.files[start:], end: p.end, isReset: p.isReset && start == 0, hasMore: p.hasMore}
	if len(part.files) > eventSize {
		// A client that resumes here gets the whole interrupted command.
		part.end.sequence = min(p.end.sequence, part.files[eventSize].Version-1)
		part.files, part.hasMore = part.files[:eventSize], true
	}
	return part
}

// encodeEvent relies on JSON having no raw line breaks: no path can end the data line.
func (p *page) encodeEvent() ([]byte, error) {
	end := p.end.String()
	envelope, err := json.Marshal(api.Changes{Records: []api.Record{}, Cursor: end, Reset: p.isReset, HasMore: p.hasMore})
	beforeRecords, afterRecords, _ := strings.Cut(string(envelope), "[]")
	head, tail := "id: "+end+"\ndata: "+beforeRecords+"[", "]"+afterRecords+"\n\n"
	text := append(make([]byte, 0, len(head)+estimateTextSize(p.files)+len(tail)), head...)
	return append(appendRecords(text, p.files), tail...), err
}

func (p *page) encodeElements() ([]byte, error) {
	return appendRecords(make([]byte, 0, estimateTextSize(p.files)), p.files), nil
}

// encodeLargePage does in a scan slot what sending found would do anyway.
func (f *Feed) encodeLargePage(ctx context.Context, start cursor, found *page, form pageForm) error {
	isCompressed := &found.encodings[form].isCompressed
	if len(found.files) < minPageSize || isCompressed.Load() {
		return nil
	}
	return f.runInScanSlot(ctx, start, func() error {
		messages, err := found.getMessages(form)
		for _, message := range messages {
			message.GetSegment()
		}
		isCompressed.Store(true)
		return err
	})
}

func compareVersions(left, right *state.VersionedFile) int {
	if left.Version != right.Version {
		return cmp.Compare(left.Version, right.Version)
	}
	return cmp.Compare(left.Key, right.Key)
}
