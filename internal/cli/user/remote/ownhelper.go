package remote

import (
	"context"
	"os"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
)

const (
	// CredentialSubcommand ends the configuration value of this program's own credential helper.
	CredentialSubcommand = "credential-helper"

	// transportVariable is set for the credential helpers of RunTransport.
	transportVariable = "GIT_CAUSAL_TRANSPORT"
)

// IsCalledByTransport reports a credential request of a fetch or a push, which needs only the token.
func IsCalledByTransport() bool { return os.Getenv(transportVariable) != "" }

// ParseCredentials decodes a message of Git's credential protocol. The token
// excludes any base revision.
func ParseCredentials(message string) Credentials {
	return newCredentials(parseCredentialMessage(message))
}

// parseCredentialMessage is the inverse of FormatCredentials and FormatCredentialsWithSender.
func parseCredentialMessage(message string) (user, password string) {
	for line := range strings.Lines(message) {
		switch name, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), "="); name {
		case "username":
			user = value
		case "password":
			password = value
		}
	}
	if password == "" {
		user, password, _ = strings.Cut(user, ":")
	}
	return user, password
}

// FormatCredentials returns a message of Git's credential protocol.
func FormatCredentials(user, password string) string {
	return "username=" + user + "\npassword=" + password + "\n"
}

// FormatCredentialsWithSender returns credentials that also carry baseRevision and sender.
//
// After a request, Git gives the password to every helper, and one that follows this program's would
// store baseRevision for all of the user's clones. The user name then has everything, which gives the
// same Basic header: git-lfs drops the empty password, and Git stores nothing without one.
func (r *Remote) FormatCredentialsWithSender(credentials Credentials, baseRevision string, sender api.Sender) string {
	if len(r.listLaterHelpers()) == 0 {
		return FormatCredentials(credentials.User, api.JoinPasswordWithSender(credentials.Token, baseRevision, sender))
	}
	// Git does store the empty password after a fetch from a URL, which bypasses RunTransport.
	sender.NeedsPolicy = r.getSenderPolicy() != ""
	password := api.JoinPasswordWithSender(credentials.Token, baseRevision, sender)
	// The "&" keeps the colon that precedes the empty password out of the sender's last value.
	return FormatCredentials(credentials.User+":"+password+"&", "")
}

func isOwnHelper(setting gitcli.Setting) bool {
	return strings.HasSuffix(setting.Value, " "+CredentialSubcommand)
}

func formatHelperKey(replicaURL string) string { return "credential." + replicaURL + ".helper" }

const usePathSuffix = ".usehttppath"

// getPathSetting returns the setting that a replica below a path needs. Without it git-lfs asks Git for the
// host's credentials, which formatHelperKey does not match. The value "on" tells it from a user's "true".
func getPathSetting(replicaURL string) (setting gitcli.Setting, isNeeded bool) {
	_, address, _ := strings.Cut(replicaURL, "://")
	return gitcli.Setting{Key: "credential." + replicaURL + usePathSuffix, Value: "on"}, strings.Contains(address, "/")
}

// withUserPathSettings returns a runner without the effect of getPathSetting, so that the user's helpers
// find the token where the user's other clones do. Git applies the last of the settings that match.
func (r *Remote) withUserPathSettings() gitcli.Runner {
	git := r.git
	var ownSettings gitcli.Config
	for _, replicaURL := range r.ReplicaURLs {
		if setting, isNeeded := getPathSetting(replicaURL); isNeeded {
			git, ownSettings = git.WithSetting(setting.Key, "false"), append(ownSettings, setting)
		}
	}
	for _, setting := range r.config {
		if len(ownSettings) > 0 && strings.HasSuffix(setting.Key, usePathSuffix) && !slices.Contains(ownSettings, setting) {
			git = git.WithSetting(setting.Key, setting.Value)
		}
	}
	return git
}

// HasOwnHelper reports whether the clone has this program's credential helper for the remote's URL.
func (r *Remote) HasOwnHelper() bool {
	key := formatHelperKey(r.ReplicaURLs[0])
	return slices.ContainsFunc(r.config, func(setting gitcli.Setting) bool {
		return setting.Key == key && isOwnHelper(setting)
	})
}

// listLaterHelpers returns the helper settings that follow this program's last one.
func (r *Remote) listLaterHelpers() gitcli.Config {
	helpers := r.listHelpers()
	for index, setting := range slices.Backward(helpers) {
		if isOwnHelper(setting) {
			return helpers[index+1:]
		}
	}
	return nil
}

// isOwnHelperDropped reports a later empty value, which clears Git's list of helpers.
func (r *Remote) isOwnHelperDropped() bool {
	return slices.Contains(r.listLaterHelpers(), gitcli.Setting{Key: "credential.helper"})
}

// InstallOwnHelper makes program, a shell word, the clone's credential helper for every replica.
func (r *Remote) InstallOwnHelper(ctx context.Context, program string) error {
	// The empty value drops the user's helpers, which would answer without a base revision.
	helpers := []string{"", "!" + program + " " + CredentialSubcommand}
	for _, replicaURL := range r.ReplicaURLs {
		if pathSetting, isNeeded := getPathSetting(replicaURL); isNeeded && r.config.Get(pathSetting.Key) == "" {
			if err := r.git.WriteConfig(ctx, pathSetting.Key, pathSetting.Value); err != nil {
				return err
			}
		}
		key := formatHelperKey(replicaURL)
		if slices.Equal(r.config.GetAll(key), helpers) && !r.isOwnHelperDropped() {
			continue
		}
		// Removing the key first moves it to the end of the file.
		if err := r.git.WriteConfig(ctx, key); err != nil {
			return err
		}
		if err := r.git.WriteConfig(ctx, key, helpers...); err != nil {
			return err
		}
		if err := r.git.WriteConfig(ctx, "lfs."+r.GetLFSURL(replicaURL)+".access", "basic"); err != nil {
			return err
		}
	}
	return r.WriteSenderPolicy(ctx)
}

// WriteSenderPolicy makes git-lfs send api.SenderPolicyHeader to the lock routes, so that the server
// notices credentials that are not from this program's helper. git-lfs sends only the headers of the
// most specific URL, so the user's are repeated there, except Authorization, which would bypass the helper.
//
// A challenge makes git-lfs skip .netrc, but makes any other helper erase its token. So the
// policy is to refuse, unless .netrc has an entry.
func (r *Remote) WriteSenderPolicy(ctx context.Context) error {
	policy := api.SenderPolicyRefuse
	if len(r.listNetrcEntries("")) > 0 {
		policy = api.SenderPolicyChallenge
	}
	for _, lfsURL := range r.listLFSEndpoints() {
		headers, err := r.listUserHeaders(ctx, lfsURL)
		if err != nil {
			return err
		}
		headers = append(headers, api.SenderPolicyHeader+": "+policy)
		if slices.Equal(r.config.GetAll(formatPolicyKey(lfsURL)), headers) {
			continue
		}
		if err := r.git.WriteConfig(ctx, formatPolicyKey(lfsURL), headers...); err != nil {
			return err
		}
	}
	return nil
}

// getSenderPolicy returns the policy that the clone had when r was created, or "".
func (r *Remote) getSenderPolicy() string {
	return strings.TrimPrefix(r.config.Get(formatPolicyKey(r.getSpelledLFSURL())), api.SenderPolicyHeader+": ")
}

func formatPolicyKey(lfsURL string) string { return "http." + lfsURL + policySuffix }

// getSpelledLFSURL returns the endpoint that git-lfs derives from the remote's URL.
func (r *Remote) getSpelledLFSURL() string { return DeriveLFSURL(r.spelledURL) }
