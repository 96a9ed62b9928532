package gitsync

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/peer"
)

const pathGitObject = "/objects/v1/git/objects/"

// patchCorruptPacks is the last resort of a repair. It reports whether it may have added objects.
func (r *Replicator) patchCorruptPacks(ctx context.Context, repository *gitRepository) bool {
	patchedCount, err := repository.PatchCorruptPacks(ctx, func(id oid.ID) (pack.Entry, error) {
		failures := fmt.Errorf("no peer supplied Git object %s", id)
		for _, member := range r.peers.GetStatus().Members {
			if member.Name == r.name || !member.IsReachable {
				continue
			}
			entry, err := r.fetchGitObject(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, repository.name, id)
			if err == nil {
				return entry, nil
			}
			failures = errors.Join(failures, err)
		}
		return pack.Entry{}, failures
	})
	if err != nil {
		r.logger.Warn("cannot patch a corrupt pack", "repository", repository.name, "error", err)
	}
	return patchedCount > 0
}

func (r *Replicator) fetchGitObject(ctx context.Context, source peer.Address, name string, id oid.ID) (entry pack.Entry, _ error) {
	request, err := peer.NewRequest(ctx, http.MethodGet, pathGitObject+url.PathEscape(name)+"/"+id.String(), nil)
	if err != nil {
		return entry, err
	}
	body, err := r.peers.Transfer(source, request)
	if err != nil {
		return entry, err
	}
	defer body.Close()
	err = gob.NewDecoder(body).Decode(&entry)
	return entry, err
}

func (r *Replicator) handleGitObject(writer http.ResponseWriter, request *http.Request) {
	id, parseErr := oid.Parse(request.PathValue("id"))
	repository, err := r.catalog.openGitRepository(request.PathValue("repository"))
	var entry pack.Entry
	if err = errors.Join(parseErr, err); err == nil {
		entry, err = repository.ExportObject(id)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	_ = gob.NewEncoder(writer).Encode(entry) // The peer notices a short reply.
}
