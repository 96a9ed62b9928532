package access_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	mainRef    = "refs/heads/main"
	featureRef = "refs/heads/feature"
	releaseRef = "refs/heads/release/1"
	submitRef  = "refs/for/main"

	mapPath    = "Maps/Harbor.umap"
	configPath = "Maps/settings.txt"
	notesPath  = "notes.txt"
)

type files = repotest.ContentsByPath

var adminRequest = repotest.NewRequest("admin")

// fixture is a replica in the test's process. Its writers are alice and carol, who are in the group leads, and bob.
type fixture struct {
	*repotest.Replica
	accounts *accounts.Service
	// base is the first commit of main.
	base oid.ID
}

func startFixture(t testing.TB) *fixture {
	replica := repotest.StartReplica(t)
	f := &fixture{Replica: replica, accounts: accounts.New(replica.Database, slog.New(slog.DiscardHandler))}
	_, err := f.accounts.BootstrapAdmin(t.Context(), "admin")
	require.NoError(t, err)
	f.editGroup("leads", api.EditGroupRequest{Add: []string{"alice", "carol"}})
	f.base = f.PushFiles("main", oid.Zero, files{".gitattributes": "*.umap lockable\n", mapPath: "map 0", configPath: "0", notesPath: "0"})
	return f
}

func (f *fixture) editGroup(name string, request api.EditGroupRequest) {
	_, err := f.accounts.EditGroup(f.T.Context(), adminRequest.Caller, name, request)
	require.NoError(f.T, err)
}

func (f *fixture) addRule(rule api.Rule) {
	_, err := f.Access.AddRule(f.T.Context(), adminRequest, rule)
	require.NoError(f.T, err)
}

// protectMaps lets only leads lock or change the directory Maps on the refs that match refPattern.
func (f *fixture) protectMaps(refPattern string) {
	f.addRule(api.Rule{Ref: refPattern, Path: "Maps/**", Allow: []string{"leads"}})
}

func (f *fixture) setStatus(user string, commit oid.ID, context string, result api.StatusState) {
	_, err := f.Access.SetStatus(f.T.Context(), repotest.NewRequest(user), commit.String(), api.CommitStatus{Context: context, State: result})
	require.NoError(f.T, err)
}

// pushTip moves refName to the last of commits, whose objects it sends. Without commits, it deletes the ref.
func (f *fixture) pushTip(user, refName string, commits ...oid.ID) error {
	input := push.Input{
		Commands: []gitproto.Command{{Ref: refName, Old: f.GetTip(refName)}}, Options: []string{api.PushOptionLand, api.PushOptionUnlock},
	}
	if len(commits) > 0 {
		pack, err := f.Client.BuildThinPack(f.T.Context(), commits, 1<<30)
		require.NoError(f.T, err)
		input.Commands[0].New, input.Pack = commits[len(commits)-1], bytes.NewReader(pack)
	}
	_, err := f.Receiver.Push(f.T.Context(), repotest.NewRequest(user), input)
	return err
}

// buildMerge returns a merge of first and second whose tree is that of first with changes.
func (f *fixture) buildMerge(first, second oid.ID, changes files) oid.ID {
	tree, err := f.Client.GetTree(f.BuildCommit(first, changes))
	require.NoError(f.T, err)
	author := object.Signature{Name: "Ada", Email: "ada@example.com", Time: time.Unix(1e9, 0).UTC()}
	merge, err := f.Client.WriteCommit(&object.Commit{Tree: tree, Parents: []oid.ID{first, second}, Author: author, Committer: author, Message: "Merge\n"})
	require.NoError(f.T, err)
	return merge
}

func (f *fixture) getRole(user string) (role state.Role) {
	require.NoError(f.T, f.Database.Read(func(view *state.View) error {
		account, _ := state.UserKey(user).Get(view)
		role = account.GetRole(repotest.Repository)
		return nil
	}))
	return role
}

func requireRuleRefusal(t *testing.T, err error, code api.Code, ruleID uint64) {
	t.Helper()
	var refusal *api.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, code, refusal.Code, refusal.Message)
	require.Equal(t, ruleID, refusal.RuleID, refusal.Message)
}
