package repo

import (
	"context"
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// ChainQuery names a file. The scope is Scope, or else that of Branch, or else
// the default scope.
type ChainQuery struct {
	Scope, Branch, Path string
}

// GetChain returns a file's chain, which is empty if it was never edited.
func (s *Service) GetChain(ctx context.Context, request Request, file ChainQuery) (reply api.Chain, isStale bool, err error) {
	return queryLocks(ctx, s, request, func(current *session) (api.Chain, error) {
		id, err := current.resolveFile(file)
		if err != nil {
			return api.Chain{}, err
		}
		return current.readChain(id, file.Path)
	})
}

func (s *session) resolveFile(file ChainQuery) (state.FileID, error) {
	path, err := cleanPath(file.Path)
	if err != nil {
		return state.FileID{}, err
	}
	id := state.FileID{Repository: s.request.Repository, Scope: chain.DefaultScope, Key: filekey.FromPath(path)}
	switch {
	case file.Scope != "" && file.Scope != chain.DefaultScope:
		id.Scope = file.Scope
		_, err = s.findScope(file.Scope)
	case file.Scope == "" && file.Branch != "":
		var branch state.Branch
		branch, err = s.findBranch(getBranchRef(file.Branch))
		id.Scope = branch.Scope
	}
	return id, err
}

// readChain includes the session's own writes.
func (s *session) readChain(id state.FileID, typedPath string) (api.Chain, error) {
	if err := s.requireMigration(); err != nil {
		return api.Chain{}, err
	}
	file, exists := id.Record().Get(s.reader)
	lock := s.renderShownLock(s.findLockRecord(id))
	if !exists {
		return api.Chain{Path: typedPath, Scope: id.Scope, Links: []api.Link{}, Lock: lock}, nil
	}
	reply := api.Chain{Path: file.Path, Scope: id.Scope, Links: []api.Link{}, Base: file.Head.Render(), Lock: lock}
	for link := range id.Links().Scan(s.view) {
		if link.Index == 0 {
			reply.Base = link.Render()
			continue
		}
		link.IsVoid = link.IsVoid || link.Index > file.Head.Index
		move, err := s.renderMove(chain.FileID{Scope: id.Scope, Key: id.Key}, link.Link)
		if err != nil {
			return api.Chain{}, err
		}
		reply.Links = append(reply.Links, *link.Render())
		reply.Links[len(reply.Links)-1].Move = move
	}
	return reply, nil
}

// listRetractedLinks returns api.FileStatus.RetractedLinks. It reads nothing if the head of record is its last link.
func (s *session) listRetractedLinks(file chain.FileID, record chain.Record) (links []api.Link) {
	for index := record.LinkCount - 1; index > record.Head.Index && len(links) < api.MaxRetractedLinks; index-- {
		if link, exists := s.getFileID(file).Link(index).Get(s.reader); exists {
			links = append(links, *link.Render())
		}
	}
	return links
}

// renderMove returns nil for a link that is in no move.
func (s *session) renderMove(file chain.FileID, link chain.Link) (*api.Move, error) {
	if !link.IsMoved() {
		return nil, nil
	}
	finder, err := s.openMoveFinder()
	if err != nil {
		return nil, err
	}
	move, err := finder.ReadMove(file, link)
	if err != nil {
		return nil, err
	}
	return &api.Move{
		From:  listFirstPaths(move.ListSources(link.Move.MoveRole)),
		To:    listFirstPaths(move.ListDestinations(link.Move.MoveRole)),
		Paths: listFirstPaths(move.Members), PathCount: len(move.Members),
	}, nil
}

func listFirstPaths(members []chain.MoveMember) (paths []string) {
	for _, member := range members[:min(len(members), chain.MaxListedDestinations)] {
		paths = append(paths, member.Path)
	}
	return paths
}

// renderLink returns the API form of a link of file, which for a delete or a move says where the file went.
func (s *session) renderLink(file chain.FileID, link state.Link) (*api.Link, error) {
	rendered := link.Render()
	if !link.Content.IsZero() && !link.Move.IsSource() {
		return rendered, nil
	}
	finder, err := s.openMoveFinder()
	if err != nil {
		return nil, err
	}
	found, err := finder.FindMove(file, link.Link)
	rendered.MovedTo, rendered.MovedToCount, rendered.Added = found.Paths, found.Count, found.AddedPaths
	rendered.MayBeCopy = found.MayBeCopy && found.Count > 0
	return rendered, err
}

// renderLinkFor is renderLink for a reader whose working copy is at commit. If the asset that commit has at the
// path of file has moved away, the result says where, whatever has taken its path.
func (s *session) renderLinkFor(commit oid.ID, file chain.FileID, link state.Link) (*api.Link, error) {
	rendered, err := s.renderLink(file, link)
	if err != nil || link.Index == 0 {
		return rendered, err
	}
	finder, err := s.openMoveFinder()
	if err != nil {
		return nil, err
	}
	found, err := finder.LocateCommitAsset(file, commit)
	if found.Count > 0 {
		rendered.MovedTo, rendered.MovedToCount, rendered.Added = found.Paths, found.Count, nil
		rendered.MayBeCopy = found.MayBeCopy
	}
	return rendered, err
}

func (s *session) openMoveFinder() (*chain.MoveFinder, error) {
	if s.moves == nil {
		rules, _, err := s.openRules(nil)
		if err != nil {
			return nil, err
		}
		s.moves = rules.NewMoveFinder()
	}
	return s.moves, nil
}

// explainViolations renders a *chain.Refusal, and returns any other error as it is.
func (s *session) explainViolations(err error) error {
	refusal, ok := errors.AsType[*chain.Refusal](err)
	if !ok {
		return err
	}
	files := make([]*api.Refusal, len(refusal.Violations))
	for index, violation := range refusal.Violations {
		refusedFile := chain.FileID{Scope: violation.Scope, Key: filekey.FromPath(violation.Path)}
		var link *api.Link
		if violation.Link != nil {
			if link, err = s.renderLink(refusedFile, state.Link{Link: *violation.Link, Path: violation.Path}); err != nil {
				return err
			}
		}
		if link != nil && violation.Cause == chain.CauseBehind {
			rules, _, err := s.openRules(nil)
			if err != nil {
				return err
			}
			if err := s.markUnlanded(rules, refusedFile, link); err != nil {
				return err
			}
		}
		id, file := s.findLockRecord(s.getFileID(refusedFile))
		files[index] = explain.RefuseViolation(violation, link, file.RenderLock(id.Scope))
	}
	return explain.CombineFiles(files, "Nothing was changed.")
}
