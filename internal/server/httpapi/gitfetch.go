package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
)

const staleFetchMessage = "This office's replica cannot reach a majority of the replicas, so this fetch may lack other offices' pushes."

var packBuffers = freelist.New(func() *bufio.Writer { return bufio.NewWriterSize(nil, writeChunkSize) })

func (e *exchange) isGitVersion2() bool {
	return gitproto.IsVersion2(e.request.Header.Get("Git-Protocol"))
}

// openGitBody returns the request's body, decompressed.
func (e *exchange) openGitBody() (io.Reader, error) {
	switch encoding := strings.ToLower(e.request.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return e, nil
	case "gzip", "x-gzip":
		reader, err := gzip.NewReader(e)
		if err != nil {
			return nil, refuseGzipBody(err)
		}
		return gzipBody{reader}, nil
	default:
		return nil, api.Refusef(api.CodeInvalid, "Content-Encoding %.40q is not supported; use gzip.", encoding)
	}
}

// gzipBody attributes decompression errors to the client.
type gzipBody struct{ reader io.Reader }

func (g gzipBody) Read(buffer []byte) (int, error) {
	byteCount, err := g.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = refuseGzipBody(err)
	}
	return byteCount, err
}

func refuseGzipBody(cause error) error {
	return api.Refusef(api.CodeInvalid, "The request's body is not a complete gzip stream: %v.", cause)
}

func (h *Handler) advertiseRefs(call *exchange) error {
	service := gitproto.Service(call.getParameter("service"))
	if service != gitproto.UploadPack && service != gitproto.ReceivePack {
		code := api.CodeForbidden // gitprotocol-http(5) requires 403 for an unknown service.
		if service == "" {
			code = api.CodeInvalid
		}
		return api.Refusef(code, "This server speaks only Git's smart protocol: set service to %s or %s.", gitproto.UploadPack, gitproto.ReceivePack)
	}
	call.setContentType("application/x-" + string(service) + "-advertisement")
	if service == gitproto.UploadPack && call.isGitVersion2() {
		call.markStale(!h.config.Node.GetStatus().HasQuorum)
		_, err := call.Write(gitproto.AppendCapabilities(nil))
		return err
	}
	if hint := call.request.Header.Get(api.PushHintHeader); hint != "" && service == gitproto.ReceivePack {
		return h.advertiseHintedPush(call, hint)
	}
	return h.writeRefListing(call, service, nil, func(listing gitproto.Listing) gitproto.RefReply {
		return gitproto.NewAdvertisement(service, listing)
	})
}

func (h *Handler) writeRefListing(
	call *exchange, service gitproto.Service, isSelected func(refName string) bool,
	newReply func(gitproto.Listing) gitproto.RefReply,
) error {
	advertisement, err := h.config.Repo.Advertiser.AdvertiseRefs(call.ctx, call.getRepoRequest(), service, isSelected)
	if err != nil {
		return err
	}
	call.markStale(advertisement.IsStale)
	return h.writeRefReply(call, newReply(advertisement.Listing))
}

func (h *Handler) uploadPack(call *exchange) error {
	source, err := call.openGitBody()
	if err != nil {
		return err
	}
	return call.readBody(source, gitproto.MaxUploadRequestSize, h.gates.largeFetchBody, func(body []byte) error {
		request, err := gitproto.ParseUploadRequest(body, call.isGitVersion2())
		if err != nil {
			return err
		}
		call.setContentType("application/x-git-upload-pack-result")
		switch {
		case request.ListRefs != nil:
			err = h.writeRefListing(call, gitproto.UploadPack, request.ListRefs.MatchesName, request.ListRefs.NewReply)
			if diskspace.IsFull(err) {
				return err // handleOrForward has a peer answer.
			}
		case request.Fetch != nil && len(request.Fetch.WantedRefNames) > 0:
			err = h.serveRefFetch(call, request.Fetch)
		case request.Fetch != nil:
			err = h.serveFetch(call, request.Fetch, body)
		}
		if err == nil {
			return nil
		}
		// Git hides the body of an error status, and prints an error packet.
		refusal := h.convertError(call, err)
		if call.status != 0 {
			return nil // git upload-pack has reported the failure, or the reply visibly lacks its end.
		}
		call.Header().Del("Content-Encoding")
		_, err = call.Write(gitproto.AppendError(nil, call.renderMessage(refusal.Message)))
		return err
	})
}

func (h *Handler) serveFetch(call *exchange, fetch *gitproto.FetchRequest, body []byte) error {
	repository, err := h.prepareFetch(call, fetch)
	if err != nil {
		return err
	}
	messages := h.config.Repo.Provisional.ListNotices(call.getRepoRequest())
	if !h.config.Node.GetStatus().HasQuorum {
		call.markStale(true)
		messages = append(messages, staleFetchMessage)
	} else if warning, err := h.config.Repo.Advertiser.DescribeStaleTips(call.ctx, call.repository); err != nil {
		return err
	} else if warning != "" {
		call.markStale(true)
		messages = append(messages, warning)
	}
	output := gitproto.InjectMessages(flushingWriter{call}, call.renderMessages(messages))
	selection, err := h.selectObjects(call, fetch)
	if err != nil {
		return err
	}
	isPlain := call.isGitVersion2() && !fetch.HasOtherArguments && fetch.AcceptsOffsetDeltas && (fetch.AcceptsThinPack || len(fetch.Haves) == 0)
	if isPlain {
		if err := serveSmallFetch(call, repository, fetch, selection, output); !errors.Is(err, gitstore.ErrPackTooLarge) {
			return err
		}
	}
	if isClone(repository, fetch) {
		if isPlain && !fetch.KeepsSmallBlobs && fetch.IsDone && len(fetch.Shallows) == 0 && !fetch.HasDepthOne && repository.HasSpaceForClone() {
			return h.serveClone(call, repository, fetch, selection, output)
		}
		return h.runUploadPack(call, h.gates.clone, repository, fetch, body, output)
	}
	return h.runUploadPack(call, nil, repository, fetch, body, output)
}

// runUploadPack lets the git program answer inside class, which may be nil. The client then takes the reply from a spool.
func (h *Handler) runUploadPack(
	call *exchange, class *gate, repository *gitstore.Repository, fetch *gitproto.FetchRequest, body []byte, output io.Writer,
) error {
	if fetch.IncludesTags {
		if err := h.config.Objects.Git.SyncMirroredTags(call.ctx, call.repository); err != nil {
			return err
		}
	}
	protocolVersion := 0
	if call.isGitVersion2() {
		protocolVersion = 2
	}
	return repository.SpoolOutput(output, func(spool io.Writer) error {
		serve := func() error {
			return repository.ServeUploadPack(call.ctx, protocolVersion, bytes.NewReader(body), spool)
		}
		return class.run(call.ctx, func() error { return budget.Compute(call.ctx, serve) })
	})
}

// selectObjects describes the objects that fetch asks for.
func (h *Handler) selectObjects(call *exchange, fetch *gitproto.FetchRequest) (gitstore.Fetch, error) {
	selection := gitstore.Fetch{
		Wants: fetch.Wants, Haves: fetch.Haves, Shallows: fetch.Shallows,
		HasDepthOne: fetch.HasDepthOne, IsDone: fetch.IsDone, OmitsBlobs: fetch.OmitsBlobs, KeepsSmallBlobs: fetch.KeepsSmallBlobs,
	}
	if fetch.IncludesTags {
		refs, err := h.config.Objects.Git.ListLocalRefs(call.ctx, call.repository)
		if err != nil {
			return selection, err
		}
		selection.Tags = refs.ListAnnotatedTags()
	}
	return selection, nil
}

// serveSmallFetch has written nothing if it returns gitstore.ErrPackTooLarge.
func serveSmallFetch(call *exchange, repository *gitstore.Repository, fetch *gitproto.FetchRequest, selection gitstore.Fetch, output io.Writer) error {
	var reply gitstore.FetchReply
	err := budget.Compute(call.ctx, func() (err error) {
		reply, err = repository.AnswerSmallFetch(call.ctx, selection)
		return err
	})
	if err != nil {
		return err
	}
	header := fetch.AppendReplyHeader(nil, reply.Common, reply.NewShallows, reply.Pack != nil)
	if reply.Pack == nil {
		_, err = output.Write(header)
		return err
	}
	return sendPack(header, reply.Pack, output)
}

// sendPack writes header and then the rest of a reply, in few system calls. It closes pack.
func sendPack(header []byte, pack *gitstore.FetchPack, output io.Writer) error {
	defer pack.Close()
	buffer := packBuffers.Get()
	buffer.Reset(output)
	defer packBuffers.Put(buffer)
	defer buffer.Reset(nil)
	// A bufio.Writer keeps its first error, which Flush returns.
	_, _ = buffer.Write(header)
	err := pack.Write(gitproto.NewPackWriter(buffer))
	if err == nil {
		_, _ = buffer.WriteString(gitproto.FlushPacket)
	}
	return errors.Join(err, buffer.Flush())
}

// serveClone sends a cached pack and what has changed since it was generated.
func (h *Handler) serveClone(call *exchange, repository *gitstore.Repository, fetch *gitproto.FetchRequest, selection gitstore.Fetch, output io.Writer) error {
	if _, err := output.Write(fetch.AppendReplyHeader(nil, nil, nil, true)); err != nil {
		return err
	}
	stopKeepalives := startKeepalives(call, gitproto.KeepalivePacket)
	err := h.gates.cloneTransfer.run(call.ctx, func() error {
		var clone *gitstore.FetchPack
		prepareClone := func() (err error) {
			clone, err = repository.PrepareClone(call.ctx, selection)
			return err
		}
		err := h.gates.clone.run(call.ctx, func() error { return budget.Compute(call.ctx, prepareClone) })
		if stopKeepalives(); err != nil {
			return err
		}
		return sendPack(nil, clone, output)
	})
	stopKeepalives()
	if err != nil {
		message := call.renderMessage(h.convertError(call, err).Message) + "\n"
		_, err = output.Write(gitproto.AppendSideband(nil, gitproto.BandError, []byte(message)))
	}
	return err
}

// prepareFetch makes the Git directory able to answer fetch.
func (h *Handler) prepareFetch(call *exchange, fetch *gitproto.FetchRequest) (*gitstore.Repository, error) {
	objects := h.config.Objects
	err := objects.Git.EnsureObjects(call.ctx, call.repository, fetch.Wants...)
	if missing, ok := errors.AsType[*gitstore.MissingObjectError](err); ok {
		return nil, api.Refusef(api.CodeNotFound, "Repository %s has no object %s.", call.repository, missing.ID)
	}
	if err == nil && fetch.NeedsRefs {
		err = objects.Git.SyncRefMirror(call.ctx, call.repository)
	}
	if err == nil {
		// The client decides how long its body takes, and can have lost its access meanwhile.
		err = h.config.Accounts.AuthorizeCurrent(call.ctx, call.caller, call.repository)
	}
	if err != nil {
		return nil, err
	}
	return objects.Git.GetRepository(call.repository)
}

// isClone reports whether fetch asks for history and offers none. A partial
// clone's request for blobs offers none either, but is cheap.
func isClone(repository *gitstore.Repository, fetch *gitproto.FetchRequest) bool {
	if len(fetch.Haves) > 0 {
		return false
	}
	objectType, err := repository.GetType(fetch.Wants[0])
	return err != nil || objectType != object.TypeBlob && objectType != object.TypeTree
}

// flushingWriter sends each write at once, so that progress and keepalive
// packets reach the client.
type flushingWriter struct{ call *exchange }

func (f flushingWriter) Write(data []byte) (int, error) {
	byteCount, err := f.call.Write(data)
	if err != nil {
		return byteCount, err
	}
	return byteCount, f.call.flush()
}

func (h *Handler) confirmAncestry(call *exchange, request api.AncestryList) (api.AncestryList, error) {
	return h.config.Repo.Advertiser.ConfirmAncestry(call.ctx, call.getRepoRequest(), request)
}
