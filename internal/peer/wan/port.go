package wan

import (
	"errors"
	"net"
	"syscall"
)

// BindPort binds the TCP and the UDP port of address. Port 0 selects one that is free for both.
func BindPort(address string) (net.Listener, *net.UDPConn, error) {
	const maxAttemptCount = 20
	_, port, _ := net.SplitHostPort(address) // net.Listen reports a malformed address.
	for attempt := 1; ; attempt++ {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, nil, err
		}
		bound := listener.Addr().(*net.TCPAddr)
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: bound.IP, Port: bound.Port, Zone: bound.Zone})
		if err == nil {
			return listener, socket, nil
		}
		listener.Close()
		if port != "0" || !errors.Is(err, syscall.EADDRINUSE) || attempt == maxAttemptCount {
			return nil, nil, err
		}
	}
}
