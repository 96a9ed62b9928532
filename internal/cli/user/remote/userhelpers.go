package remote

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/internal/git/gitcli"
)

// ErrNotStored reports a credential helper that does not return what it was given, such as a read-only one.
var ErrNotStored = errors.New("the credential helper did not keep the token")

// StoreCredentials gives credentials to the user's credential helpers. Only if the user has
// none for the remote does it write them to a file, which only that user can read.
func (r *Remote) StoreCredentials(ctx context.Context, credentials Credentials) error {
	if credentials == r.readNetrcCredentials(credentials.User) || credentials == r.readHeaderCredentials(ctx) {
		// A stored copy would outlive the user's next change of the token there, but an older token must not stay.
		if stored := r.readStoredCredentials(ctx, credentials.User); stored.Token == "" || stored == credentials {
			return nil
		}
	}
	helpers := r.listUserHelpers()
	if !r.hasMatchingHelper(ctx, helpers) {
		helpers = getFileHelpers()
		if err := os.MkdirAll(filepath.Dir(GetCredentialFile()), 0o700); err != nil {
			return err
		}
	}
	if _, err := callHelpers(ctx, r.withUserPathSettings(), helpers, "approve", r.getOwnGitURL(), credentials); err != nil {
		return err
	}
	_, password := fillCredentials(ctx, withoutPrompts(r.withUserPathSettings()), helpers, r.getOwnGitURL(), credentials.User)
	if password != credentials.Token {
		return ErrNotStored
	}
	return nil
}

// EraseCredentials removes credentials that the server has refused. Many helpers erase a
// user's entry whatever its password, so it first checks that the entry has that token.
func (r *Remote) EraseCredentials(ctx context.Context, credentials Credentials) error {
	helpers := append(r.listUserHelpers(), getFileHelpers()...)
	for _, gitURL := range r.listCredentialURLs() {
		stored := newCredentials(fillCredentials(ctx, withoutPrompts(r.withUserPathSettings()), helpers, gitURL, credentials.User))
		if stored != credentials {
			continue
		}
		if _, err := callHelpers(ctx, r.withUserPathSettings(), helpers, "reject", gitURL, credentials); err != nil {
			return err
		}
	}
	return nil
}

// readStoredCredentials asks the user's helpers, and then reads GetCredentialFile. It repairs a password that was stored
// with a base revision, which the user's other clones would send as their own.
func (r *Remote) readStoredCredentials(ctx context.Context, user string) Credentials {
	git, userHelpers := withoutPrompts(r.withUserPathSettings()), r.listUserHelpers()
	for _, gitURL := range r.listCredentialURLs() {
		var storedUser, password string
		if files, isComplete := r.listCredentialFiles(); isComplete {
			storedUser, password = readCredentialFiles(files, gitURL, user)
		} else {
			storedUser, password = fillCredentials(ctx, git, append(userHelpers, getFileHelpers()...), gitURL, user)
		}
		found := newCredentials(storedUser, password)
		if found.Token != password {
			_, _ = callHelpers(ctx, git, userHelpers, "approve", gitURL, found) // The token works without the repair.
		}
		if found.Token != "" {
			return found
		}
	}
	return Credentials{}
}

// listCredentialURLs returns the URLs under which the token may be stored: that of any replica which was
// once the remote's and, with credential.useHttpPath, the remote's URL as the user spelled it.
func (r *Remote) listCredentialURLs() []string {
	var gitURLs []string
	for _, replicaURL := range r.ReplicaURLs {
		gitURLs = append(gitURLs, r.GetGitURL(replicaURL))
	}
	if !slices.Contains(gitURLs, r.spelledURL) {
		gitURLs = append(gitURLs, r.spelledURL)
	}
	return gitURLs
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
func getFileHelpers() gitcli.Config {
	file := GetCredentialFile()
	if file == "" {
		return nil
	}
	return gitcli.Config{{Key: "credential.helper", Value: "store --file=" + shellescape.Quote(filepath.ToSlash(file))}}
}

// listHelpers returns the credential helper settings of all URLs.
func (r *Remote) listHelpers() gitcli.Config {
	return slices.DeleteFunc(slices.Clone(r.config), func(setting gitcli.Setting) bool {
		return !strings.HasPrefix(setting.Key, "credential.") || !strings.HasSuffix(setting.Key, ".helper")
	})
}

// listUserHelpers is listHelpers without this program's helper and the empty value before it.
// The settings keep their keys, so that Git decides which of them apply to a URL.
func (r *Remote) listUserHelpers() gitcli.Config {
	var helpers gitcli.Config
	for _, setting := range r.listHelpers() {
		lastIndex := len(helpers) - 1
		if !isOwnHelper(setting) {
			helpers = append(helpers, setting)
		} else if lastIndex >= 0 && helpers[lastIndex] == (gitcli.Setting{Key: setting.Key}) {
			helpers = helpers[:lastIndex]
		}
	}
	return helpers
}

// hasMatchingHelper reports whether Git would run any of helpers for the remote.
func (r *Remote) hasMatchingHelper(ctx context.Context, helpers gitcli.Config) bool {
	probes := slices.Clone(helpers)
	for index := range probes {
		if probes[index].Value != "" {
			probes[index].Value = "!echo password=probe; :"
		}
	}
	_, password := fillCredentials(ctx, withoutPrompts(r.withUserPathSettings()), probes, r.getOwnGitURL(), "probe")
	return password != ""
}

func withoutPrompts(git gitcli.Runner) gitcli.Runner {
	return git.WithEnvironment("GIT_TERMINAL_PROMPT=0", "GIT_ASKPASS=", "GCM_INTERACTIVE=never")
}

// fillCredentials returns an empty password if there is none, which Git reports as a failure.
func fillCredentials(
	ctx context.Context, git gitcli.Runner, helpers gitcli.Config, gitURL, user string,
) (storedUser, password string) {
	output, _ := callHelpers(ctx, git, helpers, "fill", gitURL, Credentials{User: user})
	return parseCredentialMessage(output)
}

// callHelpers runs "git credential" with exactly the given helper settings.
func callHelpers(
	ctx context.Context, git gitcli.Runner, helpers gitcli.Config, action, gitURL string, credentials Credentials,
) (string, error) {
	if strings.ContainsAny(credentials.User+credentials.Token, "\r\n\x00") {
		return "", errors.New("the user name or token contains a line break or a NUL byte")
	}
	message := "url=" + gitURL + "\n"
	if credentials.User != "" {
		message += "username=" + credentials.User + "\n"
	}
	if credentials.Token != "" {
		message += "password=" + credentials.Token + "\n"
	}
	// Options take precedence over every other source of configuration.
	arguments := []string{"-c", "credential.helper="}
	for _, helper := range helpers {
		arguments = append(arguments, "-c", helper.Key+"="+helper.Value)
	}
	return git.WithInput(message).Read(ctx, append(arguments, "credential", action)...)
}
