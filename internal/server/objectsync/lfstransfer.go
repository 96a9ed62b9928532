package objectsync

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/blobstore"
)

// beginTransfer announces that an object is arriving, so that repair does not
// fetch it as well. If it is arriving already, other is closed when that ends.
func (s *Service) beginTransfer(key objectKey) (end func(), other <-chan struct{}) {
	done := make(chan struct{})
	if existing, isArriving := s.transfers.LoadOrStore(key, done); isArriving {
		return func() {}, existing.(chan struct{})
	}
	return func() {
		s.transfers.Delete(key)
		close(done)
	}, nil
}

func formatContentPath(repository string, id blobstore.ID) string {
	return pathLFSContent + repository + "/" + id.String()
}

// sendLFS stores an object on a peer.
func (s *Service) sendLFS(ctx context.Context, address peer.Address, repository string, object blobstore.Object, content io.Reader) (found findLFSReply, err error) {
	if object.Size == 0 {
		content = http.NoBody // Otherwise a ContentLength of 0 means unknown.
	}
	request, err := peer.NewRequest(ctx, http.MethodPut, formatContentPath(repository, object.ID), content)
	if err != nil {
		return found, err
	}
	request.ContentLength = object.Size
	return s.sendPutRequest(address, request)
}

func (s *Service) sendPutRequest(address peer.Address, request *http.Request) (found findLFSReply, err error) {
	body, err := s.transfer(address, request)
	if err != nil {
		return found, err
	}
	defer body.Close()
	data, err := io.ReadAll(body) // Reading to the end keeps the connection reusable.
	if err := errors.Join(err, json.Unmarshal(data, &found)); err != nil {
		return found, fmt.Errorf("replica %s: %w", address.Name, err)
	}
	s.recordStoreIDs(address.Name, found)
	return found, nil
}

func (s *Service) handlePutLFS(writer http.ResponseWriter, request *http.Request) {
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
	endTransfer, _ := s.beginTransfer(objectKey{repository, id})
	defer endTransfer()
	// A sender that vanishes must not keep repair away from the object.
	body := &deadlineReader{source: request.Body, controller: http.NewResponseController(writer)}
	storeID, err := s.config.LFS.GetID(ctx)
	if err == nil {
		err = s.storeFromPeer(ctx, repository, blobstore.Object{ID: id, Size: size}, request.Header, body)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	stored := findLFSReply{StoreID: storeID, VoterStoreIDs: s.listVoterStoreIDs()}
	_ = json.NewEncoder(writer).Encode(stored) // The sender notices a lost reply.
}

// forwardIdleTimeout is the longest pause in the body of a forwarded upload.
const forwardIdleTimeout = 2 * time.Minute

// deadlineReader fails a Read of a request body that takes over forwardIdleTimeout.
type deadlineReader struct {
	source     io.Reader
	controller *http.ResponseController
}

func (r *deadlineReader) Read(buffer []byte) (int, error) {
	_ = r.controller.SetReadDeadline(time.Now().Add(forwardIdleTimeout)) // Fails only on a closed connection, as Read then does.
	defer func() { _ = r.controller.SetReadDeadline(time.Time{}) }()
	return r.source.Read(buffer)
}

// openPeerLFS returns an object's bytes from offset on, from a peer's own store.
func (s *Service) openPeerLFS(ctx context.Context, address peer.Address, repository string, id blobstore.ID, offset int64) (io.ReadCloser, error) {
	request, err := peer.NewRequest(ctx, http.MethodGet, formatContentPath(repository, id), nil)
	if err != nil {
		return nil, err
	}
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, err := s.transfer(address, request)
	if err != nil {
		return nil, err
	}
	return body, nil
}

func (s *Service) handleGetLFS(writer http.ResponseWriter, request *http.Request) {
	id, err := blobstore.ParseID(request.PathValue("id"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	repository := request.PathValue("repository")
	content, _, err := s.openLocalLFS(request.Context(), repository, id)
	switch {
	case errors.Is(err, blobstore.ErrNotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		defer content.Close()
		writer.Header().Set("Content-Type", "application/octet-stream")
		if !s.serveDelta(writer, request, objectKey{repository, id}, content) {
			http.ServeContent(writer, request, "", time.Time{}, content)
		}
	}
}
