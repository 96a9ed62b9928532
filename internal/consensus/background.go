package consensus

import (
	"context"
	"fmt"
)

// ErrRecoveryPending is the ErrNoQuorum of a background command while Status.IsRecoveryPending.
var ErrRecoveryPending = fmt.Errorf("%w: the recovered cluster defers background commands until a client's first write", ErrNoQuorum)

type backgroundKey struct{}

// WithBackground declares that no client requested the commands that are proposed with the result. The first command
// of a recovered cluster stops the old one for good, so Propose refuses them until another has been committed.
func WithBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// WithForeground undoes WithBackground, for a goroutine that proposes the commands of waiting clients.
func WithForeground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, false)
}

func isBackground(ctx context.Context) bool {
	value, _ := ctx.Value(backgroundKey{}).(bool)
	return value
}
