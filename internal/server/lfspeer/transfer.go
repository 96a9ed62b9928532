// Package lfspeer is the protocol that moves the content of an LFS object between two replicas.
package lfspeer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/memcache"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	pathLFSContent = "/objects/v1/lfs/content/"
	// maxDeltaBaseCount bounds Endpoint.deltaBases.
	maxDeltaBaseCount = 200_000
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

	// deltaBases has the base of each recent edit, for peers that fetch it later.
	deltaBases memcache.Cache[lfsrecord.Key, blobstore.ID]
}

// NewEndpoint returns an endpoint that answers peers.
func NewEndpoint(config Config) *Endpoint {
	e := &Endpoint{
		state: config.State, git: config.Git, blobs: config.Local.GetBlobs(), local: config.Local, stores: config.Stores,
		peers: config.Peers, network: config.Network, logger: config.Logger,
		deltaBases: otter.Must(&otter.Options[lfsrecord.Key, blobstore.ID]{MaximumSize: maxDeltaBaseCount}),
	}
	e.network.Handle("GET "+pathLFSContent+"{repository}/{id}", http.HandlerFunc(e.handleGetLFS))
	e.network.Handle("PUT "+pathLFSContent+"{repository}/{id}", http.HandlerFunc(e.handlePutLFS))
	return e
}

func formatContentPath(repository string, id blobstore.ID) string {
	return pathLFSContent + repository + "/" + id.String()
}

// SendLFS stores an object on a peer.
func (e *Endpoint) SendLFS(ctx context.Context, address peer.Address, repository string, object blobstore.Object, content io.Reader) (found lfslocal.Report, err error) {
	if object.Size == 0 {
		content = http.NoBody // Otherwise a ContentLength of 0 means unknown.
	}
	request, err := peer.NewRequest(ctx, http.MethodPut, formatContentPath(repository, object.ID), content)
	if err != nil {
		return found, err
	}
	request.ContentLength = object.Size
	return e.sendPutRequest(address, request)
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
	id, err := blobstore.ParseID(request.PathValue("id"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	size := request.ContentLength
	if request.Header.Get(baseHeader) != "" {
		size, _ = strconv.ParseInt(request.URL.Query().Get("size"), 10, 64) // A wrong size fails the verification.
	}
	ctx, repository := request.Context(), request.PathValue("repository")
	endTransfer, _ := e.local.BeginTransfer(lfsrecord.Key{Repository: repository, ID: id})
	defer endTransfer()
	// A sender that vanishes must not keep repair away from the object.
	body := &DeadlineReader{Source: request.Body, Controller: http.NewResponseController(writer)}
	storeID, err := e.blobs.GetID(ctx)
	if err == nil {
		err = e.storeFromPeer(ctx, repository, blobstore.Object{ID: id, Size: size}, request.Header, body)
	}
	if err != nil {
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
	request, err := peer.NewRequest(ctx, http.MethodGet, formatContentPath(repository, id), nil)
	if err != nil {
		return nil, err
	}
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, err := e.peers.Transfer(address, request)
	if err != nil {
		return nil, err
	}
	return body, nil
}

func (e *Endpoint) handleGetLFS(writer http.ResponseWriter, request *http.Request) {
	id, err := blobstore.ParseID(request.PathValue("id"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	repository := request.PathValue("repository")
	content, _, err := e.local.OpenLocalLFS(request.Context(), repository, id)
	switch {
	case errors.Is(err, blobstore.ErrNotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		defer content.Close()
		writer.Header().Set("Content-Type", "application/octet-stream")
		if !e.serveDelta(writer, request, lfsrecord.Key{Repository: repository, ID: id}, content) {
			http.ServeContent(writer, request, "", time.Time{}, content)
		}
	}
}
