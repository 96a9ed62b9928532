package upgrade_test

import "testing"

func TestPushCompletesARecoveryThatDefersTheMigration(t *testing.T) {
	t.Parallel()
	release := releases[1] // The last one whose moves need the migration.
	f := startFixture(t, release, extractArchive(t, release))
	for _, replica := range f.cluster.Replicas {
		if err := replica.Wipe(); err != nil {
			t.Fatal(err)
		}
	}
	a := f.cluster.GetReplica("a")
	f.shell.Run("causald", "restore", "backup", "--keep-tokens", "--config", a.ConfigPath)
	f.shell.Run("causald", "recover", "--keep-tokens", "--config", a.ConfigPath, "a="+a.PeerAddress, "--lost", "b,c")
	f.cluster.Restart("a")
	carol := f.Clone("carol", "a")
	commitFileOf(carol, "origin/props-moves", "props/Content/Crate.umap")
	carol.RunExpectingFailure("Box.umap", "git", "push")
}
