package api

import (
	"fmt"
	"strings"
)

// AcknowledgedPrefix starts the line with which the server answers a push that a majority has stored.
const AcknowledgedPrefix = "Stored as write "

// Acknowledgement identifies a write that a majority has stored. The zero value means that there is none.
type Acknowledgement struct {
	Epoch    uint64 `json:"epoch"`
	Sequence uint64 `json:"sequence"`
}

const oldTipSeparator = ", after "

// FormatAcknowledgement returns the line for a push. oldTip is the tip that a submit landed on, or empty.
func FormatAcknowledgement(acknowledgement Acknowledgement, oldTip string) string {
	line := fmt.Sprintf("%s%d-%d", AcknowledgedPrefix, acknowledgement.Epoch, acknowledgement.Sequence)
	if oldTip != "" {
		line += oldTipSeparator + oldTip
	}
	return line
}

// ParseAcknowledgement returns the arguments of FormatAcknowledgement, or zero values if messages lack its line.
func ParseAcknowledgement(messages []string) (acknowledgement Acknowledgement, oldTip string) {
	for _, message := range messages {
		if _, err := fmt.Sscanf(message, AcknowledgedPrefix+"%d-%d", &acknowledgement.Epoch, &acknowledgement.Sequence); err == nil {
			_, oldTip, _ = strings.Cut(message, oldTipSeparator)
			return acknowledgement, oldTip
		}
	}
	return Acknowledgement{}, ""
}

// EpochList is the reply to GET {R}/epochs.
type EpochList struct {
	Current uint64 `json:"current"`
	// Ended are the earlier epochs that the state descends from, oldest first. Every write of an unlisted one is lost.
	Ended []EndedEpoch `json:"ended"`
}

// EndedEpoch describes what a restore or a recovery kept of one epoch.
type EndedEpoch struct {
	Epoch uint64 `json:"epoch"`
	// LastSequence is the number of the last kept write. The next epoch continues from it.
	LastSequence uint64 `json:"last_sequence"`
	// RewoundRefs are the full names of the refs that may also have lost writes up to LastSequence.
	RewoundRefs []string `json:"rewound_refs,omitempty"`
}
