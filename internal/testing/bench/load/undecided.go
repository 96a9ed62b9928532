package load

import (
	"errors"
	"sync/atomic"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/protocol"
)

// UndecidedCounts counts the attempts of pushes that may or may not have taken effect, by their cause.
type UndecidedCounts struct {
	// Unknown and Provisional are answers of a replica that runs. Disconnected attempts lost their own replica.
	Unknown, Provisional, Disconnected atomic.Int64
}

// Reset sets all counts to 0.
func (c *UndecidedCounts) Reset() {
	c.Unknown.Store(0)
	c.Provisional.Store(0)
	c.Disconnected.Store(0)
}

// addAttempt takes the result of protocol.Endpoint.Push.
func (c *UndecidedCounts) addAttempt(messages string, err error) {
	switch {
	case err == nil && isProvisional(messages):
		c.Provisional.Add(1)
	case api.GetCode(err) != api.CodeOutcomeUnknown:
	case errors.Is(err, protocol.ErrConnectionLost):
		c.Disconnected.Add(1)
	default:
		c.Unknown.Add(1)
	}
}
