package webhook

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// checkHost is a pure function, so the test connects to none of these.
func TestOnlyUnicastAddressesBeyondTheLinkOrOnLoopbackAreReceivers(t *testing.T) {
	for _, host := range []string{"ci.example.com", "127.0.0.1", "::1", "10.0.0.1", "192.0.2.1", "2001:db8::1"} {
		require.NoError(t, checkHost(host), host)
	}
	for _, host := range []string{"169.254.1.1", "::ffff:169.254.1.1", "fe80::1%eth0", "0.0.0.0", "::", "224.0.0.1"} {
		require.Error(t, checkHost(host), host)
	}
}
