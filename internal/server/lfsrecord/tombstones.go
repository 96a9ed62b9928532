package lfsrecord

import (
	"causal.example/causal/api"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// RefusePurged returns a refusal with api.CodePurged if the local state has a tombstone for id.
func (r *Reader) RefusePurged(repository string, id blobstore.ID) error {
	return r.state.Read(func(view *state.View) error {
		if tombstone, isPurged := state.RepositoryKeys(repository).FindTombstone(view, id); isPurged {
			return tombstone.Refuse()
		}
		return nil
	})
}

// IsPurged is false if the state cannot be read.
func (r *Reader) IsPurged(repository string, id blobstore.ID) bool {
	return api.GetCode(r.RefusePurged(repository, id)) == api.CodePurged
}
