package consensus

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus/core"
	"causal.example/causal/internal/panics"
)

// A request's goroutine recovers panics. After one in a turn, the replica would stay up without an event loop.
func TestPanicInATurnEndsTheProcessAlthoughTheCallerRecovers(t *testing.T) {
	const childVariable, panicValue = "CAUSAL_TEST_PANIC_IN_TURN", "a violated invariant"
	if os.Getenv(childVariable) != "" {
		loop := newEventLoop()
		loop.session = &session{node: &Node{}, core: &core.Core{}, clockTime: time.Now()}
		loop.finishTurn()
		_ = panics.Catch(func() error {
			loop.postEvent(func(*session) { panic(panicValue) })
			return nil
		})
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err, "the process continued after the panic")
	require.Contains(t, string(output), panicValue)
	require.Contains(t, string(output), "tryTurn", "the stack of the panic")
}
