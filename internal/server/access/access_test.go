package access_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

// write prepares one kind of write by user, and returns it. It runs before the rule exists.
type write func(f *fixture, user string) func() error

func pushChanges(refName string, changes files) write {
	return func(f *fixture, user string) func() error {
		return func() error { return f.pushTip(user, refName, f.BuildCommit(f.base, changes)) }
	}
}

func lockPaths(paths ...string) write {
	return func(f *fixture, user string) func() error {
		return func() error { return f.LockOnMain(user, paths...) }
	}
}

// pushMapEdit gives mapPath an unlanded head by user on branch feature.
func (f *fixture) pushMapEdit(user string) {
	require.NoError(f.T, f.LockOnMain(user, mapPath))
	require.NoError(f.T, f.pushTip(user, featureRef, f.BuildCommit(f.base, files{mapPath: "map 1"})))
}

func listManyFiles(extraPath string) files {
	many := files{extraPath: "large"}
	for index := range 600 {
		many[fmt.Sprintf("Source/%d.txt", index)] = "text"
	}
	return many
}

var pathWrites = map[string]write{
	"lock":                lockPaths(mapPath),
	"lock in other case":  lockPaths(`MAPS\harbor.UMAP`),
	"lock of a sidecar":   lockPaths(mapPath + ".meta"),
	"batch lock":          lockPaths("Other.umap", mapPath),
	"edit":                pushChanges(mainRef, files{configPath: "1"}),
	"new file":            pushChanges(mainRef, files{"maps/new.txt": "1"}),
	"directory's sidecar": pushChanges(mainRef, files{"Maps.meta": "1"}),
	"move out":            pushChanges(mainRef, files{configPath: "", "settings.txt": "0"}),
	"move in":             pushChanges(mainRef, files{notesPath: "", "Maps/notes.txt": "0"}),
	"new branch":          pushChanges(featureRef, files{configPath: "1"}),
	"submit":              pushChanges(submitRef, files{configPath: "1"}),
	"large submit":        pushChanges(submitRef, listManyFiles(configPath)),
	"merged submit": func(f *fixture, user string) func() error {
		f.PushFiles("main", f.base, files{notesPath: "1"})
		return pushChanges(submitRef, files{configPath: "1"})(f, user)
	},
	"merge of an accepted commit": func(f *fixture, user string) func() error {
		side, tip := f.PushFiles("feature", f.base, files{configPath: "1"}), f.PushFiles("main", f.base, files{notesPath: "1"})
		return func() error { return f.pushTip(user, mainRef, f.buildMerge(tip, side, files{configPath: "1"})) }
	},
	"carry": func(f *fixture, user string) func() error {
		f.pushMapEdit("carol")
		return pushChanges(mainRef, files{mapPath: "map 1", notesPath: "1"})(f, user)
	},
	"forced update that drops a change": func(f *fixture, user string) func() error {
		f.PushFiles("feature", f.base, files{configPath: "1"})
		return pushChanges(featureRef, files{notesPath: "1"})(f, user)
	},
	"edit and revert under an earlier lock": func(f *fixture, user string) func() error {
		require.NoError(f.T, f.LockOnMain(user, mapPath))
		edit := f.BuildCommit(f.base, files{mapPath: "map 1"})
		return func() error { return f.pushTip(user, mainRef, edit, f.BuildCommit(edit, files{mapPath: "map 0"})) }
	},
	"wait": func(f *fixture, user string) func() error {
		return func() error {
			_, err := f.Locks.WaitInQueue(f.T.Context(), repotest.NewRequest(user), api.QueueRequest{Branch: "main", Paths: []string{mapPath}})
			return err
		}
	},
	"lock at the turn of an earlier wait": func(f *fixture, user string) func() error {
		reply, err := f.Locks.WaitInQueue(f.T.Context(), repotest.NewRequest(user), api.QueueRequest{Branch: "main", Paths: []string{mapPath}})
		require.NoError(f.T, err)
		require.True(f.T, reply.IsTurn)
		return lockPaths(mapPath)(f, user)
	},
	"retract": func(f *fixture, user string) func() error {
		f.pushMapEdit(user)
		return func() error {
			_, err := f.Retracts.Retract(f.T.Context(), repotest.NewRequest(user), api.RetractRequest{Path: mapPath})
			return err
		}
	},
	"retract of a branch": func(f *fixture, user string) func() error {
		f.pushMapEdit(user)
		return func() error {
			_, err := f.Retracts.RetractUnlanded(f.T.Context(), repotest.NewRequest(user), api.RetractUnlandedRequest{Branch: "feature"})
			return err
		}
	},
}

var refWrites = map[string]write{
	"create":       pushChanges(releaseRef, files{notesPath: "1"}),
	"create a tag": pushChanges("refs/tags/v1", files{notesPath: "1"}),
	"push":         pushChanges(mainRef, files{notesPath: "1"}),
	"submit":       pushChanges(submitRef, files{notesPath: "1"}),
	"large submit": pushChanges(submitRef, listManyFiles(notesPath)),
	"force": func(f *fixture, user string) func() error {
		f.PushFiles("release/1", f.base, files{notesPath: "1"})
		return pushChanges(releaseRef, files{notesPath: "2"})(f, user)
	},
	"delete": func(f *fixture, user string) func() error {
		f.PushFiles("release/1", f.base, files{notesPath: "1"})
		return func() error { return f.pushTip(user, releaseRef) }
	},
}

// Each write is refused for a user outside the group, for an admin outside it, and if the rule or
// the end of the membership commits between the write's evaluation and its command.
func TestEveryWriteObeysItsRuleAtCommit(t *testing.T) {
	for kind, suite := range map[string]struct {
		rule   api.Rule
		writes map[string]write
	}{
		"path": {api.Rule{Ref: "refs/heads/*", Path: "Maps/**", Allow: []string{"leads"}}, pathWrites},
		"ref":  {api.Rule{Ref: "refs/*", Allow: []string{"leads"}}, refWrites},
	} {
		for name, prepare := range suite.writes {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				for _, user := range []string{"bob", "admin"} {
					f := startFixture(t)
					run := prepare(f, user)
					f.BeforePropose.Store(new(func() { f.addRule(suite.rule) }))
					requireRuleRefusal(t, run(), api.CodeForbidden, 1)

					f.editGroup("leads", api.EditGroupRequest{Add: []string{user}})
					f.BeforePropose.Store(new(func() { f.editGroup("leads", api.EditGroupRequest{Remove: []string{user}}) }))
					requireRuleRefusal(t, run(), api.CodeForbidden, 1)

					f.editGroup("leads", api.EditGroupRequest{Add: []string{user}})
					require.NoError(t, run())
				}
			})
		}
	}
}

func TestAnImportObeysTheRules(t *testing.T) {
	f := startFixture(t)
	f.addRule(api.Rule{Ref: "refs/heads/release/*", Allow: []string{"leads"}})
	input := push.Input{Commands: []gitproto.Command{{Ref: releaseRef, New: f.base}}, Options: []string{api.PushOptionImport}}
	_, err := f.Receiver.Push(t.Context(), adminRequest, input)
	requireRuleRefusal(t, err, api.CodeForbidden, 1)
}

func TestARuleLimitsOnlyItsActionsAndEndsWithItsRemoval(t *testing.T) {
	f := startFixture(t)
	f.addRule(api.Rule{Ref: "refs/heads/release/*", Actions: []api.RefAction{api.RefActionForce, api.RefActionDelete}})
	first := f.BuildCommit(f.base, files{notesPath: "1"})
	require.NoError(t, f.pushTip("bob", releaseRef, first))
	require.NoError(t, f.pushTip("bob", releaseRef, f.BuildCommit(first, files{notesPath: "2"})))
	requireRuleRefusal(t, f.pushTip("bob", releaseRef, first), api.CodeForbidden, 1)
	requireRuleRefusal(t, f.pushTip("bob", releaseRef), api.CodeForbidden, 1)
	f.protectMaps(mainRef)
	_, err := f.Access.RemoveRule(t.Context(), adminRequest, "1")
	require.NoError(t, err)
	require.NoError(t, f.pushTip("bob", releaseRef))
	requireRuleRefusal(t, f.LockOnMain("bob", mapPath), api.CodeForbidden, 2)
}

func TestABranchTakesTheChangesOfAProtectedTrunk(t *testing.T) {
	f := startFixture(t)
	f.protectMaps("refs/heads/*")
	f.protectMaps("refs/heads/release/*")
	own := f.BuildCommit(f.base, files{notesPath: "bob"})
	require.NoError(t, f.pushTip("bob", featureRef, own))
	require.NoError(t, f.pushTip("bob", releaseRef, own))
	trunk := f.PushFiles("main", f.base, files{configPath: "alice"})

	requireRuleRefusal(t, f.pushTip("bob", featureRef, f.buildMerge(own, trunk, files{configPath: "bob"})), api.CodeForbidden, 1)
	merge := f.buildMerge(own, trunk, files{configPath: "alice"})
	require.NoError(t, f.pushTip("bob", featureRef, merge))
	requireRuleRefusal(t, f.pushTip("bob", featureRef, f.BuildCommit(merge, files{configPath: "0"})), api.CodeForbidden, 1)
	requireRuleRefusal(t, f.pushTip("bob", releaseRef, merge), api.CodeForbidden, 2)
	require.NoError(t, f.pushTip("bob", submitRef, merge))
	require.NoError(t, f.pushTip("bob", featureRef))
}

func TestALargeSubmitIsNotBlamedForTheChangesThatLandBeforeIt(t *testing.T) {
	f := startFixture(t)
	f.protectMaps(mainRef)
	large := f.BuildCommit(f.base, listManyFiles(notesPath))
	f.BeforePropose.Store(new(func() { f.PushFiles("main", f.base, files{configPath: "alice"}) }))
	require.NoError(t, f.pushTip("bob", submitRef, large))
}

func TestASubmitNeedsTheStatusesOfItsOwnCommit(t *testing.T) {
	f := startFixture(t)
	f.PushFiles("main", f.base, files{notesPath: "1"})
	f.addRule(api.Rule{Ref: mainRef, RequiredStatuses: []string{"build"}})
	f.addRule(api.Rule{Ref: mainRef, Path: "Maps", RequiredStatuses: []string{"review"}, StatusAuthors: []string{"leads"}, ExcludesPusher: true})
	commit := f.BuildCommit(f.base, files{configPath: "1"})
	submit := func() error { return f.pushTip("alice", submitRef, commit) }
	require.NoError(t, f.LockOnMain("bob", mapPath), "a lock needs no status")

	requireRuleRefusal(t, submit(), api.CodeStatusPending, 1)
	f.setStatus("bob", commit, "Build", api.StatusSuccess)
	f.setStatus("alice", commit, "review", api.StatusSuccess)
	f.setStatus("bob", commit, "review", api.StatusSuccess)
	requireRuleRefusal(t, submit(), api.CodeStatusPending, 2)
	f.setStatus("carol", commit, "review", api.StatusSuccess)

	f.BeforePropose.Store(new(func() { f.setStatus("bob", commit, "build", api.StatusFailure) }))
	requireRuleRefusal(t, submit(), api.CodeStatusFailed, 1)
	f.setStatus("bob", commit, "build", api.StatusSuccess)
	f.BeforePropose.Store(new(func() { f.editGroup("leads", api.EditGroupRequest{Remove: []string{"carol"}}) }))
	requireRuleRefusal(t, submit(), api.CodeStatusPending, 2)
	f.editGroup("leads", api.EditGroupRequest{Add: []string{"carol"}})
	require.NoError(t, submit())
	require.NotEqual(t, commit, f.GetTip(mainRef), "the submit has landed as a merge")
	require.NoError(t, submit(), "a repeated submit changes nothing")

	list, _, err := f.Access.ListStatuses(t.Context(), adminRequest, commit.String())
	require.NoError(t, err)
	require.Len(t, list.Statuses, 4, "one for each pair of context and author")
}

func TestAGroupsRoleFollowsItsMembership(t *testing.T) {
	f := startFixture(t)
	setRole := func(name string, role api.Role) {
		require.NoError(t, f.accounts.SetRole(t.Context(), adminRequest.Caller, repotest.Repository, name, role))
	}
	setRole("bob", api.RoleRead)
	f.editGroup("Art", api.EditGroupRequest{})
	f.BeforePropose.Store(new(func() { f.editGroup("art", api.EditGroupRequest{Add: []string{"Bob"}}) }))
	setRole("art", api.RoleWrite)
	require.Equal(t, state.RoleWrite, f.getRole("bob"), "a member who joined during the change of the role")
	setRole("leads", api.RoleAdmin)
	f.editGroup("leads", api.EditGroupRequest{Add: []string{"bob"}})
	require.Equal(t, state.RoleAdmin, f.getRole("bob"))
	setRole("leads", api.RoleNone)
	require.Equal(t, state.RoleWrite, f.getRole("bob"))

	f.BeforePropose.Store(new(func() { f.editGroup("art", api.EditGroupRequest{Remove: []string{"bob"}}) }))
	require.ErrorContains(t, f.LockOnMain("bob", mapPath), "bob has the read role")

	_, err := f.accounts.DisableUser(t.Context(), adminRequest.Caller, "bob")
	require.NoError(t, err)
	list, _, err := f.accounts.ListGroups(t.Context(), adminRequest.Caller)
	require.NoError(t, err)
	require.Equal(t, []api.Group{
		{Name: "art", Members: []string{}, Roles: map[string]api.Role{repotest.Repository: api.RoleWrite}},
		{Name: "leads", Members: []string{"alice", "carol"}, Roles: map[string]api.Role{}},
	}, list.Groups)
}

func TestBadInputChangesNothing(t *testing.T) {
	f := startFixture(t)
	ctx, admin, sequence := t.Context(), adminRequest.Caller, f.Database.GetSequence()
	getCode := func(_ any, err error) api.Code { return api.GetCode(err) }
	require.Equal(t, api.CodeConflict, getCode(f.accounts.EditGroup(ctx, admin, "bob", api.EditGroupRequest{})))
	require.Equal(t, api.CodeConflict, getCode(f.accounts.CreateUser(ctx, admin, api.CreateUserRequest{Name: "Leads"})))
	require.Equal(t, api.CodeConflict, getCode(f.accounts.BootstrapAdmin(ctx, "leads")))
	require.Equal(t, api.CodeInvalid, getCode(f.accounts.EditGroup(ctx, admin, "two words", api.EditGroupRequest{})))
	require.Equal(t, api.CodeNotFound, getCode(f.accounts.EditGroup(ctx, admin, "art", api.EditGroupRequest{Add: []string{"bob", "absent"}})))
	require.Equal(t, api.CodeNotFound, getCode(f.accounts.EditGroup(ctx, admin, "laeds", api.EditGroupRequest{Remove: []string{"alice"}})))
	require.Equal(t, api.CodeNotFound, getCode(f.Access.AddRule(ctx, adminRequest, api.Rule{Ref: mainRef, Allow: []string{"laeds"}})))
	require.Equal(t, api.CodeNotFound, getCode(f.Access.RemoveRule(ctx, adminRequest, "1")))
	require.Equal(t, api.CodeInvalid, getCode(f.Access.SetStatus(ctx, adminRequest, "main", api.CommitStatus{Context: "build", State: "success"})))
	require.Equal(t, api.CodeInvalid, getCode(f.Access.SetStatus(ctx, adminRequest, f.base.String(), api.CommitStatus{Context: "build", State: "ok"})))
	require.Equal(t, api.CodeInvalid, getCode(f.Access.SetStatus(ctx, adminRequest, f.base.String(), api.CommitStatus{State: "success"})))
	require.Equal(t, sequence, f.Database.GetSequence())
}

func TestRulesAndStatusesStopAtTheirLimits(t *testing.T) {
	f := startFixture(t)
	for range access.MaxRuleCount {
		f.protectMaps(mainRef)
	}
	_, err := f.Access.AddRule(t.Context(), adminRequest, api.Rule{Ref: mainRef})
	require.Equal(t, api.CodeTooLarge, api.GetCode(err))
	for index := range access.MaxStatusCount {
		f.setStatus("bob", f.base, fmt.Sprint(index), api.StatusPending)
	}
	f.setStatus("bob", f.base, "0", api.StatusSuccess)
	_, err = f.Access.SetStatus(t.Context(), repotest.NewRequest("bob"), f.base.String(), api.CommitStatus{Context: "build", State: api.StatusSuccess})
	require.Equal(t, api.CodeTooLarge, api.GetCode(err))

	f.setStatus("carol", f.base, "0", api.StatusFailure)
	f.setStatus("bob", f.base, "1", api.StatusSuccess)
	list, _, err := f.Access.ListStatuses(t.Context(), adminRequest, f.base.String())
	require.NoError(t, err)
	require.Len(t, list.Statuses, access.MaxStatusCount+1, "the limit of bob does not apply to carol")
	var newest []string
	for _, status := range list.Statuses[access.MaxStatusCount-2:] {
		newest = append(newest, status.Author+" "+status.Context)
	}
	require.Equal(t, []string{"bob 0", "carol 0", "bob 1"}, newest)
}

// BenchmarkGrant measures a grant and its release, without HTTP and without a log on disk.
func BenchmarkGrant(b *testing.B) {
	for _, ruleCount := range []int{0, 1000} {
		b.Run(fmt.Sprint(ruleCount, "-rules"), func(b *testing.B) {
			f, request := startFixture(b), repotest.NewRequest("alice")
			for index := range ruleCount {
				pattern := [...]string{"Maps/Area%d/**", "*.ext%d", "**/Secret%d/**", "Maps/*%d*.umap"}[index%4]
				f.addRule(api.Rule{Ref: "refs/heads/*", Path: fmt.Sprintf(pattern, index), Allow: []string{"leads"}})
			}
			body := api.LockRequest{Branch: "main", BaseRevision: f.base.String(), Paths: []string{"Maps/Area4/Props/Harbor.umap"}}
			b.ReportAllocs()
			for b.Loop() {
				granted, err := f.Locks.Lock(b.Context(), request, body)
				require.NoError(b, err)
				_, err = f.Locks.Release(b.Context(), request, api.ReleaseRequest{LockIDs: []string{granted.Locks[0].ID}})
				require.NoError(b, err)
			}
		})
	}
}

// createInScope creates refName at commit with the push option "scope".
func (f *fixture) createInScope(user, refName, scope string, commit oid.ID) error {
	pack, err := f.Client.BuildThinPack(f.T.Context(), []oid.ID{commit}, 1<<30)
	require.NoError(f.T, err)
	input := push.Input{Commands: []gitproto.Command{{Ref: refName, New: commit}}, Options: []string{"scope=" + scope}, Pack: bytes.NewReader(pack)}
	_, err = f.Receiver.Push(f.T.Context(), repotest.NewRequest(user), input)
	return err
}

func TestANewBranchTakesAnotherScopesChangesOnlyUnderTheSameRule(t *testing.T) {
	f := startFixture(t)
	f.protectMaps("refs/heads/release/*")
	edit := f.BuildCommit(f.base, files{configPath: "bob"})
	require.NoError(t, f.createInScope("bob", featureRef, "own", edit))
	requireRuleRefusal(t, f.createInScope("bob", releaseRef, "own", edit), api.CodeForbidden, 1)

	fix := f.BuildCommit(f.base, files{configPath: "alice"})
	require.NoError(t, f.createInScope("alice", releaseRef, "release", fix))
	require.NoError(t, f.createInScope("bob", releaseRef+"-hotfix", "release", fix))
}

func TestAMergeCannotDiscardAProtectedChangeOfTheTrunk(t *testing.T) {
	f := startFixture(t)
	f.protectMaps("refs/heads/release/*")
	own := f.BuildCommit(f.base, files{notesPath: "bob"})
	require.NoError(t, f.pushTip("bob", featureRef, own))
	require.NoError(t, f.pushTip("bob", releaseRef, own))
	merge := f.buildMerge(own, f.PushFiles("main", f.base, files{configPath: "alice"}), files{notesPath: "merged"})
	require.NoError(t, f.pushTip("bob", releaseRef, merge), "rule 1 does not match the trunk, and the release keeps its version")

	f.protectMaps("refs/heads/*")
	requireRuleRefusal(t, f.pushTip("bob", featureRef, merge), api.CodeForbidden, 2)
	require.NoError(t, f.pushTip("alice", featureRef, merge))
	require.NoError(t, f.pushTip("bob", featureRef, f.BuildCommit(merge, files{notesPath: "later"})))
}

func TestARescueBranchSavesADeniedChangeAndPassesItToNoOtherBranch(t *testing.T) {
	const scope = "rescue/bob/1"
	f := startFixture(t)
	f.protectMaps("refs/heads/*")
	f.addRule(api.Rule{Ref: "refs/heads/r*", Actions: []api.RefAction{api.RefActionCreate}})
	edit := f.BuildCommit(f.base, files{configPath: "bob"})
	requireRuleRefusal(t, f.createInScope("bob", "refs/heads/rescue/alice/1", "other", edit), api.CodeForbidden, 2)
	require.NoError(t, f.createInScope("bob", "refs/heads/"+scope, scope, edit))

	requireRuleRefusal(t, f.createInScope("bob", featureRef, scope, edit), api.CodeForbidden, 1)
	require.NoError(t, f.createInScope("bob", featureRef, scope, f.base))
	requireRuleRefusal(t, f.pushTip("bob", featureRef, edit), api.CodeForbidden, 1)
	requireRuleRefusal(t, f.pushTip("bob", submitRef, edit), api.CodeForbidden, 1)
}

func TestTheAdvisedReviewRefIsAllowedAndItsPusherCannotApprove(t *testing.T) {
	for refPattern, expectedPrefix := range map[string]string{mainRef: "refs/heads/review/", "refs/heads/*": "refs/review/"} {
		f := startFixture(t)
		f.addRule(api.Rule{Ref: refPattern, Path: "Maps", RequiredStatuses: []string{"review"}, StatusAuthors: []string{"leads"}, ExcludesPusher: true})
		commit := f.BuildCommit(f.base, files{configPath: "alice"})
		reviewRef := expectedPrefix + commit.String()[:12]
		require.ErrorContains(t, f.pushTip("alice", submitRef, commit), reviewRef)
		require.NoError(t, f.pushTip("alice", reviewRef, commit))

		f.setStatus("alice", commit, "review", api.StatusSuccess)
		require.ErrorContains(t, f.pushTip("bob", submitRef, commit), "not set by alice or bob")
		f.setStatus("carol", commit, "review", api.StatusSuccess)
		require.NoError(t, f.pushTip("bob", submitRef, commit))
	}
}

// In each case alice has pushed work that bob's commit brings to main, and carol only work that main already has.
func TestNobodyApprovesACommitOrAnEditThatTheyPushed(t *testing.T) {
	for name, buildCommit := range map[string]func(f *fixture, tip oid.ID) oid.ID{
		"child": func(f *fixture, tip oid.ID) oid.ID {
			return f.BuildCommit(f.PushFiles("feature", tip, files{configPath: "alice"}), files{notesPath: "bob"})
		},
		"merge": func(f *fixture, tip oid.ID) oid.ID {
			return f.buildMerge(tip, f.PushFiles("feature", tip, files{configPath: "alice"}), files{configPath: "alice"})
		},
		"amend of an asset's commit": func(f *fixture, tip oid.ID) oid.ID {
			require.NoError(f.T, f.LockOnMain("alice", mapPath))
			f.PushFiles("feature", tip, files{mapPath: "map 2"})
			return f.BuildCommit(tip, files{mapPath: "map 2", notesPath: "bob"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			require.NoError(t, f.LockOnMain("carol", mapPath))
			tip := f.BuildCommit(f.base, files{mapPath: "map 1"})
			require.NoError(t, f.pushTip("carol", mainRef, tip))
			f.addRule(api.Rule{Ref: mainRef, RequiredStatuses: []string{"review"}, StatusAuthors: []string{"leads"}, ExcludesPusher: true})
			commit := buildCommit(f, tip)
			require.NoError(t, f.pushTip("bob", "refs/heads/proposal", commit))

			f.setStatus("alice", commit, "review", api.StatusSuccess)
			require.ErrorContains(t, f.pushTip("bob", submitRef, commit), "not set by alice or bob,")
			require.ErrorContains(t, f.pushTip("bob", mainRef, commit), "not set by alice or bob,")
			f.setStatus("carol", commit, "review", api.StatusSuccess)
			require.NoError(t, f.pushTip("bob", submitRef, commit))
		})
	}
}
