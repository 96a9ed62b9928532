package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/timing"
)

// A snapshot travels as numbered chunks, each in a request of its own. Chunk 0 is the envelope, and an empty
// chunk ends the data. A chunk is acknowledged once the handler has taken it, and the last one once the
// handler has returned. Requests are idempotent, so a transfer resumes by repeating the unacknowledged ones.
const (
	snapshotPath = "/raft/snapshots/"
	chunkBytes   = 1 << 20
	// chunkWindow is the number of chunks in flight, each on its own connection. It fills 1 Gbit/s at 130 ms.
	chunkWindow = 16
	// firstChunkTimeout limits the first attempt to send a chunk. It doubles at each timeout, for slow links.
	firstChunkTimeout = 15 * time.Second
	chunkRetryDelay   = 250 * time.Millisecond
	// resumeTimeout is how long both ends keep a transfer while they hear nothing of each other.
	resumeTimeout = 10 * time.Minute
)

// SendSnapshot sends message and then snapshot, and outlasts failures of the link. It returns nil once the
// peer's handler has consumed both.
func (t *Transport) SendSnapshot(ctx context.Context, message core.Message, snapshot io.WriterTo) error {
	header, err := proto.Marshal(message.Envelope)
	if err != nil {
		return err
	}
	sender := &chunkSender{
		network: t.network,
		address: peer.Address{Name: message.Destination.Name, HostPort: message.Destination.Address},
		id:      rand.Text(),
	}
	if err := sender.sendChunk(ctx, 0, header); err != nil {
		return err
	}
	sender.requests, sender.ctx = errgroup.WithContext(ctx)
	sender.requests.SetLimit(chunkWindow)
	buffered := bufio.NewWriterSize(sender, chunkBytes)
	if _, err = snapshot.WriteTo(buffered); err == nil {
		err = buffered.Flush()
	}
	if requestErr := sender.requests.Wait(); requestErr != nil {
		return requestErr
	}
	if err != nil {
		return err
	}
	return sender.sendChunk(ctx, sender.lastIndex+1, nil)
}

// chunkSender is the sending end of one transfer.
type chunkSender struct {
	network *peer.Network
	address peer.Address
	id      string
	// requests runs the chunks in flight. ctx ends when one of them has failed for good.
	requests  *errgroup.Group
	ctx       context.Context
	lastIndex int
}

// Write starts the requests for data, and blocks while chunkWindow are in flight.
func (s *chunkSender) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		s.lastIndex++
		index, body := s.lastIndex, bytes.Clone(chunk)
		s.requests.Go(func() error { return s.sendChunk(s.ctx, index, body) })
	}
	return len(data), s.ctx.Err()
}

// sendChunk repeats one request until the peer acknowledges or refuses it, or is silent for resumeTimeout.
func (s *chunkSender) sendChunk(ctx context.Context, index int, body []byte) error {
	timeout, answeredAt := firstChunkTimeout, time.Now()
	for {
		isTaken, err := s.postChunk(ctx, timeout, index, body)
		_, isRefused := errors.AsType[*peer.RemoteError](err)
		switch {
		case isTaken:
			return nil
		case err == nil:
			answeredAt = time.Now()
		case isRefused || time.Since(answeredAt) > resumeTimeout:
			return fmt.Errorf("send chunk %d: %w", index, err)
		case errors.Is(err, context.DeadlineExceeded):
			timeout *= 2
		}
		if !timing.Sleep(ctx, chunkRetryDelay) {
			return ctx.Err()
		}
	}
}

// postChunk makes one attempt. It returns false without an error if the peer's handler is still busy.
func (s *chunkSender) postChunk(ctx context.Context, timeout time.Duration, index int, body []byte) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	path := fmt.Sprintf("%s%s/%d", snapshotPath, s.id, index)
	response, err := s.network.Do(ctx, s.address, http.MethodPut, path, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusNoContent, peer.CheckResponse(response)
}
