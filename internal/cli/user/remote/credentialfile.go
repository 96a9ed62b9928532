package remote

import (
	"cmp"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
)

// listCredentialFiles returns the files in which "git credential-store" would look for the token, which takes three processes.
// isComplete is false if the user has another helper, a user name or a path setting, which only Git can apply.
func (r *Remote) listCredentialFiles() (files []string, isComplete bool) {
	for _, helper := range r.listUserHelpers() {
		if slices.ContainsFunc(getFileHelpers(), func(own gitcli.Setting) bool { return own.Value == helper.Value }) {
			continue // StoreLogin has added it for GetCredentialFile.
		}
		home := os.Getenv("HOME") // Git sets it on Windows.
		if helper != (gitcli.Setting{Key: "credential.helper", Value: "store"}) || home == "" {
			return nil, false
		}
		configHome := cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config"))
		files = []string{filepath.Join(home, ".git-credentials"), filepath.Join(configHome, "git", "credentials")}
	}
	return append(files, GetCredentialFile()), !slices.ContainsFunc(r.config, func(setting gitcli.Setting) bool {
		isOwn := slices.ContainsFunc(r.ReplicaURLs, func(replicaURL string) bool {
			pathSetting, isNeeded := getPathSetting(replicaURL)
			return isNeeded && setting == pathSetting
		})
		return strings.HasPrefix(setting.Key, "credential.") && !strings.HasSuffix(setting.Key, ".helper") && !isOwn
	})
}

// readCredentialFiles returns the first entry of files for the host of gitURL and for user, or for any user if
// that is empty. "git credential-store" writes one "SCHEME://USER:PASSWORD@HOST[/PATH]" per line.
func readCredentialFiles(files []string, gitURL, user string) (storedUser, password string) {
	target, err := url.Parse(gitURL)
	if err != nil {
		return "", ""
	}
	// Git also escapes the colon before a port, which url.Parse refuses. It keeps a malformed escape as it is.
	unescape := func(text string) string { unescaped, _ := url.PathUnescape(text); return cmp.Or(unescaped, text) }
	for _, file := range files {
		content, _ := os.ReadFile(file) // Like the helper, this finds nothing in an unreadable file.
		for line := range strings.Lines(string(content)) {
			scheme, rest, _ := strings.Cut(strings.TrimRight(line, "\r\n"), "://")
			userInfo, rest, _ := strings.Cut(rest, "@")
			host, _, _ := strings.Cut(rest, "/")
			storedUser, password, hasPassword := strings.Cut(userInfo, ":")
			if hasPassword && scheme == target.Scheme && unescape(host) == target.Host && (user == "" || unescape(storedUser) == user) {
				return parseCredentialMessage(FormatCredentials(unescape(storedUser), unescape(password)))
			}
		}
	}
	return "", ""
}
