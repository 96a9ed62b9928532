package repo

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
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
	return query(ctx, s, request, func(current *session) (api.Chain, error) {
		id, err := current.resolveFile(file)
		if err != nil {
			return api.Chain{}, err
		}
		return current.readChain(id, file.Path), nil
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
func (s *session) readChain(id state.FileID, typedPath string) api.Chain {
	file, exists := id.Record().Get(s.reader)
	if !exists {
		return api.Chain{Path: typedPath, Scope: id.Scope, Links: []api.Link{}}
	}
	reply := api.Chain{Path: file.Path, Scope: id.Scope, Links: []api.Link{}, Base: file.Head.Render(), Lock: file.RenderLock(id.Scope)}
	for link := range id.Links().Scan(s.view) {
		if link.Index == 0 {
			reply.Base = link.Render()
			continue
		}
		link.IsVoid = link.IsVoid || link.Index > file.Head.Index
		reply.Links = append(reply.Links, *link.Render())
	}
	return reply
}

// Retract voids the trailing links of a file's chain, and returns the chain.
func (s *Service) Retract(ctx context.Context, request Request, body api.RetractRequest) (api.Chain, error) {
	var revision oid.ID
	if body.Revision != "" {
		var err error
		if revision, err = oid.Parse(body.Revision); err != nil {
			return api.Chain{}, api.Refusef(api.CodeInvalid, "The revision is invalid: %v.", err)
		}
	}
	if err := checkReason(body.Reason); err != nil {
		return api.Chain{}, err
	}
	return updateOnce(ctx, s, request, state.RoleWrite, body, func(current *session) (api.Chain, error) {
		id, err := current.resolveFile(ChainQuery{Scope: body.Scope, Branch: body.Branch, Path: body.Path})
		if err != nil {
			return api.Chain{}, err
		}
		retract := chain.Retract{
			Scope: id.Scope, Targets: []chain.RetractTarget{{Key: id.Key, Revision: revision}},
			User: request.Caller.Name, IsAdmin: current.role == state.RoleAdmin,
		}
		if err := current.retractLinks(id, retract, body); err != nil {
			return api.Chain{}, err
		}
		return current.readChain(id, body.Path), nil
	})
}

func (s *session) retractLinks(id state.FileID, retract chain.Retract, body api.RetractRequest) error {
	file, _ := s.requireFile(id)
	if body.ExpectedHead != "" && !strings.EqualFold(body.ExpectedHead, file.Head.Revision.String()) {
		return api.Refusef(api.CodeConflict, "The head of %s has changed. Look at its chain again.", explain.FormatName(body.Path))
	}
	// A carry to the trunk does not change the file's version, so the tip guards against it.
	s.keys.Ref(s.requireScope(id.Scope).Trunk).Require(s.txn)
	rules, _, err := s.openRules(nil)
	if err != nil {
		return err
	}
	updates, err := rules.EvaluateRetract(retract)
	if err != nil {
		return s.explainViolations(err)
	}
	s.keys.RetractEpoch(id.Scope).Put(s.txn, state.Marker{})
	for _, update := range updates {
		s.writeFileUpdate(update)
		for _, link := range update.Links {
			s.appendAudit(api.AuditEntry{
				Action: ActionRetract, Scope: id.Scope, Path: update.Record.Path, Subject: link.Author,
				Detail: strings.TrimSpace(fmt.Sprintf("revision %s %s", link.Revision, body.Reason)),
			})
		}
	}
	return nil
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
		id := s.getFileID(refusedFile)
		file, _ := id.Record().Get(s.reader)
		files[index] = explain.RefuseViolation(violation, link, file.RenderLock(id.Scope))
	}
	return explain.CombineFiles(files, "Nothing was changed.")
}
