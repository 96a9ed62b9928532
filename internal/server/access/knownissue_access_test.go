package access_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

// With a fix, the log has no entry of a group that has no role in the repository and that none of its rules names.
func TestKnownIssueAuditLogNamesAnUnrelatedGroup(t *testing.T) {
	t.Parallel()
	const groupName = "unannounced-sequel"
	f := startFixture(t)
	f.protectMaps(mainRef)

	f.editGroup(groupName, api.EditGroupRequest{Add: []string{"alice"}})

	log, _, err := f.Queries.ListAudit(t.Context(), repotest.NewRequest("bob"), 0, 100)
	require.NoError(t, err)
	namesGroup := slices.ContainsFunc(log.Entries, func(entry api.AuditEntry) bool { return strings.Contains(entry.Detail, groupName+": +alice") })
	testcluster.FailIfFixed(t, !namesGroup, log.Entries)
}

// With a fix, both submits are refused until carol approves.
func TestKnownIssueLeadApprovesOwnTextAfterAnotherUserRebasesIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	change := files{configPath: "written by alice"}
	original := f.PushFiles("proposal", f.base, change)
	tip := f.PushFiles("main", f.base, files{notesPath: "1"})
	f.addRule(api.Rule{Ref: mainRef, RequiredStatuses: []string{"review"}, StatusAuthors: []string{"leads"}, ExcludesPusher: true})
	f.setStatus("alice", original, "review", api.StatusSuccess)
	requireRuleRefusal(t, f.pushTip("bob", submitRef, original), api.CodeStatusPending, 1)
	rebased := f.BuildCommit(tip, change)
	require.NoError(t, f.pushTip("bob", "refs/heads/rebased", rebased))
	f.setStatus("alice", rebased, "review", api.StatusSuccess)

	err := f.pushTip("bob", submitRef, rebased)

	testcluster.FailIfFixed(t, err != nil, err)
	require.Equal(t, rebased, f.GetTip(mainRef))
}

// With a fix, a quota refuses a later branch, or the state has no record per deleted name.
func TestKnownIssueDeletedBranchNamesCountTowardNoQuota(t *testing.T) {
	t.Parallel()
	const refQuota, nameCount = 2, 20
	f := startFixture(t)
	_, err := f.accounts.SetQuota(t.Context(), adminRequest.Caller, "bob", api.Quota{RefCount: refQuota})
	require.NoError(t, err)

	var refNames []string
	for index := range nameCount {
		refName := fmt.Sprint("refs/heads/temporary/", index)
		err := f.pushTip("bob", refName, f.base)
		testcluster.FailIfFixed(t, err != nil, err)
		require.NoError(t, f.pushTip("bob", refName))
		refNames = append(refNames, refName)
	}

	require.NoError(t, f.Database.Read(func(view *state.View) error {
		for _, refName := range refNames {
			_, hasRecord := state.RepositoryKeys(repotest.Repository).BranchDeletion(refName).Get(view)
			testcluster.FailIfFixed(t, !hasRecord, refName)
		}
		return nil
	}))
}
