package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/peer"
)

// chunkWaitTimeout is how long a request waits for the handler before the sender is told to repeat it.
const chunkWaitTimeout = 10 * time.Second

var (
	errSnapshotStaged  = errors.New("the snapshot is staged")
	errUnknownTransfer = errors.New("this replica does not have the snapshot transfer")
)

// incomingSnapshot is the receiving end of one transfer. It joins the chunks, and returns io.EOF only after the
// empty one, so an abandoned transfer never looks like a complete snapshot.
type incomingSnapshot struct {
	id string
	// ctx ends with errSnapshotStaged, or with the reason why the transfer failed.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// chunks passes the chunk with nextIndex to the reader.
	chunks chan []byte

	mutex     sync.Mutex
	nextIndex int
	// advanced is closed when nextIndex changes.
	advanced chan struct{}
	// turn has a capacity of one, and is held by the request that offers its chunk to the reader.
	turn chan struct{}

	// unread and isComplete belong to the reader.
	unread     []byte
	isComplete bool
}

func (s *incomingSnapshot) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 && !s.isComplete {
		select {
		case s.unread = <-s.chunks:
			s.isComplete = len(s.unread) == 0
		case <-time.After(resumeTimeout):
			return 0, fmt.Errorf("no chunk of the snapshot has arrived for %v", resumeTimeout)
		case <-s.ctx.Done():
			return 0, context.Cause(s.ctx)
		}
	}
	if s.isComplete {
		return 0, io.EOF
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *incomingSnapshot) getPosition() (nextIndex int, advanced <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextIndex, s.advanced
}

// deliverChunk waits until the reader has taken the chunk with index, from this request or from a repetition
// of it. It returns false if ctx ends first.
func (s *incomingSnapshot) deliverChunk(ctx context.Context, index int, chunk []byte) bool {
	for {
		nextIndex, advanced := s.getPosition()
		if nextIndex > index {
			return true
		}
		var turn chan struct{}
		if nextIndex == index {
			turn = s.turn
		}
		select {
		case turn <- struct{}{}:
			s.offerChunk(ctx, index, chunk)
			<-s.turn
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}

// offerChunk passes chunk to the reader, unless it has that index already or ctx ends. It requires turn.
func (s *incomingSnapshot) offerChunk(ctx context.Context, index int, chunk []byte) {
	if nextIndex, _ := s.getPosition(); nextIndex != index {
		return
	}
	select {
	case s.chunks <- chunk:
	case <-ctx.Done():
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.advanced)
	s.nextIndex, s.advanced = index+1, make(chan struct{})
}

func (t *Transport) serveChunk(writer http.ResponseWriter, request *http.Request) {
	index, indexErr := strconv.Atoi(request.PathValue("index"))
	chunk, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, chunkBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || indexErr != nil {
		http.Error(writer, errors.Join(indexErr, err).Error(), http.StatusBadRequest)
		return
	}
	if err != nil {
		// A status would tell the sender to give up.
		panic(http.ErrAbortHandler)
	}
	transfer, err := t.findTransfer(peer.GetCallerName(request), request.PathValue("id"), index, chunk)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusGone)
		return
	}
	ctx, cancel := context.WithTimeout(transfer.ctx, chunkWaitTimeout)
	defer cancel()
	isTaken := transfer.deliverChunk(ctx, index, chunk)
	if index > 0 && len(chunk) == 0 {
		<-ctx.Done()
		isTaken = false
	}
	switch err := context.Cause(transfer.ctx); {
	case isTaken || errors.Is(err, errSnapshotStaged):
		writer.WriteHeader(http.StatusNoContent)
	case err == nil:
		writer.WriteHeader(http.StatusAccepted)
	default:
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

// findTransfer returns the transfer of senderName that has id. Chunk 0 starts it and ends that sender's last one.
func (t *Transport) findTransfer(senderName, id string, index int, chunk []byte) (*incomingSnapshot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.incoming[senderName]
	if previous != nil && previous.id == id {
		return previous, nil
	}
	envelope := &wire.Envelope{}
	if index != 0 || t.ctx.Err() != nil || proto.Unmarshal(chunk, envelope) != nil {
		return nil, errUnknownTransfer
	}
	if previous != nil {
		previous.cancel(errUnknownTransfer)
	}
	transfer := &incomingSnapshot{
		id: id, chunks: make(chan []byte), nextIndex: 1, advanced: make(chan struct{}), turn: make(chan struct{}, 1),
	}
	transfer.ctx, transfer.cancel = context.WithCancelCause(t.ctx)
	t.incoming[senderName] = transfer
	t.workers.Go(func() {
		abort := func() { transfer.cancel(nil) }
		err := t.handler.ReceiveSnapshot(transfer.ctx, abort, senderName, envelope, transfer)
		if err == nil {
			err = errSnapshotStaged
		}
		transfer.cancel(err)
	})
	return transfer, nil
}
