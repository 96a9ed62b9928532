package consensus

import (
	"context"
	"errors"
	"io"

	"causal.example/causal/internal/consensus/transport"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/probe"
	"causal.example/causal/internal/timing"
)

var errSnapshotRefused = errors.New("the replica cannot take this snapshot now")

// snapshotTransfer is an outgoing transfer.
type snapshotTransfer struct{ cancel context.CancelFunc }

// startSnapshotTransfer streams snapshot to a member and closes it. It supersedes a running transfer to
// that member, whose result is not reported: Raft would take it for this one's and start a third.
func (s *session) startSnapshotTransfer(recipientID uint64, snapshot Snapshot) {
	message, isNeeded := s.core.StartSnapshot(recipientID)
	if !isNeeded {
		s.startTask(snapshot.Close, func() {})
		return
	}
	if previous := s.transfers[recipientID]; previous != nil {
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(s.ctx)
	transfer := &snapshotTransfer{cancel: cancel}
	s.transfers[recipientID] = transfer
	var sendErr error
	s.startTask(func() error {
		defer cancel()
		sendErr = s.node.transport.SendSnapshot(ctx, message, snapshot)
		closeErr := snapshot.Close()
		if sendErr != nil && ctx.Err() == nil {
			s.node.config.Logger.Warn("sending a snapshot failed", "peer", message.Destination.Name, "error", sendErr)
			timing.Sleep(ctx, retryDelay)
		}
		return closeErr
	}, func() {
		if s.transfers[recipientID] == transfer {
			delete(s.transfers, recipientID)
			s.core.FinishSnapshot(recipientID, sendErr == nil)
		}
	})
}

// cancelObsoleteTransfers ends the outgoing transfers of a former leader, which would otherwise keep resuming.
func (s *session) cancelObsoleteTransfers() {
	if len(s.transfers) > 0 && s.node.GetStatus().Leader != s.node.config.Name {
		for _, transfer := range s.transfers {
			transfer.cancel()
		}
	}
}

// peerHandler passes peer traffic to the event loop.
type peerHandler struct{ node *Node }

func (h peerHandler) ReceiveEnvelopes(senderName string, envelopes []*wire.Envelope) {
	decodedAt := probe.GetTime()
	h.node.postEvent(func(s *session) {
		for _, envelope := range envelopes {
			transport.RecordReceipt(envelope, senderName, decodedAt)
			s.core.Receive(senderName, envelope)
		}
	})
}

func (h peerHandler) ReportDisconnect(senderName string) {
	h.node.postEvent(func(s *session) { s.core.ReportDisconnect(senderName) })
}

func (h peerHandler) ReportLargeEnvelope(senderName string, byteCount int) {
	h.node.postEvent(func(s *session) { s.core.ReportLargeEnvelope(senderName, byteCount) })
}

// ReceiveSnapshot stages the snapshot on the transfer's goroutine, so the event loop keeps running.
// It aborts an earlier transfer, because a leader starts one only if the last has failed at its end or
// belongs to an earlier term.
func (h peerHandler) ReceiveSnapshot(ctx context.Context, abort context.CancelFunc, senderName string, envelope *wire.Envelope, data io.Reader) error {
	n, isAccepted := h.node, false
	n.runEvent(func(s *session) {
		if isAccepted = s.core.CheckSnapshot(senderName, envelope); isAccepted {
			if n.abortStaging != nil {
				n.abortStaging()
			}
			n.abortStaging = abort
			n.abortStateFetch()
		}
	})
	if !isAccepted || n.stagingSlot.Acquire(ctx, 1) != nil {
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
