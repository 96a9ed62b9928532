package panics_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/panics"
)

func TestPanicOfAWorkerBecomesTheErrorOfItsGroup(t *testing.T) {
	var workers errgroup.Group
	workers.Go(panics.Wrap(func() error { panic("index 7") }))
	err := workers.Wait()
	require.ErrorContains(t, err, "panic: index 7")
	require.ErrorContains(t, err, "panics_test.go")
}

func TestCatchPassesErrorsAndAbortsThrough(t *testing.T) {
	require.ErrorIs(t, panics.Catch(func() error { return io.EOF }), io.EOF)
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { _ = panics.Catch(func() error { panic(http.ErrAbortHandler) }) })
}
