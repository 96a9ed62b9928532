// Package lfspeer is the protocol that moves the content of an LFS object between two replicas.
//
// On a long link an object is compressed, and an edit is a delta against the content that it replaces. A cut transfer
// resumes. The receiver verifies the hash, and any failure of a delta or a prefix is followed by the whole object.
package lfspeer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	pathLFSContent = "/objects/v1/lfs/content/"
	// pathLFSOffset takes a blobstore.PartialKey, and returns how many bytes of it the peer has kept.
	pathLFSOffset = "/objects/v1/lfs/offset"
	// acceptsBaseParameter lets the response to a GET be a delta, whose base is then in baseHeader.
	acceptsBaseParameter = "accepts_base"
	baseHeader           = "Causal-Delta-Base"
	// minEncodedSize is the size from which compression saves packets that are worth its cost.
	minEncodedSize = 16 << 10
)

// Config configures an Endpoint.
type Config struct {
	State   *state.Store
	Git     *gitstore.Store
	Local   *lfslocal.Store
	Stores  *lfslocal.Registry
	Peers   *peerset.Set
	Network *peer.Network
	Logger  *slog.Logger
	Codec   *lfswire.Codec
	// MaxPartialSize limits the bytes that are kept of peers' cut transfers.
	MaxPartialSize int64
}

// Endpoint sends and receives the content of LFS objects.
type Endpoint struct {
	state   *state.Store
	git     *gitstore.Store
	blobs   blobstore.Store
	local   *lfslocal.Store
	stores  *lfslocal.Registry
	peers   *peerset.Set
	network *peer.Network
	logger  *slog.Logger
	codec   *lfswire.Codec

	maxPartialSize int64
}

// NewEndpoint returns an endpoint that answers peers.
func NewEndpoint(config Config) *Endpoint {
	e := &Endpoint{
		state: config.State, git: config.Git, blobs: config.Local.GetBlobs(), local: config.Local, stores: config.Stores,
		peers: config.Peers, network: config.Network, logger: config.Logger,
		codec: config.Codec, maxPartialSize: config.MaxPartialSize,
	}
	e.network.Handle("GET "+pathLFSContent+"{repository}/{id}", http.HandlerFunc(e.handleGetLFS))
	e.network.Handle("PUT "+pathLFSContent+"{repository}/{id}", http.HandlerFunc(e.handlePutLFS))
	peer.HandleCall(e.network, pathLFSOffset, func(_ context.Context, _ string, key blobstore.PartialKey) (int64, error) {
		return e.codec.Partials.GetOffset(getPartialKey(key.Namespace, key.Object)), nil
	})
	return e
}

func formatContentPath(repository string, id blobstore.ID) string {
	return pathLFSContent + repository + "/" + id.String()
}

// getPartialKey has no owner, which no user lacks: a fetch from any peer can resume on what another has forwarded.
func getPartialKey(repository string, object blobstore.Object) blobstore.PartialKey {
	return blobstore.PartialKey{Namespace: repository, Object: object}
}

// isEncodingWorthwhile reports whether an object of size bytes should be encoded for the link to the replica called name.
func (e *Endpoint) isEncodingWorthwhile(name string, size int64) bool {
	return size >= minEncodedSize && e.network.IsLinkLong(name)
}

// limitPartials follows a failed transfer from a peer.
func (e *Endpoint) limitPartials(key blobstore.PartialKey) {
	e.codec.Partials.LimitSize(key, e.maxPartialSize-e.codec.Partials.GetOffset(key))
}

func (e *Endpoint) sendPutRequest(address peer.Address, request *http.Request) (found lfslocal.Report, err error) {
	body, err := e.peers.Transfer(address, request)
	if err != nil {
		return found, err
	}
	defer body.Close()
	data, err := io.ReadAll(body) // Reading to the end keeps the connection reusable.
	if err := errors.Join(err, json.Unmarshal(data, &found)); err != nil {
		return found, fmt.Errorf("replica %s: %w", address.Name, err)
	}
	e.stores.RecordStoreIDs(address.Name, found)
	return found, nil
}

func (e *Endpoint) handlePutLFS(writer http.ResponseWriter, request *http.Request) {
	id, idError := blobstore.ParseID(request.PathValue("id"))
	size, sizeError := strconv.ParseInt(request.URL.Query().Get("size"), 10, 64)
	format, err := lfswire.ParseFormat(request.URL.Query())
	if err := errors.Join(idError, sizeError, err); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, repository := request.Context(), request.PathValue("repository")
	endTransfer, _ := e.local.BeginTransfer(lfsrecord.Key{Repository: repository, ID: id})
	defer endTransfer()
	// A sender that vanishes must not keep repair away from the object.
	body := &DeadlineReader{Source: request.Body, Controller: http.NewResponseController(writer)}
	key := getPartialKey(repository, blobstore.Object{ID: id, Size: size})
	storeID, err := e.blobs.GetID(ctx)
	if err == nil {
		err = e.codec.Receive(e.local.YieldToClients(ctx), key, format, body, func(ctx context.Context, content io.Reader) error {
			return blobstore.PutObject(ctx, e.blobs, repository, key.Object, content)
		})
	}
	if err != nil {
		e.limitPartials(key)
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	stored := lfslocal.Report{StoreID: storeID, VoterStoreIDs: e.stores.ListVoterStoreIDs()}
	_ = json.NewEncoder(writer).Encode(stored) // The sender notices a lost reply.
}

// forwardIdleTimeout is the longest pause in the body of a forwarded upload.
const forwardIdleTimeout = 2 * time.Minute

// DeadlineReader fails a Read of a request body that takes over forwardIdleTimeout.
type DeadlineReader struct {
	Source     io.Reader
	Controller *http.ResponseController
}

func (r *DeadlineReader) Read(buffer []byte) (int, error) {
	_ = r.Controller.SetReadDeadline(time.Now().Add(forwardIdleTimeout)) // Fails only on a closed connection, as Read then does.
	defer func() { _ = r.Controller.SetReadDeadline(time.Time{}) }()
	return r.Source.Read(buffer)
}

// OpenPeerLFS returns an object's bytes from offset on, from a peer's own store.
func (e *Endpoint) OpenPeerLFS(ctx context.Context, address peer.Address, repository string, id blobstore.ID, offset int64) (io.ReadCloser, error) {
	body, err := e.requestContent(ctx, address, repository, id, lfswire.Format{IsResumable: true, Offset: offset}.FormatQuery())
	if err != nil {
		return nil, err
	}
	return body, nil
}

func (e *Endpoint) requestContent(
	ctx context.Context, address peer.Address, repository string, id blobstore.ID, query url.Values,
) (*peerset.TransferBody, error) {
	request, err := peer.NewRequest(ctx, http.MethodGet, formatContentPath(repository, id)+"?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	return e.peers.Transfer(address, request)
}

func (e *Endpoint) handleGetLFS(writer http.ResponseWriter, request *http.Request) {
	id, idError := blobstore.ParseID(request.PathValue("id"))
	format, err := lfswire.ParseFormat(request.URL.Query())
	if err := errors.Join(idError, err); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, repository := request.Context(), request.PathValue("repository")
	content, size, err := e.local.OpenLocalLFS(ctx, repository, id)
	if errors.Is(err, blobstore.ErrNotFound) {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	} else if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	defer content.Close()
	if request.URL.Query().Has(acceptsBaseParameter) {
		arrival, _ := e.codec.Arrivals.GetIfPresent(lfsrecord.Key{Repository: repository, ID: id})
		format.Base = arrival.Base
	}
	sender := e.codec.NewSender(ctx, repository, size, format)
	defer sender.Release()
	writer.Header().Set("Content-Type", sender.GetContentType())
	if sender.Format.HasBase() {
		writer.Header().Set(baseHeader, sender.Format.Base.String())
	} else if !sender.Format.IsEncoded && format.Offset <= size {
		writer.Header().Set("Content-Length", strconv.FormatInt(size-format.Offset, 10))
	}
	_ = sender.WriteBody(writer, http.NewResponseController(writer).Flush, content) // The peer notices a short object.
}
