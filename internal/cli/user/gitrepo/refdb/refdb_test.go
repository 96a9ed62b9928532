package refdb_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/gittest"
)

func openStore(repository gittest.Repository, isReftable bool) *refdb.Store {
	directories := strings.Split(repository.Run("rev-parse", "--path-format=absolute", "--git-dir", "--git-common-dir"), "\n")
	return refdb.New(repository.Git, directories[0], directories[1], isReftable)
}

func runWithEachFormat(t *testing.T, test func(t *testing.T, repository gittest.Repository, isReftable bool)) {
	t.Parallel()
	t.Run("files", func(t *testing.T) { test(t, gittest.Init(t), false) })
	t.Run("reftable", func(t *testing.T) {
		if _, usage, _ := gittest.Init(t).Git.WithEnvironment("LC_ALL=C").Capture(t.Context(), "init", "--ref-format=none"); strings.Contains(usage, "unknown option") {
			t.Skip("this Git has no reftable")
		}
		test(t, gittest.Init(t, "--ref-format=reftable"), true)
	})
}

func TestRandomUpdatesReadAsInGit(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, repository gittest.Repository, isReftable bool) {
		random := rand.New(rand.NewPCG(1, 0))
		commits := []oid.ID{repository.CommitAll(), repository.CommitAll(), oid.Zero}
		linked := repository.At(t.TempDir())
		repository.Run("worktree", "add", "--detach", linked.GetPath(""))
		repository.Run("symbolic-ref", "refs/remotes/origin/HEAD", "refs/remotes/origin/a")
		names := []string{"refs/heads/a", "refs/heads/a/b", "refs/heads/a-b", "refs/heads/é", "refs/remotes/origin/a", "refs/remotes/origin2/a", "refs/worktree/a"}
		for range 40 {
			worktree := []gittest.Repository{repository, linked}[random.IntN(2)]
			// Git refuses a name that clashes with a directory.
			_ = refdb.Apply(t.Context(), worktree.Git, "test", refdb.Update{Name: names[random.IntN(len(names))], New: commits[random.IntN(len(commits))]})
			if random.IntN(5) == 0 {
				worktree.Run("pack-refs", "--all")
			}
			store := openStore(worktree, isReftable)
			var actual strings.Builder
			prefixes := []string{"refs/heads/", "refs/remotes/origin/", "refs/remotes/origin2/", "refs/worktree/"}
			idsByName := map[string]oid.ID{}
			for _, prefix := range prefixes {
				refs, err := store.List(t.Context(), prefix)
				require.NoError(t, err)
				for _, ref := range refs {
					fmt.Fprintf(&actual, "%s %s %s\n", ref.Name, ref.ID, ref.Target)
					idsByName[ref.Name] = ref.ID
				}
			}
			require.Equal(t, worktree.Run("for-each-ref", "--format=%(refname) %(objectname) %(symref)")+"\n", actual.String())
			name := names[random.IntN(len(names))]
			id, err := store.Read(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, idsByName[name], id, name)
		}
	})
}

func TestReflogHasTheNewestEntryFirst(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, repository gittest.Repository, isReftable bool) {
		const name = "refs/heads/a/b"
		first, second := repository.CommitAll(), repository.CommitAll()
		require.NoError(t, refdb.Apply(t.Context(), repository.Git, "created: with spaces", refdb.Update{Name: name, New: first}))
		require.NoError(t, refdb.Apply(t.Context(), repository.Git, "", refdb.Update{Name: name, New: second}))
		store := openStore(repository, isReftable)

		entries, err := store.ReadLog(t.Context(), name)

		require.NoError(t, err)
		require.Equal(t, []refdb.LogEntry{{Commit: second}, {Commit: first, Subject: "created: with spaces"}}, entries)
		entries, err = store.ReadLog(t.Context(), "refs/heads/a")
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

func TestHeadAndPseudorefs(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, repository gittest.Repository, isReftable bool) {
		store := openStore(repository, isReftable)
		requireHead := func(expected refdb.Head) {
			head, err := store.ReadHead(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, head)
		}
		requireHead(refdb.Head{Branch: "main"})
		first := repository.CommitAll()
		repository.Run("pack-refs", "--all")
		requireHead(refdb.Head{Branch: "main", Commit: first})
		repository.Run("switch", "--detach")
		second := repository.CommitAll()
		requireHead(refdb.Head{Commit: second})
		repository.Run("switch", "main")
		repository.Run("update-ref", "CHERRY_PICK_HEAD", first.String())
		repository.WriteFile(".git/MERGE_HEAD", second.String()+"\n"+first.String()+"\n")
		for name, expected := range map[string]oid.ID{
			"MERGE_HEAD": second, "CHERRY_PICK_HEAD": first, "REVERT_HEAD": oid.Zero,
			"refs/heads": oid.Zero, "refs/heads/main/x": oid.Zero, "refs/heads/../../HEAD": oid.Zero, "refs/heads/main~0": oid.Zero,
		} {
			id, err := store.Read(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, expected, id, name)
		}
	})
}

func TestApplyIsAtomic(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t)
	first, second := repository.CommitAll(), repository.CommitAll()
	create := refdb.Update{Name: "refs/heads/new", New: first, Old: new(oid.Zero)}
	require.Error(t, refdb.Apply(t.Context(), repository.Git, "undo", create, refdb.Update{Name: "refs/heads/main", New: first, Old: &first}))
	require.Equal(t, []oid.ID{second}, repository.ListIDs("rev-parse", "--branches"))
	require.NoError(t, refdb.Apply(t.Context(), repository.Git, "undo", create, refdb.Update{Name: "refs/heads/main", New: first, Old: &second}))
	require.Equal(t, []oid.ID{first, first}, repository.ListIDs("rev-parse", "--branches"))
	require.Equal(t, "undo", repository.Run("reflog", "-1", "--format=%gs", "main"))
}
