package artist_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/testing/testcluster"
)

const blendFile = "Maps/Old Harbor.blend"

// runBlender runs a step of editors/blender/scenario.py on blendFile, in Blender without a window.
func (a artist) runBlender(ctx context.Context, step string) error {
	scriptPath, err := filepath.Abs("../../editors/blender/scenario.py")
	if err != nil {
		return err
	}
	command := a.withEnvironment("PYTHONDONTWRITEBYTECODE=1").NewCommand(ctx, "blender", "--background", "--factory-startup", "-noaudio",
		"--threads", "1", "--python-use-system-env", "--python-exit-code", "1", "--python", scriptPath, "--", step, a.GetPath(blendFile))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("step %s: %w\n%s", step, err, output)
	}
	return nil
}

func TestTwoOfficesShareABlendFileThroughTheAddOn(t *testing.T) {
	studio := newStudio(t)
	testcluster.RequireProgram(t, "blender", "apt-get install blender")
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("lfs", "track", "--lockable", "*.blend")
	alice.runCausal("submit", "-m", "Track Blender files")
	require.NoError(t, alice.runBlender(t.Context(), "create_file"))
	bob, carol := studio.joinWithClone("bob", "b"), studio.joinWithClone("carol", "c")
	loadClone, saveClone, recoveryClone := studio.joinWithClone("carol", "a"), studio.joinWithClone("carol", "a"), studio.joinWithClone("carol", "a")
	unmarkedRecoveryClone := studio.joinWithClone("carol", "a")
	require.NoError(t, alice.runBlender(t.Context(), "lock_and_edit"))
	alicesContent := alice.ReadFile(blendFile)

	editors, ctx := errgroup.WithContext(t.Context())
	editors.Go(func() error { return bob.runBlender(ctx, "wait_and_catch_up") })
	editors.Go(func() error { return alice.runBlender(ctx, "submit_for_waiter") })
	require.NoError(t, editors.Wait())

	studio.expectLocks()
	trunk := studio.join("admin", "a")
	require.True(t, trunk.ReadFile(blendFile) == bob.ReadFile(blendFile), "main has bob's bytes")
	trunk.RunGit("switch", "--detach", "HEAD~")
	require.True(t, trunk.ReadFile(blendFile) == alicesContent, "the previous commit has alice's bytes")

	alice.runCausal("edit", blendFile)
	require.NoError(t, alice.runBlender(t.Context(), "save_stale_file"))
	require.NoError(t, carol.runBlender(t.Context(), "catch_up"))
	studio.expectLocks(blendFile + ":carol")

	// Each of these clones has the first version, which Blender keeps in memory after a catch-up.
	carol.runCausal("unlock", blendFile)
	saveClone.runCausal("edit", blendFile)
	require.NoError(t, loadClone.runBlender(t.Context(), "catch_up_during_load"))
	require.NoError(t, saveClone.runBlender(t.Context(), "catch_up_during_save"))
	require.NoError(t, unmarkedRecoveryClone.runBlender(t.Context(), "recover_auto_save_without_marker"))
	require.NoError(t, recoveryClone.runBlender(t.Context(), "recover_auto_saves"))
	studio.expectLocks()
}
