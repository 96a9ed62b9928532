package protocol

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/klauspost/compress/flate"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// maxPageTailSize bounds the fields of api.Changes that follow the records, compressed or not.
const maxPageTailSize = 512

// ChangePage is a page of lock changes without its records.
type ChangePage struct {
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
	IsStale bool   `json:"-"`
}

// SkipChanges downloads one page of the default scope's changes since cursor.
// It leaves the records compressed, since each real clone has a processor of its own for them.
func (e *Endpoint) SkipChanges(user *User, cursor string) (page ChangePage, err error) {
	route := e.formatFeedPath("changes", "", cursor)
	request := &request{user: user, path: route, isPathAbsolute: true, headers: acceptGzipHeader}
	var tail []byte
	request.readStream = func(stream io.Reader) error {
		return scanWindows(stream, maxPageTailSize, func(window []byte) (isDone bool) {
			tail = append(tail[:0], window[max(len(window)-maxPageTailSize, 0):]...)
			return false
		})
	}
	err = e.exchange(request, func(header http.Header, _ []byte) error {
		if header.Get("Content-Encoding") == "gzip" {
			tail = inflateLastSegment(tail)
		}
		start := bytes.LastIndex(tail, cursorField)
		if start < 0 || json.Unmarshal(append([]byte("{"), tail[start:]...), &page) != nil {
			return fmt.Errorf("a page of changes does not end with its cursor: %q", tail)
		}
		page.IsStale = isStaleReply(header)
		return nil
	})
	return page, err
}

var cursorField = []byte(`"cursor":`)

// inflateLastSegment returns the text with cursorField at the end of a gzip stream, or nil. The server
// compresses it as a segment that refers to no earlier data (package gzipsegment), so only its offset is unknown.
func inflateLastSegment(tail []byte) []byte {
	inflater := flate.NewReader(nil)
	for offset := range slices.Backward(tail) {
		_ = inflater.(flate.Resetter).Reset(bytes.NewReader(tail[offset:]), nil) // Reset never fails.
		if text, err := io.ReadAll(inflater); err == nil && bytes.Contains(text, cursorField) {
			return text
		}
	}
	return nil
}

func (e *Endpoint) formatFeedPath(route, prefix, cursor string) string {
	query := url.Values{"scope": {api.DefaultScope}, "prefix": {prefix}, "cursor": {cursor}}
	return e.formatAPIPath(route) + "?" + query.Encode()
}

// Stream is an open watch. Unlike client.Stream it does not copy events, which
// 1,800 watchers receive at hundreds of megabytes per second.
type Stream struct {
	conn        *connection
	lines       *bufio.Scanner
	stopClosing func() bool
}

// Watch follows the default scope from cursor until ctx ends.
func (e *Endpoint) Watch(ctx context.Context, user *User, prefix, cursor string) (*Stream, error) {
	conn, err := e.connect()
	if err != nil {
		return nil, err
	}
	stream := &Stream{conn: conn, stopClosing: context.AfterFunc(ctx, func() { _ = conn.Close() })}
	watch := &request{user: user, path: e.formatFeedPath("watch", prefix, cursor), isPathAbsolute: true, isReplyLarge: true}
	response, err := e.sendRequest(conn, watch) //nolint:bodyclose // Close closes the connection.
	if err != nil {
		stream.Close()
		return nil, api.Refusef(api.CodeUnavailable, "watch: %v", err)
	}
	if response.StatusCode != http.StatusOK {
		defer stream.Close()
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize)) // The status is the error either way.
		return nil, parseRefusal(response.StatusCode, body)
	}
	content, err := decompressBody(response)
	if err != nil {
		stream.Close()
		return nil, api.Refusef(api.CodeUnavailable, "watch: %v", err)
	}
	stream.lines = bufio.NewScanner(content)
	stream.lines.Buffer(nil, client.MaxReplySize)
	return stream, conn.SetDeadline(time.Time{})
}

// ReadEvent returns the next event's id and its one line of data, which is valid until the next call.
func (s *Stream) ReadEvent() (cursor string, data []byte, err error) {
	for s.lines.Scan() {
		// At the end of a broken stream, Scan yields the incomplete last line.
		if s.lines.Err() != nil {
			break
		}
		if id, isID := bytes.CutPrefix(s.lines.Bytes(), []byte("id: ")); isID {
			cursor = string(id)
		} else if data, isData := bytes.CutPrefix(s.lines.Bytes(), []byte("data: ")); isData {
			return cursor, data, nil
		}
	}
	return "", nil, cmp.Or(s.lines.Err(), io.EOF)
}

// Close ends the stream.
func (s *Stream) Close() {
	s.stopClosing()
	_ = s.conn.Close()
}
