package objectsync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/objectsync/objectsynctest"
)

func TestRemovalOfALearnerThatIsDownKeepsItsOnlyCopy(t *testing.T) {
	cluster := objectsynctest.StartCluster(t, "xyz")
	object := cluster.StoreObject(cluster.C)
	cluster.C.IsLearner.Store(true)
	cluster.C.IsCutOff.Store(true)
	cluster.C.Inbound.SetCut(true)
	cluster.A.RecordObjects(object)

	require.ErrorContains(t, cluster.A.PrepareRemoval(t.Context(), objectsync.Removal{Name: "c"}), "can only be at replica c")
	require.NoError(t, cluster.A.PrepareRemoval(t.Context(), objectsync.Removal{Name: "c", SkipsLost: true}))
}
