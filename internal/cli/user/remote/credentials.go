package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
)

const (
	// UserVariable is the environment variable that overrides the stored login.
	UserVariable = "GIT_CAUSAL_USER"
	// TokenVariable is the environment variable that overrides the stored token.
	TokenVariable = "GIT_CAUSAL_TOKEN"

	// CredentialSubcommand ends the configuration value of this program's own
	// credential helper.
	CredentialSubcommand = "credential-helper"
)

// ErrNoCredentials reports that no source has a user name and a token.
var ErrNoCredentials = errors.New("no user name and token are stored")

// Credentials are a login and its token.
type Credentials struct {
	User  string
	Token string
}

// GetAccountName returns the user's name as the server spells it. User keeps the
// spelling under which credential helpers know the token.
func (c Credentials) GetAccountName() string { return strings.ToLower(c.User) }

// ParseCredentials decodes a message of Git's credential protocol. The token
// excludes any base revision.
func ParseCredentials(message string) Credentials {
	var credentials Credentials
	for line := range strings.Lines(message) {
		switch name, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), "="); name {
		case "username":
			credentials.User = value
		case "password":
			credentials.Token, _ = api.SplitPassword(value)
		}
	}
	return credentials
}

// FindCredentials completes given from the environment, the remote's URL and the
// user's credential helpers. With canPrompt, Git finally asks the user.
func (r *Remote) FindCredentials(ctx context.Context, given Credentials, canPrompt bool) (Credentials, error) {
	user := cmp.Or(given.User, strings.TrimSpace(os.Getenv(UserVariable)), r.urlCredentials.User, r.config.Get(UserKey))
	token := cmp.Or(given.Token, strings.TrimSpace(os.Getenv(TokenVariable)))
	if user == r.urlCredentials.User {
		token = cmp.Or(token, r.urlCredentials.Token)
	}
	if token != "" && user == "" {
		return Credentials{}, ErrNoCredentials
	}
	if token != "" {
		token, _ = api.SplitPassword(token)
		return Credentials{User: user, Token: token}, nil
	}
	helpers := append(r.listUserHelpers(), getFileHelpers()...)
	// The token is stored for the replica that was the remote's at the time.
	for _, replicaURL := range r.ReplicaURLs {
		if found := r.fillCredentials(ctx, withoutPrompts(r.git), helpers, replicaURL, user); found.Token != "" {
			return found, nil
		}
	}
	if canPrompt {
		if found := r.fillCredentials(ctx, r.git, nil, r.ReplicaURLs[0], user); found.Token != "" {
			return found, nil
		}
	}
	return Credentials{}, ErrNoCredentials
}

// StoreCredentials gives credentials to the user's credential helpers. If none
// keeps them, it writes them to a file that only the user can read.
func (r *Remote) StoreCredentials(ctx context.Context, credentials Credentials) error {
	for _, helpers := range [][]string{r.listUserHelpers(), getFileHelpers()} {
		if len(helpers) == 0 {
			continue
		}
		if slices.Equal(helpers, getFileHelpers()) {
			if err := os.MkdirAll(filepath.Dir(GetCredentialFile()), 0o700); err != nil {
				return err
			}
		}
		if _, err := r.callHelpers(ctx, r.git, helpers, "approve", r.ReplicaURLs[0], credentials); err != nil {
			return err
		}
		if r.fillCredentials(ctx, withoutPrompts(r.git), helpers, r.ReplicaURLs[0], credentials.User) == credentials {
			return nil
		}
	}
	return fmt.Errorf("no credential helper kept the token; configure credential.helper or set %s", TokenVariable)
}

// EraseCredentials removes credentials that the server has refused.
func (r *Remote) EraseCredentials(ctx context.Context, credentials Credentials) error {
	helpers := append(r.listUserHelpers(), getFileHelpers()...)
	for _, replicaURL := range r.ReplicaURLs {
		if _, err := r.callHelpers(ctx, r.git, helpers, "reject", replicaURL, credentials); err != nil {
			return err
		}
	}
	return nil
}

// GetCredentialFile returns the file that holds tokens when the user has no
// credential helper, or "" if the user has no configuration directory.
func GetCredentialFile() string {
	directory, err := os.UserConfigDir()
	if err != nil {
		return ""
	}
	return filepath.Join(directory, "git-causal", "credentials")
}

// getFileHelpers returns Git's "store" helper, which creates its file with mode 0600.
func getFileHelpers() []string {
	if file := GetCredentialFile(); file != "" {
		return []string{"store --file=" + shellescape.Quote(filepath.ToSlash(file))}
	}
	return nil
}

// listUserHelpers returns the helpers that Git would use for the remote if this
// program's helper, and the empty value before it, were not configured.
func (r *Remote) listUserHelpers() []string {
	var helpers, helpersBeforeReset []string
	for _, setting := range r.config {
		section, isHelper := strings.CutSuffix(setting.Key, ".helper")
		scopeURL, isScoped := strings.CutPrefix(section, "credential.")
		if !isHelper || (section != "credential" && !isScoped) || (isScoped && !r.isInScope(scopeURL)) {
			continue
		}
		switch {
		case setting.Value == "":
			helpers, helpersBeforeReset = nil, helpers
		case strings.HasSuffix(setting.Value, " "+CredentialSubcommand):
			helpers = helpersBeforeReset
		default:
			helpers = append(helpers, setting.Value)
		}
	}
	return helpers
}

// isInScope reports whether a credential.URL section applies to the remote.
func (r *Remote) isInScope(scopeURL string) bool {
	return strings.HasPrefix(r.GetGitURL(r.ReplicaURLs[0])+"/", strings.TrimRight(scopeURL, "/")+"/")
}

func withoutPrompts(git gitcli.Runner) gitcli.Runner {
	return git.WithEnvironment("GIT_TERMINAL_PROMPT=0", "GIT_ASKPASS=", "GCM_INTERACTIVE=never")
}

// fillCredentials returns an empty token if there is none, which Git reports as a failure.
func (r *Remote) fillCredentials(ctx context.Context, git gitcli.Runner, helpers []string, replicaURL, user string) Credentials {
	output, _ := r.callHelpers(ctx, git, helpers, "fill", replicaURL, Credentials{User: user})
	return ParseCredentials(output)
}

// callHelpers runs "git credential" with exactly the given helpers.
func (r *Remote) callHelpers(ctx context.Context, git gitcli.Runner, helpers []string, action, replicaURL string, credentials Credentials) (string, error) {
	if strings.ContainsAny(credentials.User+credentials.Token, "\r\n\x00") {
		return "", errors.New("the user name or token contains a line break or a NUL byte")
	}
	message := "url=" + r.GetGitURL(replicaURL) + "\n"
	if credentials.User != "" {
		message += "username=" + credentials.User + "\n"
	}
	if credentials.Token != "" {
		message += "password=" + credentials.Token + "\n"
	}
	// Options take precedence over every other source of configuration.
	arguments := []string{"-c", "credential.helper="}
	for _, helper := range helpers {
		arguments = append(arguments, "-c", "credential.helper="+helper)
	}
	return git.WithInput(message).Read(ctx, append(arguments, "credential", action)...)
}
