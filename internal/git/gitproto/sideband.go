package gitproto

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Band is a channel of the side-band-64k multiplexing.
type Band byte

// Bands of a multiplexed reply.
const (
	// BandData carries a pack or a status report.
	BandData Band = 1
	// BandMessage carries text that the client prints after "remote: ".
	BandMessage Band = 2
	// BandError carries a fatal error.
	BandError Band = 3
)

// KeepalivePacket is an empty BandData packet, which clients ignore.
const KeepalivePacket = "0005\x01"

// AppendSideband appends data to band in as many packets as it needs.
func AppendSideband(buffer []byte, band Band, data []byte) []byte {
	for chunk := range slices.Chunk(data, MaxPayloadSize-1) {
		start := len(buffer)
		buffer = append(beginPacket(buffer), byte(band))
		buffer = endPacket(append(buffer, chunk...), start)
	}
	return buffer
}

// CopySideband demultiplexes packets up to a flush packet into data and
// messages. Text on BandError becomes the returned error.
func (r *Reader) CopySideband(data, messages io.Writer) error {
	for {
		kind, payload, err := r.ReadPacket()
		switch {
		case errors.Is(err, io.EOF):
			return newMalformedError("input ends inside a multiplexed reply")
		case err != nil || kind == KindFlush:
			return err
		case len(payload) == 0:
			return newMalformedError("multiplexed packet has no band")
		}
		switch Band(payload[0]) {
		case BandData:
			_, err = data.Write(payload[1:])
		case BandMessage:
			_, err = messages.Write(payload[1:])
		case BandError:
			err = fmt.Errorf("remote error: %s", payload[1:])
		default:
			err = newMalformedError("unknown band %d", payload[0])
		}
		if err != nil {
			return err
		}
	}
}
