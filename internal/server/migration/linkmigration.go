package migration

import (
	"errors"
	"slices"
	"time"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// State formats 1 and 2 have links without their moves, and formats up to 4 lack the links of sidecars. The leader stores
// both, one repository at a time, and then sets Scope.RecordsMoves and Scope.GroupsSidecars. Until then no request reads
// a record of that repository through the chain rule, so its links do not change. The markers are replicated state, so a
// restored backup is migrated like any other.

// migrationBatchSize bounds the links that one command of the migration writes.
const migrationBatchSize = 2_000

// runLinkMigration migrates each repository that needs it while this replica leads.
func (s *Service) runLinkMigration() {
	s.Background.RunPeriodically(evaluation.MigrationInterval, "migrate the chains of an earlier release", func() error {
		if status := s.GetStatus(); status.Leader != status.Name || !status.HasQuorum {
			return nil
		}
		var names []string
		err := s.Database.Read(func(view *state.View) error {
			for repository := range state.Repositories.Scan(view) {
				if !s.Evaluator.IsMigrated(view, repository.Name) {
					names = append(names, repository.Name)
				}
			}
			return nil
		})
		for _, name := range names {
			migration := linkMigration{Service: s, request: evaluation.Request{Repository: name}}
			err = errors.Join(err, migration.migrateRepository())
		}
		if err != nil {
			select {
			case <-time.After(evaluation.MigrationTimeout):
			case <-s.Background.GetContext().Done():
			}
		}
		return err
	})
}

// linkMigration is one attempt to migrate one repository.
type linkMigration struct {
	*Service
	request evaluation.Request
	// pending has the links whose move is detected and not yet stored.
	pending []movedLink
}

type movedLink struct {
	file       state.FileID
	index      int
	membership chain.MoveMembership
}

// storedStep identifies the links that one step appended. An earlier release could void a part of them.
type storedStep struct {
	scope            string
	revision, oldTip oid.ID
	isVoid           bool
}

func (m *linkMigration) migrateRepository() error {
	var scopes []state.Scope
	err := m.Database.ReadCurrent(m.Background.GetContext(), func(view *state.View) error {
		scopes = slices.Collect(m.request.GetKeys().Scopes().Scan(view))
		return nil
	})
	if err == nil && slices.ContainsFunc(scopes, func(scope state.Scope) bool { return !scope.RecordsMoves }) {
		err = m.recordMoves()
	}
	for _, scope := range scopes {
		if err == nil && !scope.GroupsSidecars {
			err = m.groupSidecars(scope.Name)
		}
	}
	return err
}

func (m *linkMigration) recordMoves() error {
	keys := m.request.GetKeys()
	var scopeNames []string
	var lastEdit uint64
	steps := map[storedStep][]chain.LinkID{}
	err := m.Database.ReadCurrent(m.Background.GetContext(), func(view *state.View) error {
		lastEdit = keys.LastEdit().GetVersion(view)
		for scope := range keys.Scopes().Scan(view) {
			if !scope.RecordsMoves {
				scopeNames = append(scopeNames, scope.Name)
				collectSteps(steps, view, keys, scope.Name)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for step, ids := range steps {
		if err := m.recordStep(step.scope, ids); err != nil {
			return err
		}
	}
	if err := m.storePending(0); err != nil {
		return err
	}
	_, err = m.Database.Update(m.Background.GetContext(), func(txn *state.Txn) error {
		// A replica of the earlier release may have had one last push in flight.
		if keys.LastEdit().GetVersion(txn) != lastEdit {
			return errors.New("a push appended links during the migration")
		}
		for _, name := range scopeNames {
			scope, _ := keys.Scope(name).Get(txn)
			scope.RecordsMoves = true
			keys.Scope(name).Put(txn, scope)
		}
		return nil
	})
	if err == nil {
		m.Logger.Info("recorded the moves of an earlier release", "repository", m.request.Repository)
	}
	return err
}

// collectSteps adds the edits of scope to steps, in key order. Of several links of one file it keeps the last.
func collectSteps(steps map[storedStep][]chain.LinkID, view *state.View, keys state.RepositoryKeys, scope string) {
	for link := range keys.ScopeLinks(scope).Scan(view) {
		if link.IsBase() {
			continue
		}
		step := storedStep{scope, link.Revision, link.OldTip, link.IsVoid}
		id, ids := chain.LinkID{Key: filekey.FromPath(link.Path), Index: link.Index}, steps[step]
		if len(ids) > 0 && ids[len(ids)-1].Key == id.Key {
			ids = ids[:len(ids)-1]
		}
		steps[step] = append(ids, id)
	}
}

func (m *linkMigration) recordStep(scope string, ids []chain.LinkID) error {
	if len(ids) < 2 {
		return nil
	}
	err := m.Evaluator.ReadWithNeeds(m.Background.GetContext(), m.request, func(current *evaluation.Session) error {
		current.MayReadLinks = true
		rules, _, err := current.OpenRules(nil)
		if err != nil {
			return err
		}
		memberships, err := moves.DetectStoredMoves(rules, scope, ids)
		for index, membership := range memberships {
			file := current.GetFileID(chain.FileID{Scope: scope, Key: ids[index].Key})
			if stored, _ := file.Link(ids[index].Index).Get(current.View); stored.Move != membership {
				m.pending = append(m.pending, movedLink{file, ids[index].Index, membership})
			}
		}
		return err
	})
	if errors.Is(err, gitstore.ErrMissingObject) {
		m.Logger.Warn("the migration skips the moves of a lost commit", "repository", m.request.Repository, "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	return m.storePending(migrationBatchSize)
}

// storePending commits m.pending if it has more than keptCount links.
func (m *linkMigration) storePending(keptCount int) error {
	if len(m.pending) <= keptCount {
		return nil
	}
	for batch := range slices.Chunk(m.pending, migrationBatchSize) {
		_, err := m.Database.Update(m.Background.GetContext(), func(txn *state.Txn) error {
			for _, moved := range batch {
				moved.writeMove(txn)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	m.pending = nil
	return nil
}

func (l movedLink) writeMove(txn *state.Txn) {
	link, _ := l.file.Link(l.index).Get(txn)
	link.Move = l.membership
	l.file.Link(l.index).Put(txn, link)
	file, _ := l.file.Record().Get(txn)
	if file.HasMoves = true; file.Head.Index == l.index {
		file.Head.Move = l.membership
	}
	l.file.Record().Put(txn, file)
}
