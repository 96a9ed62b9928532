package remote

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/git/gitcli"
)

const (
	headerSuffix = ".extraheader"
	// policySuffix follows the URL of Git LFS in the key that WriteSenderPolicy writes.
	policySuffix = "/locks" + headerSuffix
)

// isUserHeader reports an http.extraHeader setting that WriteSenderPolicy did not write.
func isUserHeader(setting gitcli.Setting) bool {
	return strings.HasSuffix(setting.Key, headerSuffix) && !strings.HasSuffix(setting.Key, policySuffix)
}

// cutAuthorization returns the value of header, and whether its name is Authorization.
func cutAuthorization(header string) (value string, isAuthorization bool) {
	name, value, _ := strings.Cut(header, ":")
	return strings.TrimSpace(value), strings.EqualFold(name, "Authorization")
}

// selectHeaders returns the values of the key in config whose URL matches url best, as Git and git-lfs do.
func (r *Remote) selectHeaders(ctx context.Context, config gitcli.Config, url string) []string {
	// Git matches the URLs, but prints only a last value. So each key gets a sibling whose value is that key.
	const siblingSuffix = ".causalheaderkey"
	git := r.git
	for _, setting := range config {
		if isUserHeader(setting) {
			git = git.WithSetting(strings.TrimSuffix(setting.Key, headerSuffix)+siblingSuffix, setting.Key)
		}
	}
	key, _ := git.Read(ctx, "config", "--get-urlmatch", "http"+siblingSuffix, url) // It fails if no key matches.
	return config.GetAll(key)
}

// hasUserHeader reports a setting for any URL that is, or is not, an Authorization header.
func (r *Remote) hasUserHeader(isAuthorization bool) bool {
	return slices.ContainsFunc(r.config, func(setting gitcli.Setting) bool {
		_, isNamed := cutAuthorization(setting.Value)
		return isUserHeader(setting) && isNamed == isAuthorization
	})
}

// readHeaderCredentials returns the Basic credentials that http.extraHeader gives for the remote.
func (r *Remote) readHeaderCredentials(ctx context.Context) Credentials {
	if !r.hasUserHeader(true) {
		return Credentials{}
	}
	request := http.Request{Header: http.Header{}}
	for _, header := range r.selectHeaders(ctx, r.config, r.getOwnGitURL()) {
		if value, isAuthorization := cutAuthorization(header); isAuthorization {
			request.Header.Set("Authorization", value)
		}
	}
	user, password, _ := request.BasicAuth()
	return newCredentials(user, password)
}

// listUserHeaders returns the headers other than Authorization that the configuration files give for url.
// Those of the command line are left out, since the caller writes the result to a file.
func (r *Remote) listUserHeaders(ctx context.Context, url string) ([]string, error) {
	if !r.hasUserHeader(false) {
		return nil, nil
	}
	output, err := r.git.Read(ctx, "config", "--list", "--show-scope", "-z")
	var stored gitcli.Config
	for record := range slices.Chunk(gitcli.SplitFields(output), 2) {
		if key, value, _ := strings.Cut(record[len(record)-1], "\n"); record[0] != "command" {
			stored = append(stored, gitcli.Setting{Key: key, Value: value})
		}
	}
	return slices.DeleteFunc(r.selectHeaders(ctx, stored, url), func(header string) bool {
		_, isAuthorization := cutAuthorization(header)
		return isAuthorization
	}), err
}

// headerAdder is a transport that adds the user's http.extraHeader settings to the requests to each replica.
type headerAdder struct {
	http.RoundTripper
	listHeadersByReplica map[string]func() []string
}

// addUserHeaders wraps transport if the user has headers other than Authorization, which FindCredentials reads.
func (r *Remote) addUserHeaders(ctx context.Context, transport http.RoundTripper) http.RoundTripper {
	if !r.hasUserHeader(false) {
		return transport
	}
	adder := headerAdder{transport, map[string]func() []string{}}
	for _, replicaURL := range r.ReplicaURLs {
		adder.listHeadersByReplica[replicaURL] = sync.OnceValue(func() (headers []string) {
			for _, header := range r.selectHeaders(context.WithoutCancel(ctx), r.config, r.GetGitURL(replicaURL)) {
				if header == "" {
					headers = nil // As in Git, the empty value clears the list.
				} else if _, isAuthorization := cutAuthorization(header); !isAuthorization {
					headers = append(headers, header)
				}
			}
			return headers
		})
	}
	return adder
}

// RoundTrip implements http.RoundTripper.
func (h headerAdder) RoundTrip(request *http.Request) (*http.Response, error) {
	for replicaURL, listHeaders := range h.listHeadersByReplica {
		if !strings.HasPrefix(request.URL.String(), replicaURL+"/") {
			continue
		}
		request = request.Clone(request.Context())
		for _, header := range listHeaders() {
			if name, value, hasValue := strings.Cut(header, ":"); hasValue {
				request.Header.Add(name, strings.TrimSpace(value))
			}
		}
		break
	}
	return h.RoundTripper.RoundTrip(request)
}
