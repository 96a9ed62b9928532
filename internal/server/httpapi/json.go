package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/server/lockjson"
)

const (
	// maxSmallBodySize is the limit on a JSON body that names one file or object.
	maxSmallBodySize = 256 << 10
	// maxBatchBodySize is the limit on a JSON body that lists files or objects.
	maxBatchBodySize = 32 << 20
	// maxJSONValueCount is the limit on the values of a body. It bounds the decoded
	// size, which is up to 40 times the length of a list of empty values.
	maxJSONValueCount = 1_000_000
	// bytesPerJSONValue is the peak heap that a request takes for each path that it names.
	bytesPerJSONValue = 4 << 10
	// minCompressedSize is the size from which a JSON reply is compressed.
	minCompressedSize = 4 << 10

	lfsMediaType = "application/vnd.git-lfs+json"
)

var (
	buffers     = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	gzipWriters = freelist.New(func() *gzip.Writer {
		writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // Only an invalid level fails.
		return writer
	})
)

func acquireBuffer() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func releaseBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= maxSmallBodySize {
		buffer.Reset()
		buffers.Put(buffer)
	}
}

// readBody calls use with the whole of source, which is the request's body.
// The bytes are valid only during that call. A body above maxSmallBodySize is
// held inside largeBodies, which bounds the replica's memory.
func (e *exchange) readBody(source io.Reader, sizeLimit int64, largeBodies *gate, use func(body []byte) error) error {
	tooLarge := func() error {
		return api.Refusef(api.CodeTooLarge, "The request's body exceeds the limit of %d KiB.", sizeLimit>>10)
	}
	if e.request.ContentLength > sizeLimit {
		return tooLarge()
	}
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	if _, err := buffer.ReadFrom(io.LimitReader(source, maxSmallBodySize+1)); err != nil {
		return err
	}
	if buffer.Len() <= maxSmallBodySize {
		return use(buffer.Bytes())
	}
	return largeBodies.run(e.ctx, func() error {
		if _, err := buffer.ReadFrom(io.LimitReader(source, sizeLimit+1-int64(buffer.Len()))); err != nil {
			return err
		}
		if int64(buffer.Len()) > sizeLimit {
			return tooLarge()
		}
		return use(buffer.Bytes())
	})
}

// serveJSON returns a handler that decodes a body of at most sizeLimit bytes,
// calls serve and encodes its reply. An empty body is the zero Request.
func serveJSON[Request, Reply any](h *Handler, sizeLimit int64, serve func(*exchange, Request) (Reply, error)) handlerFunc {
	return withJSONBody(h, sizeLimit, func(call *exchange, request Request) error {
		reply, err := serve(call, request)
		if err != nil {
			return err
		}
		return call.writeJSON(http.StatusOK, reply)
	})
}

// strictRequest is a body in which an unknown field is an error, because ignoring a misspelled one would grant more than was asked.
type strictRequest[Request any] struct{ value Request }

// UnmarshalJSON implements json.Unmarshaler.
func (r *strictRequest[Request]) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&r.value)
}

// withJSONBody is serveJSON for a handler that writes its own reply.
func withJSONBody[Request any](h *Handler, sizeLimit int64, handle func(*exchange, Request) error) handlerFunc {
	return func(call *exchange) error {
		return call.readBody(call, sizeLimit, h.gates.largeJSONBody, func(body []byte) error {
			var request Request
			if err := call.decodeJSON(body, &request); err != nil {
				return err
			}
			return handle(call, request)
		})
	}
}

// decodeJSON first reserves the memory that the request takes for the values of body.
func (e *exchange) decodeJSON(body []byte, request any) error {
	// The decoder would replace invalid bytes, and so name another file.
	if !utf8.Valid(body) {
		return api.Refusef(api.CodeInvalid, "The request's body is not valid UTF-8.")
	}
	if len(body) < minBudgetedBodySize {
		return unmarshalBody(body, request)
	}
	valueCount := countJSONValues(body)
	if valueCount > maxJSONValueCount {
		return api.Refusef(api.CodeTooLarge, "The request's body exceeds the limit of %d JSON values.", maxJSONValueCount)
	}
	if err := budget.Reserve(e.ctx, int64(len(body))+int64(valueCount)*bytesPerJSONValue); err != nil {
		return err
	}
	return budget.Compute(e.ctx, func() error { return unmarshalBody(body, request) })
}

func unmarshalBody(body []byte, request any) error {
	if len(body) == 0 {
		return nil
	}
	if err := json.Unmarshal(body, request); err != nil {
		return api.Refusef(api.CodeInvalid, "The request's body is not the expected JSON: %.300s.", err.Error())
	}
	return nil
}

// countJSONValues counts the values of text that contain no other value.
func countJSONValues(text []byte) int {
	count, isInString := 1, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case character == ',' && !isInString:
			count++
		}
	}
	return count
}

// serveQuery returns a handler for a read, whose reply may be stale.
func serveQuery[Reply any](serve func(*exchange) (reply Reply, isStale bool, err error)) handlerFunc {
	return func(call *exchange) error {
		reply, isStale, err := serve(call)
		call.markStale(isStale)
		if err != nil {
			return err
		}
		return call.writeJSON(http.StatusOK, reply)
	}
}

func (e *exchange) setJSONContentType() {
	if e.dialect == dialectLFS {
		e.setContentType(lfsMediaType)
	} else {
		e.setContentType("application/json")
	}
}

func (e *exchange) writeJSON(status int, reply any) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	text, err := lockjson.Append(buffer.AvailableBuffer(), reply)
	if err != nil {
		return err
	}
	if text = append(text, '\n'); len(text) <= maxSmallBodySize {
		defer buffer.Grow(len(text)) // The next reply of this size needs no allocation.
	}
	if e.hasAccount {
		budget.ReleaseMemory(e.ctx)
	}
	if e.status != 0 {
		_, err = e.Write(text) // Keepalives have sent the headers.
		return err
	}
	e.setJSONContentType()
	if len(text) >= minCompressedSize && e.negotiateGzip() {
		e.WriteHeader(status)
		return writeGzip(e, text)
	}
	e.Header()["Content-Length"] = []string{strconv.Itoa(len(text))}
	e.WriteHeader(status)
	_, err = e.Write(text)
	return err
}

func writeGzip(destination io.Writer, text []byte) error {
	compressor := gzipWriters.Get()
	defer gzipWriters.Put(compressor)
	compressor.Reset(destination)
	defer compressor.Reset(nil)
	if _, err := compressor.Write(text); err != nil {
		return err
	}
	return compressor.Close()
}
