package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/hashcopy"
	"causal.example/causal/internal/storage/blobstore/blobcodec"
)

// Operation is the direction of a Git LFS batch request.
type Operation string

// Operations of the Git LFS batch API.
const (
	OperationUpload   Operation = "upload"
	OperationDownload Operation = "download"
)

// Object identifies a Git LFS object.
type Object struct {
	// OID is the SHA-256 of the content in lower-case hexadecimal.
	OID  string `json:"oid"`
	Size int64  `json:"size"`
}

// HashObject returns the identity of content.
func HashObject(content []byte) Object {
	digest := sha256.Sum256(content)
	return Object{OID: hex.EncodeToString(digest[:]), Size: int64(len(content))}
}

// BatchResult is one object's part of a batch reply. An upload without actions
// is an object that the server already has.
type BatchResult struct {
	Object
	Actions map[Operation]Action `json:"actions"`
	Error   *ObjectError         `json:"error"`
}

// Action says where to transfer an object.
type Action struct {
	Href   string            `json:"href"`
	Header map[string]string `json:"header"`
	// Offset is the number of bytes that the replica has kept of the user's earlier attempts at an upload.
	Offset int64 `json:"offset"`
}

// ObjectError is the reason why an object cannot be transferred.
type ObjectError struct {
	// Code is an HTTP status.
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// RequestBatch asks how to transfer objects.
func (c *Client) RequestBatch(ctx context.Context, operation Operation, objects []Object) ([]BatchResult, error) {
	type batchReply struct {
		Objects []BatchResult `json:"objects"`
	}
	input := struct {
		Operation Operation `json:"operation"`
		Objects   []Object  `json:"objects"`
	}{operation, objects}
	reply, err := postLFS[batchReply](ctx, c, "/objects/batch", input, false)
	return reply.Objects, err
}

// SelectDurableObjects returns those of objects that an accepted commit references and a majority has in its
// stores now. A download batch does not check the stores.
func (c *Client) SelectDurableObjects(ctx context.Context, objects []Object) ([]Object, error) {
	type objectList struct {
		Objects []Object `json:"objects"`
	}
	reply, _, err := exchange[objectList](ctx, c, call{
		method: http.MethodPost, path: c.formatAPIPath("/objects/durable"), input: objectList{objects},
	})
	return reply.Objects, err
}

// UploadObject stores an object unless the server has it. Only its batch
// request fails over; an upload is idempotent, so callers may repeat the call.
func (c *Client) UploadObject(ctx context.Context, object Object, content io.Reader) error {
	action, err := c.requestAction(ctx, OperationUpload, object)
	if err != nil {
		return err
	}
	return c.SendObject(ctx, action, object, content)
}

// SendObject performs an upload action from RequestBatch. It does nothing for
// the zero Action, which stands for an object that the server has.
func (c *Client) SendObject(ctx context.Context, action Action, object Object, content io.Reader) error {
	if action.Href == "" {
		return nil
	}
	request, err := c.newTransferRequest(ctx, http.MethodPut, action, io.NopCloser(content))
	if err != nil {
		return err
	}
	request.ContentLength = object.Size
	response, err := c.send(request, true, 0)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// SendGroup uploads small objects in one request, to the replica of the last call. As with the actions of a large batch,
// only the push that refers to them waits for a majority. contents[i] is the content of objects[i].
func (c *Client) SendGroup(ctx context.Context, objects []Object, contents [][]byte) error {
	var body bytes.Buffer
	for index, object := range objects {
		if int64(len(contents[index])) != object.Size {
			return api.Refusef(api.CodeInvalid, "LFS object %s has %d bytes; expected %d", object.OID, len(contents[index]), object.Size)
		}
		fmt.Fprintf(&body, "%s %d\n", object.OID, object.Size)
		body.Write(contents[index])
	}
	request, err := c.newTransferRequest(ctx, http.MethodPost, Action{Href: c.GetReplicaURL() + c.formatLFSPath("/objects/group")}, &body)
	if err != nil {
		return err
	}
	response, err := c.send(request, true, 0)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// errIncompleteDownload names both causes, because a replica finds a copy corrupt only once it has sent most of it.
var errIncompleteDownload = errors.New("the download ended early, because the connection broke or the replica found its copy corrupt, " +
	"which it then logs and repairs; try again")

// DownloadObject writes an object's content to destination and verifies its
// hash. After an error, destination may have received wrong or partial content.
func (c *Client) DownloadObject(ctx context.Context, object Object, destination io.Writer) error {
	action, err := c.requestAction(ctx, OperationDownload, object)
	if err != nil {
		return err
	}
	request, err := c.newTransferRequest(ctx, http.MethodGet, action, nil)
	if err != nil {
		return err
	}
	response, err := c.send(request, false, c.config.AttemptTimeout)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	digest := sha256.New()
	_, err = hashcopy.Copy(destination, digest, response.Body, object.Size+1)
	return checkDownload(object, digest, err)
}

// checkDownload returns the result of a download whose copy has ended with copyError.
func checkDownload(object Object, digest hash.Hash, copyError error) error {
	if _, isLocal := errors.AsType[*fs.PathError](copyError); isLocal {
		return copyError
	} else if errors.Is(copyError, blobcodec.ErrMalformed) {
		return api.Refusef(api.CodeInternal, "the download of LFS object %s: %v", object.OID, copyError)
	} else if copyError != nil {
		return &TransportError{Cause: fmt.Errorf("LFS object %s: %w (%w)", object.OID, errIncompleteDownload, copyError)}
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != object.OID {
		return api.Refusef(api.CodeInternal, "the download of LFS object %s has SHA-256 %s", object.OID, actual)
	}
	return nil
}

func (c *Client) requestAction(ctx context.Context, operation Operation, object Object) (Action, error) {
	results, err := c.RequestBatch(ctx, operation, []Object{object})
	if err != nil {
		return Action{}, err
	}
	if len(results) != 1 {
		return Action{}, api.Refusef(api.CodeInternal, "the batch reply has %d objects; expected 1", len(results))
	}
	return results[0].GetAction(operation)
}

// GetAction returns the action for operation, or the result's error as a refusal.
func (r BatchResult) GetAction(operation Operation) (Action, error) {
	if objectError := r.Error; objectError != nil {
		code := api.CodeInvalid
		switch {
		case objectError.Code == http.StatusNotFound:
			code = api.CodeNotFound
		case objectError.Code == http.StatusGone:
			code = api.CodePurged
		case objectError.Code >= http.StatusInternalServerError:
			code = api.CodeUnavailable
		}
		return Action{}, api.Refusef(code, "LFS object %s: %s", r.OID, objectError.Message)
	}
	return r.Actions[operation], nil
}

// newTransferRequest sends the token only to the configured replicas, because
// an action may name a third party such as an object store.
func (c *Client) newTransferRequest(ctx context.Context, method string, action Action, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, action.Href, body)
	if err != nil {
		return nil, api.Refusef(api.CodeInternal, "the batch reply has an invalid href: %v", err)
	}
	for _, replicaURL := range c.config.ReplicaURLs {
		if strings.HasPrefix(action.Href, replicaURL+"/") {
			request.SetBasicAuth(c.config.User, c.config.Token)
		}
	}
	for name, value := range action.Header {
		request.Header.Set(name, value)
	}
	return request, nil
}
