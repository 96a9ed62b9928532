package webui

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/browse"
)

const (
	// Each dry run of a retract waits for a read barrier, which concurrent ones share.
	parallelRetractCheckCount = 25
	// retractCheckDuration is the time after which a page starts no dry run beyond that count. The confirmation page checks the other edits.
	retractCheckDuration = 2 * time.Second
)

// editRow is a link with its commit's message and its content.
type editRow struct {
	api.Link
	Scope             string
	Version           browse.Version
	IsHead, IsOnTrunk bool
	// RetractLink is set if the user can retract the edit. RetractRefusal says why one who has the role cannot.
	RetractLink, RetractRefusal string
}

// describeEdits sets the Version of each of rows.
func (s *site) describeEdits(v *visit, rows []*editRow) error {
	ids := make([]browse.VersionID, len(rows))
	for index, row := range rows {
		ids[index] = browse.VersionID{Revision: row.Revision, Path: row.Path}
	}
	versions, err := s.Browse.DescribeVersions(v.ctx, v.getBrowseRequest(), ids)
	for index, version := range versions {
		rows[index].Version = version
	}
	return err
}

// offerRetracts sets RetractLink or RetractRefusal from a dry run, because a lock, a later edit or the other half of a move can forbid a retract.
func (s *site) offerRetracts(v *visit, rows []*editRow) error {
	deadline, checkCount := time.Now().Add(retractCheckDuration), 0
	var group errgroup.Group
	group.SetLimit(parallelRetractCheckCount)
	for _, row := range rows {
		if row.Void || row.IsOnTrunk || row.IsBase || !v.page.CanUndo(row.Author) {
			continue
		}
		switch refusal, err := s.Repo.Access.FindRetractRefusal(v.ctx, v.identity, row.Link); {
		case err != nil:
			return errors.Join(err, group.Wait())
		case refusal != nil:
			row.RetractRefusal = refusal.Message
			continue
		}
		row.RetractLink = formatLink("retract", "scope", row.Scope, "path", row.Path, "revision", row.Revision)
		if checkCount++; checkCount > parallelRetractCheckCount && time.Now().After(deadline) {
			continue
		}
		group.Go(panics.Wrap(func() error {
			_, err := s.Repo.Retracts.Retract(v.ctx, v.identity, api.RetractRequest{Scope: row.Scope, Path: row.Path, Revision: row.Revision, DryRun: true})
			if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
				row.RetractLink, row.RetractRefusal = "", refusal.Message
				return nil
			}
			return err
		}))
	}
	return group.Wait()
}
