package commandline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/advice"
)

func TestAddChoicesChangesOnlyTheFlagsOfALock(t *testing.T) {
	for _, test := range []struct {
		options         LockOptions
		words, expected string
	}{
		{LockOptions{}, "git causal lock --sync", "git causal lock --sync ./--take"},
		{LockOptions{Take: true}, "git causal lock --move --sync", "git causal lock --move --take ./--take"},
		{LockOptions{Take: true, Move: true}, "git causal lock --take", "git causal lock --take --move ./--take"},
		{LockOptions{Related: RelatedOmitted}, "git causal lock --wait", "git causal lock --wait --without-related ./--take"},
		{LockOptions{Related: RelatedOmitted}, "git causal lock --with-related", "git causal lock --with-related ./--take"},
		{LockOptions{Take: true}, "git causal unlock", "git causal unlock ./--take"},
	} {
		require.Equal(t, test.expected, test.options.AddChoices(advice.Run(test.words, "--take")).String())
	}
}
