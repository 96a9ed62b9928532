package remote

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/git-lfs/go-netrc/netrc"

	"causal.example/causal/api"
)

const (
	// UserVariable is the environment variable that overrides the stored login.
	UserVariable = "GIT_CAUSAL_USER"
	// TokenVariable is the environment variable that overrides the stored token.
	TokenVariable = "GIT_CAUSAL_TOKEN"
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

// newCredentials drops the base revision and the sender that password may carry.
func newCredentials(user, password string) Credentials {
	token, _ := api.SplitPassword(password)
	return Credentials{User: user, Token: token}
}

// FindCredentials completes given from the first source that has a token: the environment, the
// remote's URL, http.extraHeader, a push URL, the user's credential helpers, .netrc and, with canPrompt, a prompt.
func (r *Remote) FindCredentials(ctx context.Context, given Credentials, canPrompt bool) (Credentials, error) {
	user := cmp.Or(given.User, strings.TrimSpace(os.Getenv(UserVariable)), r.urlCredentials.User)
	token := cmp.Or(given.Token, strings.TrimSpace(os.Getenv(TokenVariable)))
	if user == r.urlCredentials.User {
		token = cmp.Or(token, r.urlCredentials.Token)
	}
	if token == "" {
		if found := r.readHeaderCredentials(ctx); found.Token != "" && cmp.Or(user, found.User) == found.User {
			return found, nil
		}
	}
	user = cmp.Or(user, r.config.Get(UserKey))
	found := newCredentials(user, token)
	if found.Token == "" {
		found = r.readPushURLCredentials(user)
	}
	if found.Token == "" {
		found = r.readStoredCredentials(ctx, user)
	}
	if found.Token == "" {
		found = r.readNetrcCredentials(user)
	}
	if found.Token == "" && canPrompt {
		found = newCredentials(fillCredentials(ctx, r.withUserPathSettings(), nil, r.getOwnGitURL(), user))
	}
	if found.User == "" || found.Token == "" {
		return Credentials{}, ErrNoCredentials
	}
	return found, nil
}

// readNetrcCredentials returns the .netrc entry of user, or of any user if that is empty.
// A default entry is usually for anonymous FTP, so it counts only if it names user.
func (r *Remote) readNetrcCredentials(user string) Credentials {
	for _, machine := range r.listNetrcEntries(user) {
		if strings.EqualFold(machine.Login, user) || (user == "" && !machine.IsDefault()) {
			return newCredentials(machine.Login, machine.Password)
		}
	}
	return Credentials{}
}

// listNetrcEntries returns the entries that git-lfs would use for the replicas. Like git-lfs,
// it ignores a file that is absent or malformed.
func (r *Remote) listNetrcEntries(user string) []*netrc.Machine {
	home, _ := os.UserHomeDir()
	home = cmp.Or(os.Getenv("HOME"), home)
	file, err := netrc.ParseFile(filepath.Join(home, ".netrc"))
	if err != nil && runtime.GOOS == "windows" {
		file, err = netrc.ParseFile(filepath.Join(home, "_netrc"))
	}
	if err != nil {
		return nil
	}
	var machines []*netrc.Machine
	for _, replicaURL := range r.ReplicaURLs {
		parsed, _ := url.Parse(replicaURL) // New and AddReplicas have parsed it.
		if machine := file.FindMachine(parsed.Hostname(), user); machine != nil {
			machines = append(machines, machine)
		}
	}
	return machines
}
