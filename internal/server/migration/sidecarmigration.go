package migration

import (
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/lockcheck"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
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
	err := m.Database.ReadCurrent(m.Background.GetContext(), func(view *state.View) error {
		for id := range view.ScanEditedFiles(m.request.Repository, 0) {
			if id.Scope == scope {
				editedKeys = append(editedKeys, id.Key)
			}
		}
		for held := range view.ScanLocks(m.request.Repository, scope, "") {
			if _, isSidecar := evaluation.GetOwnerID(held.FileID); isSidecar {
				heldSidecars = append(heldSidecars, held)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(editedKeys, migrationBatchSize) {
		err := isolateLosses(keys, func(part []filekey.Key) error { return m.linkSidecars(scope, part) }, func(key filekey.Key, cause error) error {
			// An edit of its sidecars stays unlinked, so its merge needs a choice.
			m.Logger.Warn("the migration skips the sidecars of a file with a lost commit", "repository", m.request.Repository, "file", key, "error", cause)
			return nil
		})
		if err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(heldSidecars, migrationBatchSize) {
		transfer := func(part []*state.VersionedFile) error {
			return m.updateScope(scope, func(current *evaluation.Session) error { return transferSidecarLocks(current, part) })
		}
		if err := isolateLosses(batch, transfer, m.releaseSidecarLock); err != nil {
			return err
		}
	}
	return m.updateScope(scope, func(current *evaluation.Session) error {
		record, _ := current.Keys.Scope(scope).Get(current.Txn)
		record.GroupsSidecars = true
		current.Keys.Scope(scope).Put(current.Txn, record)
		return nil
	})
}

// isolateLosses calls migrate with parts of items, and handleLoss with each item that needs a Git object which no
// replica has. Waiting for that object would keep the whole repository from taking locks and pushes.
func isolateLosses[Item any](items []Item, migrate func([]Item) error, handleLoss func(Item, error) error) error {
	err := migrate(items)
	if !errors.Is(err, gitstore.ErrMissingObject) {
		return err
	}
	if len(items) == 1 {
		return handleLoss(items[0], err)
	}
	middle := len(items) / 2
	if err := isolateLosses(items[:middle], migrate, handleLoss); err != nil {
		return err
	}
	return isolateLosses(items[middle:], migrate, handleLoss)
}

// releaseSidecarLock ends a lock whose transfer cannot be checked.
func (m *linkMigration) releaseSidecarLock(held *state.VersionedFile, _ error) error {
	return m.updateScope(held.Scope, func(current *evaluation.Session) error {
		if sidecar, _ := held.Record().Get(current.Txn); sidecar.Lock != nil {
			current.EndLock(held.FileID, sidecar)
			recordForcedRelease(current, held.FileID, sidecar, "an asset and its sidecars have one lock, and the server has lost a commit of this asset")
		}
		return nil
	})
}

// updateScope commits the writes of evaluate unless scope is migrated, after which requests change its records.
func (m *linkMigration) updateScope(scope string, evaluate func(*evaluation.Session) error) error {
	request := m.request
	request.Caller.Name = migrationActor
	return m.Evaluator.SupplyNeeds(m.Background.GetContext(), &request, func() error {
		_, err := m.Database.Update(m.Background.GetContext(), func(txn *state.Txn) error {
			current := m.Evaluator.NewWriteSession(m.Background.GetContext(), request, txn)
			if record, _ := current.Keys.Scope(scope).Get(txn); record.GroupsSidecars {
				return errScopeIsMigrated
			}
			current.MayReadLinks = true
			return evaluate(current)
		})
		return err
	})
}

func (m *linkMigration) linkSidecars(scope string, ownerKeys []filekey.Key) error {
	return m.updateScope(scope, func(current *evaluation.Session) error {
		rules, _, err := current.OpenRules(nil)
		if err != nil {
			return err
		}
		plan, err := pushcheck.PlanSidecarLinks(rules, scope, ownerKeys)
		if err == nil && len(plan.Files) > 0 {
			push.WritePlan(current, plan)
		}
		return err
	})
}

// transferSidecarLocks ends each of locks whose sidecar has an unmergeable owner. The lock continues as that of the
// owner, with its id, unless the owner is locked already.
func transferSidecarLocks(current *evaluation.Session, locks []*state.VersionedFile) error {
	rules, history, err := current.OpenRules(nil)
	if err != nil {
		return err
	}
	for _, held := range locks {
		sidecar, _ := held.Record().Get(current.Txn)
		if sidecar.Lock == nil {
			continue
		}
		scope, _ := current.Keys.Scope(held.Scope).Get(current.Reader)
		branch, _ := current.Keys.Ref(refname.GetBranchRef(sidecar.Lock.Branch)).Get(current.Reader)
		if branch.Tip.IsZero() || errors.Is(history.EnsureObjects(branch.Tip), gitstore.ErrMissingObject) {
			branch.Tip = current.GetTrunkTip(current.Reader, scope)
		}
		owner, err := lockcheck.CheckFile(rules, chain.LockQuery{Scope: held.Scope, Path: filekey.GetGroupPath(sidecar.Path), Tip: branch.Tip})
		if err != nil {
			return err
		}
		usesOwnerLock, err := rules.HasUnmergeableOwner(chain.FileID{Scope: held.Scope, Key: held.Key}, branch.Tip)
		if err != nil {
			return err
		}
		if usesOwnerLock {
			transferLock(current, held.FileID, sidecar, owner)
		}
	}
	return nil
}

func transferLock(current *evaluation.Session, id state.FileID, sidecar state.File, ownerCheck chain.LockCheck) {
	ownerID := current.GetFileID(ownerCheck.File)
	owner, _ := ownerID.Record().Get(current.Txn)
	current.EndLock(id, sidecar)
	switch {
	case owner.Lock == nil:
		if !ownerCheck.HasRecord {
			current.StartChain(&owner, ownerCheck)
		}
		owner.Path, owner.Lock, owner.ReleasedLockID = ownerCheck.Record.Path, sidecar.Lock, ""
		current.WriteRecord(ownerID, owner)
		current.Txn.LogLockChange(ownerID, &owner, api.LockActionGrant, migrationActor)
	case owner.Lock.Holder != sidecar.Lock.Holder:
		reason := "an asset and its sidecars have one lock, and " + owner.Lock.Holder + " holds " + explain.FormatName(owner.Path)
		recordForcedRelease(current, id, sidecar, reason)
	}
}

// recordForcedRelease audits the end of the lock of sidecar, and tells its holder.
func recordForcedRelease(current *evaluation.Session, id state.FileID, sidecar state.File, reason string) {
	current.Keys.ForcedRelease(sidecar.Lock.ID).Put(current.Txn, state.ForcedRelease{Actor: migrationActor, Reason: reason})
	current.AppendAudit(api.AuditEntry{
		Action: evaluation.ActionForceRelease, Scope: id.Scope, Path: sidecar.Path, Subject: sidecar.Lock.Holder, Detail: reason,
	})
}
