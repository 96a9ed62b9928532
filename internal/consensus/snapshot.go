package consensus

import (
	"context"
	"errors"
	"io"

	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/timing"
)

var errSnapshotRefused = errors.New("the replica cannot take this snapshot now")

// startSnapshotTransfer streams snapshot to a member and closes it.
func (s *session) startSnapshotTransfer(recipientID uint64, snapshot Snapshot) {
	message, isNeeded := s.core.StartSnapshot(recipientID)
	if !isNeeded {
		s.startTask(snapshot.Close, func() {})
		return
	}
	var sendErr error
	s.startTask(func() error {
		sendErr = s.node.transport.SendSnapshot(s.ctx, message, snapshot)
		closeErr := snapshot.Close()
		if sendErr != nil && s.ctx.Err() == nil {
			s.node.config.Logger.Warn("sending a snapshot failed", "peer", message.Destination.Name, "error", sendErr)
			timing.Sleep(s.ctx, retryDelay)
		}
		return closeErr
	}, func() { s.core.FinishSnapshot(recipientID, sendErr == nil) })
}

// peerHandler passes peer traffic to the event loop.
type peerHandler struct{ node *Node }

func (h peerHandler) ReceiveEnvelope(senderName string, envelope *wire.Envelope) {
	h.node.postEvent(func(s *session) { s.core.Receive(senderName, envelope) })
}

func (h peerHandler) ReportDisconnect(senderName string) {
	h.node.postEvent(func(s *session) { s.core.ReportDisconnect(senderName) })
}

// ReceiveSnapshot stages the snapshot on the connection's goroutine, so the event loop keeps running.
func (h peerHandler) ReceiveSnapshot(ctx context.Context, senderName string, envelope *wire.Envelope, data io.Reader) error {
	n, isAccepted := h.node, false
	n.runEvent(func(s *session) { isAccepted = s.core.CheckSnapshot(senderName, envelope) })
	if !isAccepted || !n.stagingSlot.TryAcquire(1) {
		return errSnapshotRefused
	}
	staged, err := n.config.StateMachine.StageSnapshot(ctx, data)
	if err != nil {
		n.stagingSlot.Release(1)
		n.config.Logger.Warn("receiving a snapshot failed", "peer", senderName, "error", err)
		return err
	}
	isAccepted = false
	n.runEvent(func(s *session) {
		if isAccepted = s.core.ReceiveSnapshot(senderName, envelope); isAccepted {
			s.staged = staged
		}
	})
	if !isAccepted {
		n.discardSnapshot(staged)
	}
	return nil
}

func (n *Node) discardSnapshot(staged StagedSnapshot) {
	staged.Discard()
	n.stagingSlot.Release(1)
}
