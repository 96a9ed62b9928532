package transport

import (
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/probe"
)

// recordEnvelope records an event of forwardKind or appendKind if envelope has commands or entries.
func recordEnvelope(envelope *wire.Envelope, forwardKind, appendKind probe.Kind, sequenceOffset uint64, value int64) {
	if forward := envelope.GetForward(); forward != nil {
		probe.Add(forwardKind, forward.Sequence+sequenceOffset, value)
	} else if body := envelope.GetAppend(); len(body.GetEntries()) > 0 {
		probe.Add(appendKind, body.PreviousIndex+uint64(len(body.Entries)), value)
	}
}

func recordOutgoing(envelope *wire.Envelope, recipientName string, forwardKind, appendKind probe.Kind) {
	if probe.IsRecording() {
		recordEnvelope(envelope, forwardKind, appendKind, 0, int64(probe.HashName(recipientName)))
	}
}

// RecordReceipt tells package probe that the core receives envelope, which was decoded at the time decodedAt.
func RecordReceipt(envelope *wire.Envelope, senderName string, decodedAt int64) {
	if probe.IsRecording() {
		recordEnvelope(envelope, probe.ForwardReceived, probe.AppendReceived, probe.HashName(senderName), decodedAt)
	}
}
