package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"causal.example/causal/api"
)

// FeedQuery selects the lock records of one scope that changed after Cursor.
// Without a cursor it selects the live locks.
type FeedQuery struct {
	Scope  string
	Prefix string
	Cursor string
	// MaxSize, if set, makes GetChanges return api.CodeTooLarge instead of
	// reading a page of more bytes.
	MaxSize int64
}

func (c *Client) formatFeedPath(route string, query FeedQuery) string {
	return c.formatAPIPath(route, "scope", query.Scope, "prefix", query.Prefix, "cursor", query.Cursor)
}

// GetChanges returns one page of changes. Callers repeat it with the returned
// cursor while the reply has HasMore.
func (c *Client) GetChanges(ctx context.Context, query FeedQuery) (changes api.Changes, isStale bool, err error) {
	return exchange[api.Changes](ctx, c, call{method: http.MethodGet, path: c.formatFeedPath("/changes", query), maxReplySize: query.MaxSize})
}

// Stream is an open watch at one replica. It does not reconnect: after an
// error, call Watch again with the last cursor.
type Stream struct {
	// IdleTimeout, if set, ends the stream when no line arrives for that long.
	// The server's keep-alive comments count as lines.
	IdleTimeout time.Duration

	body    io.ReadCloser
	scanner *bufio.Scanner
}

// Watch opens the lock feed. Canceling ctx ends the stream.
func (c *Client) Watch(ctx context.Context, query FeedQuery) (*Stream, error) {
	var stream *Stream
	request := call{method: http.MethodGet, path: c.formatFeedPath("/watch", query), mediaType: "text/event-stream"}
	err := c.perform(ctx, request, func(response *http.Response) error {
		stream = &Stream{body: response.Body, scanner: bufio.NewScanner(response.Body)}
		stream.scanner.Buffer(nil, MaxReplySize)
		return nil
	})
	return stream, err
}

// ReadEvent blocks until the next event and decodes it. The end of the stream
// is a *TransportError, because a live view never ends by itself.
func (s *Stream) ReadEvent() (api.Changes, error) {
	var changes api.Changes
	cursor, data, err := s.ReadRawEvent()
	if err != nil {
		return changes, err
	}
	if err := api.UnmarshalJSON(data, &changes); err != nil {
		return changes, &TransportError{Cause: fmt.Errorf("decode feed event: %w", err)}
	}
	changes.Cursor = cmp.Or(cursor, changes.Cursor)
	return changes, nil
}

// ReadRawEvent is like ReadEvent but returns the event's undecoded JSON.
func (s *Stream) ReadRawEvent() (cursor string, data []byte, err error) {
	for s.scanLine() {
		line := s.scanner.Bytes()
		if len(line) == 0 && len(data) > 0 {
			return cursor, data, nil
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch string(field) {
		case "id":
			cursor = string(value)
		case "data":
			if len(data)+len(value) > MaxReplySize {
				return "", nil, &TransportError{Cause: bufio.ErrTooLong}
			}
			data = append(data, value...)
		}
	}
	return "", nil, &TransportError{Cause: cmp.Or(s.scanner.Err(), io.EOF)}
}

func (s *Stream) scanLine() bool {
	if s.IdleTimeout > 0 {
		timer := time.AfterFunc(s.IdleTimeout, func() { _ = s.Close() })
		defer timer.Stop()
	}
	return s.scanner.Scan()
}

// Close ends the stream. It may be called while ReadEvent blocks.
func (s *Stream) Close() error { return s.body.Close() }
