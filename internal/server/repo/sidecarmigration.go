package repo

import (
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// State formats up to 4 have no links of text sidecars, and a lock on each sidecar that was locked. Each step of
// their migration can be repeated, so an interrupted one starts again.

// migrationActor is the actor of the releases that the migration forces. It is no user's login.
const migrationActor = "<upgrade>"

var errScopeIsMigrated = errors.New("another leader has migrated the scope")

// groupSidecars gives the sidecars in scope the links of their owners, and the owners the locks of their sidecars.
func (m *linkMigration) groupSidecars(scope string) error {
	var editedKeys []filekey.Key
	var heldSidecars []*state.VersionedFile
	err := m.database.ReadCurrent(m.ctx, func(view *state.View) error {
		for id := range view.ScanEditedFiles(m.request.Repository, 0) {
			if id.Scope == scope {
				editedKeys = append(editedKeys, id.Key)
			}
		}
		for held := range view.ScanLocks(m.request.Repository, scope, "") {
			if _, isSidecar := getOwnerID(held.FileID); isSidecar {
				heldSidecars = append(heldSidecars, held)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(editedKeys, migrationBatchSize) {
		if err := m.linkSidecars(scope, keys); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(heldSidecars, migrationBatchSize) {
		if err := m.updateScope(scope, func(current *session) error { return current.transferSidecarLocks(batch) }); err != nil {
			return err
		}
	}
	return m.updateScope(scope, func(current *session) error {
		record, _ := current.keys.Scope(scope).Get(current.txn)
		record.GroupsSidecars = true
		current.keys.Scope(scope).Put(current.txn, record)
		return nil
	})
}

// updateScope commits the writes of evaluate unless scope is migrated, after which requests change its records.
func (m *linkMigration) updateScope(scope string, evaluate func(*session) error) error {
	request := m.request
	request.Caller.Name = migrationActor
	return m.supplyNeeds(m.ctx, &request, func() error {
		_, err := m.database.Update(m.ctx, func(txn *state.Txn) error {
			current := m.newWriteSession(m.ctx, request, txn)
			if record, _ := current.keys.Scope(scope).Get(txn); record.GroupsSidecars {
				return errScopeIsMigrated
			}
			current.mayReadLinks = true
			return evaluate(current)
		})
		return err
	})
}

func (m *linkMigration) linkSidecars(scope string, ownerKeys []filekey.Key) error {
	return m.updateScope(scope, func(current *session) error {
		rules, _, err := current.openRules(nil)
		if err != nil {
			return err
		}
		plan, err := rules.PlanSidecarLinks(scope, ownerKeys)
		if err == nil && len(plan.Files) > 0 {
			current.writePlan(plan)
		}
		return err
	})
}

// transferSidecarLocks ends each of locks whose sidecar has an unmergeable owner. The lock continues as that of the
// owner, with its id, unless the owner is locked already.
func (s *session) transferSidecarLocks(locks []*state.VersionedFile) error {
	rules, _, err := s.openRules(nil)
	if err != nil {
		return err
	}
	for _, held := range locks {
		sidecar, _ := held.Record().Get(s.txn)
		if sidecar.Lock == nil {
			continue
		}
		scope, _ := s.keys.Scope(held.Scope).Get(s.reader)
		branch, _ := s.keys.Ref(getBranchRef(sidecar.Lock.Branch)).Get(s.reader)
		if branch.Tip.IsZero() {
			branch.Tip = s.getTrunkTip(s.reader, scope)
		}
		owner, err := rules.CheckFile(chain.LockQuery{Scope: held.Scope, Path: filekey.GetGroupPath(sidecar.Path), Tip: branch.Tip})
		if err != nil {
			return err
		}
		usesOwnerLock, err := rules.HasUnmergeableOwner(chain.FileID{Scope: held.Scope, Key: held.Key}, branch.Tip)
		if err != nil {
			return err
		}
		if usesOwnerLock {
			s.transferLock(held.FileID, sidecar, owner)
		}
	}
	return nil
}

func (s *session) transferLock(id state.FileID, sidecar state.File, ownerCheck chain.LockCheck) {
	ownerID := s.getFileID(ownerCheck.File)
	owner, _ := ownerID.Record().Get(s.txn)
	s.endLock(id, sidecar)
	switch {
	case owner.Lock == nil:
		if !ownerCheck.HasRecord {
			s.startChain(&owner, ownerCheck)
		}
		owner.Path, owner.Lock, owner.ReleasedLockID = ownerCheck.Record.Path, sidecar.Lock, ""
		s.writeRecord(ownerID, owner)
	case owner.Lock.Holder != sidecar.Lock.Holder:
		reason := "an asset and its sidecars have one lock, and " + owner.Lock.Holder + " holds " + explain.FormatName(owner.Path)
		s.keys.ForcedRelease(sidecar.Lock.ID).Put(s.txn, state.ForcedRelease{Actor: migrationActor, Reason: reason})
		s.appendAudit(api.AuditEntry{
			Action: ActionForceRelease, Scope: id.Scope, Path: sidecar.Path, Subject: sidecar.Lock.Holder, Detail: reason,
		})
	}
}
