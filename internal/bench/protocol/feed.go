package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"

	"causal.example/causal/api"
)

// ChangePage is a page of lock changes without its records.
type ChangePage struct {
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
	IsStale bool   `json:"-"`
}

// SkipChanges downloads one page of the default scope's changes since cursor.
// It leaves the records undecoded, since each real clone has a processor of its own for that.
func (e *Endpoint) SkipChanges(user *User, cursor string) (page ChangePage, err error) {
	repository := strings.TrimSuffix(path.Base(e.gitURL.Path), ".git")
	route := "/api/v1/repos/" + repository + "/changes?scope=" + api.DefaultScope + "&cursor=" + url.QueryEscape(cursor)
	err = e.exchange(&request{user: user, path: route, isPathAbsolute: true, isReplyLarge: true}, func(header http.Header, body []byte) error {
		// The fields of api.Changes from the cursor on follow the records.
		start := bytes.LastIndex(body, []byte(`"cursor":`))
		if start < 0 || json.Unmarshal(append([]byte("{"), body[start:]...), &page) != nil {
			return fmt.Errorf("a page of changes does not end with its cursor: %.200q", body[max(start, 0):])
		}
		page.IsStale = isStaleReply(header)
		return nil
	})
	return page, err
}
