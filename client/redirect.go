package client

import (
	"errors"
	"net/http"

	"causal.example/causal/api"
)

// maxRedirects is the limit of net/http's default policy.
const maxRedirects = 10

// withRedirectPolicy returns a copy of httpClient that never turns a write into a GET request, whose reply
// could pass for the write's. The client's own policy, if any, applies too.
func withRedirectPolicy(httpClient *http.Client) *http.Client {
	changed := *httpClient
	changed.CheckRedirect = func(next *http.Request, earlier []*http.Request) error {
		if len(earlier) >= maxRedirects {
			return errors.New("too many redirects")
		}
		if err := preserveRequest(next, earlier[0]); err != nil || httpClient.CheckRedirect == nil {
			return err
		}
		return httpClient.CheckRedirect(next, earlier)
	}
	return &changed
}

// preserveRequest gives next the method and the body of original after status 301 or 302, as git-lfs does. It returns
// http.ErrUseLastResponse if next cannot be the same request, or would send the credentials without TLS.
func preserveRequest(next, original *http.Request) (err error) {
	// net/http drops the credentials on the way to another host. The reply would then blame a valid token.
	dropsCredentials := next.Header.Get("Authorization") != original.Header.Get("Authorization")
	if dropsCredentials || (original.URL.Scheme == "https" && next.URL.Scheme != "https") {
		return http.ErrUseLastResponse
	}
	if original.Method == http.MethodGet || original.Method == http.MethodHead {
		return nil
	}
	if next.Response.StatusCode == http.StatusSeeOther || original.GetBody == nil {
		return http.ErrUseLastResponse
	}
	next.Method, next.Header = original.Method, original.Header.Clone()
	next.GetBody, next.ContentLength = original.GetBody, original.ContentLength
	next.Body, err = original.GetBody()
	return err
}

// refuseRedirect describes a redirect that was not followed. It returns nil for any other response.
func refuseRedirect(response *http.Response) error {
	location, _ := response.Location() // It is nil without a valid header.
	if response.StatusCode/100 != 3 || location == nil {
		return nil
	}
	return api.Refusef(api.CodeInvalid,
		"%s redirects to %s with HTTP status %d, and the request cannot be repeated there safely.\n"+
			"If the server has moved, use its new address. In a clone, \"git remote set-url\" changes it.",
		response.Request.URL.Redacted(), location.Redacted(), response.StatusCode)
}
