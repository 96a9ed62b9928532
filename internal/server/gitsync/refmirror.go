package gitsync

import (
	"cmp"
	"context"
	"maps"
	"strings"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// If a ref has a provisional tip in the mirror, its name below committedPrefix has the committed tip, or the
// same tip if there is none.
const committedPrefix = RetiredPrefix + "committed/"

// readRefMirror returns the committed refs that were servable before a restart.
func (s *RefServer) readRefMirror(repository *gitRepository) *RefList {
	var refs []reflist.Ref
	mirrored, err := repository.ReadRefs()
	if err != nil {
		s.logger.Warn("cannot read the ref mirror", "repository", repository.name, "error", err)
	}
	committedTips := map[string]oid.ID{}
	for _, stored := range mirrored {
		if name, isFound := strings.CutPrefix(stored.Name, committedPrefix); isFound {
			committedTips[name] = stored.ID
		}
	}
	for _, stored := range mirrored {
		if committedTips[stored.Name] == stored.ID {
			continue
		}
		ref := reflist.Ref{Name: stored.Name, ID: cmp.Or(committedTips[stored.Name], stored.ID)}
		if strings.HasPrefix(ref.Name, tagPrefix) {
			if peeled, _, err := repository.PeelTag(ref.ID); err == nil && peeled != ref.ID {
				ref.Peeled = peeled
			}
		}
		refs = append(refs, ref)
	}
	return &RefList{List: reflist.List{}.Update(refs...)}
}

// SyncRefMirror writes the servable refs, the provisional tips and the retired tips to the bare
// repository, for the git program, unless they have not changed.
func (s *RefServer) SyncRefMirror(ctx context.Context, name string) error {
	return s.syncRefMirror(ctx, name, func(current, mirrored *RefList) bool { return current == mirrored })
}

// SyncMirroredTags is SyncRefMirror for a caller that needs only the annotated
// tags, which change far less often than the branches.
func (s *RefServer) SyncMirroredTags(ctx context.Context, name string) error {
	return s.syncRefMirror(ctx, name, func(current, mirrored *RefList) bool { return current.tagVersion == mirrored.tagVersion })
}

func (s *RefServer) syncRefMirror(ctx context.Context, name string, isUpToDate func(current, mirrored *RefList) bool) error {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return err
	}
	tracker := &repository.refs
	tracker.mirrorMutex.Lock()
	defer tracker.mirrorMutex.Unlock()
	list, _, err := s.refreshRefs(ctx, repository)
	if err != nil {
		return err
	}
	extra, err := s.catalog.ListExtraRoots(name)
	if err != nil || tracker.mirroredList != nil && isUpToDate(list, tracker.mirroredList) && maps.Equal(extra.Tips, tracker.mirroredTips) {
		return err
	}
	served, err := AddProvisionalTips(repository.Repository, list.List, extra.Tips)
	if err != nil {
		return err
	}
	var refs []gitstore.Ref
	for ref := range served.All() {
		if !strings.HasPrefix(ref.Name, RetiredPrefix) {
			refs = append(refs, gitstore.Ref{Name: ref.Name, ID: ref.ID})
		}
	}
	for refName := range extra.Tips {
		committed, _ := list.Get(refName)
		if ref, _ := served.Get(refName); ref.ID != committed.ID {
			refs = append(refs, gitstore.Ref{Name: committedPrefix + refName, ID: cmp.Or(committed.ID, ref.ID)})
		}
	}
	err = s.state.Read(func(view *state.View) error {
		refs = append(refs, ListRetiredRefs(view, name)...)
		return nil
	})
	if err != nil {
		return err
	}
	if err := repository.WriteRefs(refs); err != nil {
		return err
	}
	tracker.mirroredList, tracker.mirroredTips = list, extra.Tips
	return nil
}

func (s *RefServer) syncRefMirrors(ctx context.Context) error {
	return s.state.ForEachRepository(func(name string) error { return s.SyncRefMirror(ctx, name) })
}

// ListRetiredRefs returns the refs that keep a repository's retired tips
// reachable in a bare repository.
func ListRetiredRefs(view *state.View, repository string) (refs []gitstore.Ref) {
	for tip := range state.RepositoryKeys(repository).RetiredTips().Scan(view) {
		refs = append(refs, gitstore.Ref{Name: RetiredPrefix + tip.String(), ID: tip})
	}
	return refs
}
