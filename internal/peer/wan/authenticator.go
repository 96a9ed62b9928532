package wan

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
)

const (
	// SecretBytes holds one HMAC key for each direction.
	SecretBytes = 2 * sha256.Size
	// tagBytes is the prefix of the HMAC-SHA256 of a packet that follows the packet.
	tagBytes = 16
)

// authenticator adds and checks the tags of one conn. The zero value has no keys: it adds tags of zeros, and
// accepts none. It is not safe for concurrent use.
type authenticator struct {
	outgoing, incoming hash.Hash
	sum                [sha256.Size]byte
}

func newAuthenticator(secret [SecretBytes]byte, isDialer bool) authenticator {
	fromDialer, fromAcceptor := hmac.New(sha256.New, secret[:sha256.Size]), hmac.New(sha256.New, secret[sha256.Size:])
	if isDialer {
		return authenticator{outgoing: fromDialer, incoming: fromAcceptor}
	}
	return authenticator{outgoing: fromAcceptor, incoming: fromDialer}
}

func (a *authenticator) hasKeys() bool { return a.outgoing != nil }

func (a *authenticator) computeTag(mac hash.Hash, packet []byte) []byte {
	mac.Reset()
	mac.Write(packet)
	return mac.Sum(a.sum[:0])[:tagBytes]
}

func (a *authenticator) appendTag(packet []byte) []byte {
	if !a.hasKeys() {
		return append(packet, make([]byte, tagBytes)...)
	}
	return append(packet, a.computeTag(a.outgoing, packet)...)
}

// checkTag returns data without its tag, and whether the other end has computed that tag. data has at least
// minDatagramBytes.
func (a *authenticator) checkTag(data []byte) (packet []byte, isAuthentic bool) {
	packet, tag := data[:len(data)-tagBytes], data[len(data)-tagBytes:]
	return packet, a.hasKeys() && hmac.Equal(tag, a.computeTag(a.incoming, packet))
}
