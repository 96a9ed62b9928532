package commits_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo/commits"
	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/testing/gittest"
)

func TestCommitEqualsThatOfGit(t *testing.T) {
	for name, scenario := range map[string]struct {
		message               string
		settings, environment map[string]string
	}{
		"plain":             {message: "Edit\n\nno final newline"},
		"role's identity":   {settings: map[string]string{"author.name": ` "Bob <B>" `, "committer.email": "<ci@studio.example>"}},
		"environment":       {environment: map[string]string{"GIT_AUTHOR_EMAIL": "", "GIT_COMMITTER_NAME": "Zoë"}},
		"date":              {environment: map[string]string{"GIT_AUTHOR_DATE": "2001-02-03T04:05:06+0700"}},
		"encoding":          {message: "Caf\xe9", settings: map[string]string{"i18n.commitEncoding": "ISO-8859-1"}},
		"invalid UTF-8":     {message: "Caf\xe9"},
		"signing is absent": {settings: map[string]string{"commit.gpgSign": "Off"}},
	} {
		t.Run(name, func(t *testing.T) {
			repository := gittest.Init(t)
			parent := repository.CommitAll()
			for key, value := range scenario.settings {
				repository.Run("config", key, value)
			}
			for key, value := range scenario.environment {
				t.Setenv(key, value)
			}
			config, err := repository.Git.ReadConfig(t.Context())
			require.NoError(t, err)
			writer := commits.Writer{Git: repository.Git, Config: config, Objects: objectdb.Open(repository.GetPath(".git/objects"), nil)}
			id, err := writer.Create(t.Context(), object.EmptyTreeID, scenario.message, parent, parent)
			require.NoError(t, err)
			commit, err := writer.Objects.ReadCommit(id)
			require.NoError(t, err)
			t.Setenv("GIT_COMMITTER_DATE", fmt.Sprint("@", commit.Committer.Time.Unix()))
			if scenario.environment["GIT_AUTHOR_DATE"] == "" {
				t.Setenv("GIT_AUTHOR_DATE", fmt.Sprint("@", commit.Author.Time.Unix()))
			}
			require.Equal(t, repository.WithInput(scenario.message).ReadID("commit-tree", object.EmptyTreeID.String(), "-p", "HEAD", "-p", "HEAD"), id)
		})
	}
}
