package protocol

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
)

func (e *Endpoint) formatAPIPath(route string) string {
	return "/api/v1/repos/" + strings.TrimSuffix(path.Base(e.gitURL.Path), ".git") + "/" + route
}

// Post sends input to a route of the repository's own API, such as "files/check", and decodes a current reply into output.
// requestID is the same in all attempts of a write, and empty for a read.
func (e *Endpoint) Post(user *User, route, requestID string, input, output any) (isStale bool, err error) {
	body, err := json.Marshal(input)
	if err != nil {
		return false, err
	}
	request := &request{
		user: user, path: e.formatAPIPath(route), isPathAbsolute: true,
		headers: "Content-Type: application/json\r\n", requestID: requestID, body: body,
	}
	err = e.exchange(request, func(header http.Header, body []byte) error {
		if isStale = isStaleReply(header); isStale {
			return nil // Otherwise output would keep the fields that the reply to a retry omits.
		}
		if err := json.Unmarshal(body, output); err != nil {
			return fmt.Errorf("decode the reply of %s: %w", route, err)
		}
		return nil
	})
	return isStale, err
}
