package access_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo/repotest"
)

// bob has his role only from a group, and leaves it between the evaluation of a write and its command.
func TestNoWriteCommitsAfterTheMembershipThatGaveItsRole(t *testing.T) {
	receiver := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(receiver.Close)
	addWebhook := func(f *fixture, user string) error {
		_, err := f.Webhooks.Add(f.T.Context(), repotest.NewRequest(user), api.AddWebhookRequest{URL: receiver.URL})
		return err
	}
	writes := map[string]write{
		"set a status": func(f *fixture, user string) func() error {
			return func() error {
				status := api.CommitStatus{Context: "build", State: api.StatusSuccess}
				_, err := f.Access.SetStatus(f.T.Context(), repotest.NewRequest(user), f.base.String(), status)
				return err
			}
		},
		"add a rule": func(f *fixture, user string) func() error {
			return func() error {
				_, err := f.Access.AddRule(f.T.Context(), repotest.NewRequest(user), api.Rule{Ref: mainRef})
				return err
			}
		},
		"remove a rule": func(f *fixture, user string) func() error {
			f.protectMaps(mainRef)
			return func() error {
				_, err := f.Access.RemoveRule(f.T.Context(), repotest.NewRequest(user), "1")
				return err
			}
		},
		"add a webhook": func(f *fixture, user string) func() error { return func() error { return addWebhook(f, user) } },
		"remove a webhook": func(f *fixture, user string) func() error {
			require.NoError(f.T, addWebhook(f, user))
			return func() error {
				_, err := f.Webhooks.Remove(f.T.Context(), repotest.NewRequest(user), "1")
				return err
			}
		},
		"delete a branch": refWrites["delete"],
	}
	for _, name := range []string{"lock", "wait", "edit", "submit", "large submit", "retract"} {
		writes[name] = pathWrites[name]
	}
	for name, prepare := range writes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			f.editGroup("owners", api.EditGroupRequest{Add: []string{"bob"}})
			for subject, role := range map[string]api.Role{"bob": api.RoleRead, "owners": api.RoleAdmin} {
				require.NoError(t, f.accounts.SetRole(t.Context(), adminRequest.Caller, repotest.Repository, subject, role))
			}
			run := prepare(f, "bob")
			f.BeforePropose.Store(new(func() { f.editGroup("owners", api.EditGroupRequest{Remove: []string{"bob"}}) }))
			require.ErrorContains(t, run(), "bob has the read role")
			f.editGroup("owners", api.EditGroupRequest{Add: []string{"bob"}})
			require.NoError(t, run())
		})
	}
}
