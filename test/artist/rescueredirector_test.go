package artist_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRescueOfAConflictThatARedirectorReplacedLeavesNoCopy(t *testing.T) {
	bob := newStudio(t).joinWithClone("bob", "b")
	bob.popConflictingStash()
	bob.WriteFile(harbor, portRedirector)
	bob.WriteFile(port, "moved harbor")

	bob.runCausal("rescue", harbor)

	bob.expectChanges()
	bob.expectFile(harbor, "harbor v1")
	require.Equal(t, "moved harbor", bob.readRescued(port))
}
