package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// maxBatchObjects is the limit on objects in one batch request. Clients send 100.
	maxBatchObjects = 50_000
	// minBulkUploadCount is the size of a batch from which its uploads do not each wait for a majority.
	// git-lfs sends 8 at once, so a smaller batch takes two trips at most, and its push then needs none.
	minBulkUploadCount = 17

	operationUpload   = "upload"
	operationDownload = "download"
	basicTransfer     = "basic"
	hashAlgorithm     = "sha256"
)

type batchRequest struct {
	Operation     string        `json:"operation"`
	Transfers     []string      `json:"transfers"`
	HashAlgorithm string        `json:"hash_algo"`
	Objects       []batchObject `json:"objects"`
}

// batchObject keeps its size as text, so that a bad one fails only that object.
type batchObject struct {
	OID  string      `json:"oid"`
	Size json.Number `json:"size"`
}

type batchReply struct {
	Transfer      string        `json:"transfer"`
	HashAlgorithm string        `json:"hash_algo"`
	Objects       []batchResult `json:"objects"`
}

type batchResult struct {
	batchObject
	Actions map[string]batchAction `json:"actions,omitempty"`
	Error   *batchError            `json:"error,omitempty"`
}

type batchAction struct {
	Href   string            `json:"href"`
	Header map[string]string `json:"header,omitempty"`
	// Offset is where an upload can resume.
	Offset int64 `json:"offset,omitempty"`
}

type batchError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (r batchRequest) validate() error {
	switch {
	case r.Operation != operationUpload && r.Operation != operationDownload:
		return api.Refusef(api.CodeInvalid, "Operation %.40q is neither upload nor download.", r.Operation)
	case len(r.Transfers) > 0 && !slices.Contains(r.Transfers, basicTransfer):
		return api.Refusef(api.CodeInvalid, "This server supports only the basic transfer adapter.")
	case r.HashAlgorithm != "" && r.HashAlgorithm != hashAlgorithm:
		return api.Refusef(api.CodeConflict, "Hash algorithm %.40q is not supported; use sha256.", r.HashAlgorithm)
	case len(r.Objects) > maxBatchObjects:
		return api.Refusef(api.CodeTooLarge, "The request has %d objects; the limit is %d.", len(r.Objects), maxBatchObjects)
	}
	return nil
}

func parseLFSObject(idText, sizeText string) (blobstore.Object, error) {
	id, err := parseLFSObjectID(idText)
	if err != nil {
		return blobstore.Object{}, err
	}
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if err != nil || size < 0 || size > blobstore.MaxObjectSize {
		return blobstore.Object{}, api.Refusef(api.CodeInvalid, "Size %.40q is not a number of bytes from 0 to %d.", sizeText, blobstore.MaxObjectSize)
	}
	return blobstore.Object{ID: id, Size: size}, nil
}

func parseLFSObjectID(text string) (blobstore.ID, error) {
	id, err := blobstore.ParseID(text)
	if err != nil {
		return id, api.Refusef(api.CodeInvalid, "%v.", err)
	}
	return id, nil
}

func (h *Handler) planTransfers(call *exchange, request batchRequest) (batchReply, error) {
	if err := request.validate(); err != nil {
		return batchReply{}, err
	}
	reply := batchReply{Transfer: basicTransfer, HashAlgorithm: hashAlgorithm, Objects: make([]batchResult, len(request.Objects))}
	// objects[index] is answered in results[index].
	var objects []blobstore.Object
	var results []*batchResult
	for index, named := range request.Objects {
		result := &reply.Objects[index]
		result.batchObject = named
		if object, err := parseLFSObject(named.OID, named.Size.String()); err != nil {
			result.Error = &batchError{http.StatusUnprocessableEntity, err.Error()}
		} else if err := h.config.Objects.LFS.RefusePurged(call.repository, object.ID); api.GetCode(err) == api.CodePurged {
			result.Error = &batchError{http.StatusGone, err.Error()}
		} else {
			objects, results = append(objects, object), append(results, result)
		}
	}
	if request.Operation == operationUpload {
		return reply, h.planUploads(call, objects, results)
	}
	return reply, h.planDownloads(call, objects, results)
}

// startBatchKeepalives sends white space before the JSON of a batch reply during a pending restore. Such a reply waits
// until its objects are copied from the backup, and git-lfs gives up after 30 s of silence.
func (h *Handler) startBatchKeepalives(call *exchange) (stop func()) {
	if pending, _ := h.config.Objects.LFS.ReadPendingRestore(); pending.Replica == "" {
		return func() {} // The search reports a state that fails.
	}
	call.setJSONContentType()
	return startKeepalives(call, " ")
}

func (h *Handler) planUploads(call *exchange, objects []blobstore.Object, results []*batchResult) error {
	hasQuota, err := h.authorizeUpload(call)
	if err != nil {
		return err
	}
	stopKeepalives := h.startBatchKeepalives(call)
	defer stopKeepalives()
	needsUpload, err := h.config.Objects.LFS.ListNeededUploads(call.ctx, call.repository, objects)
	if err != nil {
		return err
	}
	var needed []blobstore.Object
	for index, object := range objects {
		if needsUpload[index] {
			needed = append(needed, object)
		}
	}
	query := "?size="
	if len(needed) >= minBulkUploadCount {
		query = "?bulk=true&size="
	}
	for index, object := range objects {
		if needsUpload[index] {
			results[index].setAction(call, operationUpload, object.ID.String()+query+strconv.FormatInt(object.Size, 10),
				h.config.Objects.LFS.Codec.Partials.GetOffset(call.getPartialKey(object)))
		}
	}
	if !hasQuota {
		return nil
	}
	return h.config.Objects.LFS.CheckUploadQuota(call.repository, call.caller.Name, needed)
}

// authorizeUpload exempts admins from the quota, because an import uploads a whole history before its first push.
func (h *Handler) authorizeUpload(call *exchange) (hasQuota bool, err error) {
	role, err := h.config.Accounts.Authorize(call.ctx, call.caller, call.repository, state.RoleWrite)
	return role != state.RoleAdmin, err
}

func (h *Handler) planDownloads(call *exchange, objects []blobstore.Object, results []*batchResult) error {
	ids := make([]blobstore.ID, len(objects))
	for index, object := range objects {
		ids[index] = object.ID
	}
	stopKeepalives := h.startBatchKeepalives(call)
	defer stopKeepalives()
	sizes, err := h.config.Objects.LFS.StatLFS(call.ctx, call.repository, ids)
	stopKeepalives()
	for index, size := range sizes {
		if size == lfssync.PurgedSize {
			results[index].Error = &batchError{http.StatusGone, h.config.Objects.LFS.RefusePurged(call.repository, ids[index]).Error()}
			continue
		}
		if size == lfssync.LostSize {
			// Git LFS appends text to the message.
			message := `No replica has the object. In a clone that has it, run "git lfs push --object-id origin ` + ids[index].String() + `"`
			results[index].Error = &batchError{http.StatusServiceUnavailable, message}
			continue
		}
		if size == lfssync.UncopiedSize {
			results[index].Error = &batchError{http.StatusServiceUnavailable,
				"The cluster is being restored, and the object has not been copied from the backup yet. Download it again later."}
			continue
		}
		if size == lfssync.UnavailableSize {
			call.markStale(true)
			results[index].Error = &batchError{http.StatusServiceUnavailable,
				"This replica lacks the object, and cannot reach a majority of the replicas. Download it again once the replica has reconnected."}
			continue
		}
		if size < 0 {
			results[index].Error = &batchError{http.StatusNotFound, "The object was never uploaded to this repository."}
			continue
		}
		results[index].Size = json.Number(strconv.FormatInt(size, 10))
		results[index].setAction(call, operationDownload, ids[index].String(), 0)
	}
	return err
}

// isProxied reports a header that proxies add, or HTTP/1.0, which nginx uses by default.
func (e *exchange) isProxied() bool {
	names := []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Prefix", "X-Forwarded-Proto", "X-Real-Ip"}
	return !e.request.ProtoAtLeast(1, 1) || slices.ContainsFunc(names, func(name string) bool { return e.request.Header.Get(name) != "" })
}

// hasOwnCredentials reports a git-lfs that git causal has started, or whose credential helper it is. It needs no
// credentials in a batch reply, which GIT_TRACE prints.
func (e *exchange) hasOwnCredentials() bool {
	_, password, _ := e.request.BasicAuth()
	return api.GetEncodedSender(password) != "" || e.request.Header.Get(api.OwnCredentialsHeader) != ""
}

// setAction points at the URL that the client used, in the spelling that its http.URL settings match. It returns the request's
// credentials, without which git-lfs runs GIT_ASKPASS for each object. Behind a proxy, git-lfs must add its own:
// Authorization would be a duplicate wherever http.extraHeader has one, which proxies such as nginx refuse, and
// git-lfs sends any other header on to the target of a redirect. The Go client needs them at an address that it does not know.
func (r *batchResult) setAction(call *exchange, operation, objectPath string, offset int64) {
	scheme := "http://"
	if call.request.TLS != nil || call.request.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https://"
	}
	segment := call.repository + gitSuffix
	// RequestURI, unlike URL.Path, is not normalized.
	requestedSegment, _, _ := strings.Cut(strings.TrimPrefix(call.request.RequestURI, "/"), "/")
	if call.isFromGitLFS() && api.ParseRepositoryName(requestedSegment) == call.repository {
		segment = requestedSegment
	}
	repositoryPath := path.Join("/", call.request.Header.Get("X-Forwarded-Prefix"), segment)
	action := batchAction{Href: scheme + call.request.Host + repositoryPath + "/info/lfs/objects/" + objectPath, Offset: offset}
	if !call.isFromGitLFS() || (!call.isProxied() && !call.hasOwnCredentials()) {
		action.Header = map[string]string{"Authorization": call.request.Header.Get("Authorization")}
	}
	r.Actions = map[string]batchAction{operation: action}
}

func (e *exchange) getPartialKey(object blobstore.Object) blobstore.PartialKey {
	return blobstore.PartialKey{Namespace: e.repository, Owner: e.caller.Name, Object: object}
}

func (h *Handler) uploadObject(call *exchange) error {
	sizeText, contentLength := call.getParameter("size"), call.request.ContentLength
	if sizeText == "" {
		sizeText = strconv.FormatInt(contentLength, 10)
	}
	object, err := parseLFSObject(call.request.PathValue("oid"), sizeText)
	if err != nil {
		return err
	}
	format, err := lfswire.ParseFormat(call.getQuery())
	if err != nil {
		return err
	}
	if !format.IsEncoded && contentLength >= 0 && contentLength != object.Size-format.Offset {
		return api.Refusef(api.CodeInvalid, "The body has %d bytes, and the object's size is %d.", format.Offset+contentLength, object.Size)
	}
	hasQuota, err := h.authorizeUpload(call)
	if err != nil {
		return err
	}
	return h.storeUpload(call, object, format, call, hasQuota, call.getParameter("bulk") == "true")
}

// uploadGroup stores the objects of a body that has "OID SIZE\n" and then the content of each, as uploadObject does with
// bulk=true. It stops at the first failure, and keeps the objects before it.
func (h *Handler) uploadGroup(call *exchange) error {
	hasQuota, err := h.authorizeUpload(call)
	if err != nil {
		return err
	}
	body := bufio.NewReader(call)
	for objectCount := 0; ; objectCount++ {
		header, err := body.ReadSlice('\n')
		switch {
		case errors.Is(err, io.EOF) && len(header) == 0:
			return nil
		case err != nil:
			return api.Refusef(api.CodeInvalid, "Object %d of the body does not start with a line of its id and size.", objectCount+1)
		case objectCount == maxBatchObjects:
			return api.Refusef(api.CodeTooLarge, "The body has over %d objects.", maxBatchObjects)
		}
		idText, sizeText, _ := strings.Cut(string(header[:len(header)-1]), " ")
		object, err := parseLFSObject(idText, sizeText)
		if err != nil {
			return err
		}
		if err := h.storeUpload(call, object, lfswire.Format{}, io.LimitReader(body, object.Size), hasQuota, true); err != nil {
			return err
		}
	}
}

// storeUpload stores object, of which body has a part in format.
func (h *Handler) storeUpload(call *exchange, object blobstore.Object, format lfswire.Format, body io.Reader, hasQuota, isBulk bool) error {
	if err := h.config.Objects.LFS.RefusePurged(call.repository, object.ID); err != nil {
		return err
	}
	objects, user := h.config.Objects, call.caller.Name
	put := func(ctx context.Context, content io.Reader) error {
		content = &authorizedBody{source: content, remainingSize: object.Size, authorize: func() error { return h.authorize(call, accessWrite) }}
		if isBulk {
			return objects.LFS.UploadBulkLFS(ctx, call.repository, user, object, content)
		}
		return objects.LFS.UploadLFS(ctx, call.repository, user, object, content)
	}
	upload := func() error {
		return objects.LFS.Codec.Receive(call.ctx, call.getPartialKey(object), format, body, put)
	}
	if !hasQuota {
		return upload()
	}
	return objects.LFS.ChargeUpload(call.repository, user, object, upload)
}

func (h *Handler) downloadObject(call *exchange) error {
	id, err := parseLFSObjectID(call.request.PathValue("oid"))
	if err != nil {
		return err
	}
	format, err := lfswire.ParseFormat(call.getQuery())
	if err != nil {
		return err
	}
	isStale, err := h.config.Accounts.AuthorizeDownload(call.ctx, call.caller, call.repository, id)
	if err != nil {
		return err
	}
	call.markStale(isStale)
	content, size, err := h.config.Objects.LFS.OpenLFS(call.ctx, call.repository, id)
	if errors.Is(err, blobstore.ErrNotFound) {
		return api.Refusef(api.CodeNotFound, "Repository %s has no LFS object %s.", call.repository, id)
	}
	if err != nil {
		return err
	}
	defer content.Close()
	sender := h.config.Objects.LFS.Codec.NewSender(call.ctx, call.repository, size, format)
	defer sender.Release()
	call.setContentType(sender.GetContentType())
	if format != (lfswire.Format{}) {
		return sender.WriteBody(call, call.flush, content)
	}
	call.Header().Set("ETag", strconv.Quote(id.String()))
	return lfswire.ServeContent(call, call.request, content)
}
