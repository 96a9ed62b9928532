package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"causal.example/causal/api"
)

const lfsHeaders = "Accept: application/vnd.git-lfs+json\r\nContent-Type: application/vnd.git-lfs+json\r\n"

// LockRequest asks for the lock of one file. Its fields must need no escaping in JSON.
type LockRequest struct {
	Path   string
	Branch string
	// Scope is the scope of Branch. It is not sent; it is for servers without scopes.
	Scope string
	// BaseRevision is empty for a stock client that supplies none.
	BaseRevision string
	// RequestID is the same in all attempts.
	RequestID string
}

// grantReply and grantedLock have names, because encoding/json takes a global lock of the runtime for each field of
// an unnamed struct type.
type (
	grantReply struct {
		Lock *grantedLock `json:"lock"`
	}
	grantedLock struct {
		ID    string    `json:"id"`
		Path  string    `json:"path"`
		Owner api.Owner `json:"owner"`
	}
)

// Lock locks a file and returns the lock's id.
func (e *Endpoint) Lock(user *User, lock LockRequest) (lockID string, err error) {
	text := `{"path":"` + lock.Path + `","ref":{"name":"refs/heads/` + lock.Branch + `"}`
	if lock.BaseRevision != "" {
		text += `,"base_revision":"` + lock.BaseRevision + `"`
	}
	request := &request{user: user, path: "/info/lfs/locks", headers: lfsHeaders, requestID: lock.RequestID, body: []byte(text + "}")}
	err = e.exchange(request, func(_ http.Header, body []byte) error {
		reply := grantReply{Lock: &grantedLock{}}
		if json.Unmarshal(body, &reply) != nil || reply.Lock == nil || reply.Lock.ID == "" || reply.Lock.Path != lock.Path || reply.Lock.Owner.Name != user.Name {
			return fmt.Errorf("the grant of %s to %s has the body %.300q", lock.Path, user.Name, body)
		}
		lockID = reply.Lock.ID
		return nil
	})
	return lockID, err
}

// Release releases a lock. requestID is the same in all attempts.
func (e *Endpoint) Release(user *User, lockID, requestID string) error {
	path := "/info/lfs/locks/" + url.PathEscape(lockID) + "/unlock"
	return e.exchange(&request{user: user, path: path, headers: lfsHeaders, requestID: requestID, body: []byte("{}")}, ignoreReply)
}

func ignoreReply(http.Header, []byte) error { return nil }

// CountLocks lists all locks in the default scope, as an editor plugin does,
// and counts those whose owner's name starts with ownerPrefix.
func (e *Endpoint) CountLocks(user *User, ownerPrefix string) (count int, isStale bool, err error) {
	request := &request{user: user, path: "/info/lfs/locks?refspec=refs%2Fheads%2F" + api.DefaultBranch, headers: lfsHeaders, isReplyLarge: true}
	pattern := []byte(`{"name":"` + ownerPrefix)
	request.readStream = func(stream io.Reader) error {
		return scanWindows(stream, len(pattern), func(window []byte) (isDone bool) {
			count += bytes.Count(window, pattern)
			return false
		})
	}
	err = e.exchange(request, func(header http.Header, _ []byte) error {
		isStale = isStaleReply(header)
		return nil
	})
	return count, isStale, err
}

func isStaleReply(header http.Header) bool { return header.Get(api.StaleHeader) == "true" }
