package netem

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// MaxPacketBytes is the largest IP packet on a link.
	MaxPacketBytes = 1500
	// UDPHeaderBytes is the size of the IPv4 and UDP headers.
	UDPHeaderBytes = 28
	// socketBufferBytes keeps the proxy itself from losing datagrams, as far as the kernel allows.
	socketBufferBytes = 4 << 20
	// mappingTimeout ends the mapping of a client that gets no replies, as in a NAT.
	mappingTimeout = 30 * time.Second
)

// relayDatagrams gives each client a socket of its own toward the target, until p.socket is closed.
func (p *Proxy) relayDatagrams() {
	var upstreams sync.Map // from netip.AddrPort to *net.UDPConn
	defer upstreams.Range(func(_, upstream any) bool {
		upstream.(*net.UDPConn).Close()
		return true
	})
	_ = p.socket.SetReadBuffer(socketBufferBytes) // A smaller buffer only adds loss.
	buffer := make([]byte, MaxPacketBytes-UDPHeaderBytes)
	for {
		byteCount, client, err := p.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		upstream, exists := upstreams.Load(client)
		if !exists {
			conn, err := net.Dial("udp", p.targetAddress)
			if err != nil {
				continue
			}
			upstream = conn
			upstreams.Store(client, conn)
			p.goroutines.Go(func() {
				defer conn.Close()
				defer upstreams.Delete(client)
				p.relayReplies(conn.(*net.UDPConn), client)
			})
		}
		datagram := bytes.Clone(buffer[:byteCount])
		p.forward.SendPacket(byteCount+UDPHeaderBytes, true, func() {
			_, _ = upstream.(*net.UDPConn).Write(datagram) // A failure is a loss.
		})
	}
}

func (p *Proxy) relayReplies(upstream *net.UDPConn, client netip.AddrPort) {
	_ = upstream.SetReadBuffer(socketBufferBytes) // A smaller buffer only adds loss.
	buffer := make([]byte, MaxPacketBytes-UDPHeaderBytes)
	for upstream.SetReadDeadline(time.Now().Add(mappingTimeout)) == nil {
		byteCount, err := upstream.Read(buffer)
		if errors.Is(err, syscall.ECONNREFUSED) {
			continue
		}
		if err != nil {
			return
		}
		datagram := bytes.Clone(buffer[:byteCount])
		p.backward.SendPacket(byteCount+UDPHeaderBytes, true, func() {
			_, _ = p.socket.WriteToUDPAddrPort(datagram, client) // A failure is a loss.
		})
	}
}
