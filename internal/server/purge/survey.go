package purge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// maxListedUseCount bounds api.PurgeTarget.Uses.
	maxListedUseCount = 100
	// unknownSize marks a target without a record.
	unknownSize = -1
)

// survey is what one view says about the objects of a purge. Its slices have one element per object.
type survey struct {
	ids     []blobstore.ID
	targets []api.PurgeTarget
	// intentVersions is 0 for an object without an intent.
	intentVersions []uint64
	// indexes maps an element of ids to its index.
	indexes map[blobstore.ID]int
	// isRestored reports that the cluster may have lost an object with its purge, and that a clone may send it again.
	isRestored bool
}

// surveyObjects searches the current state. Unless the cluster was restored, it refuses an id that neither the state
// nor a store has, as a typing error.
func (s *Service) surveyObjects(ctx context.Context, request evaluation.Request, ids []blobstore.ID) (survey, error) {
	found, isStale, err := evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (survey, error) {
		if _, err := evaluation.CheckRole(current.View, request, state.RoleAdmin); err != nil {
			return survey{}, err
		}
		// A migration gives files new heads.
		if err := current.RequireMigration(); err != nil {
			return survey{}, err
		}
		_, history, err := current.OpenRules(nil)
		if err != nil {
			return survey{}, err
		}
		found := readRecords(current, ids)
		tips, err := listTips(history)
		if err == nil {
			err = found.addHeads(history)
		}
		if err == nil {
			err = found.addTips(history, tips)
		}
		return found, err
	})
	if isStale {
		return survey{}, state.RefuseWithoutQuorum(consensus.ErrNoQuorum)
	}
	if err != nil {
		return survey{}, err
	}
	return found, s.findUnrecorded(ctx, request.Repository, found)
}

// findUnrecorded sets the sizes of the objects that were uploaded but never pushed.
func (s *Service) findUnrecorded(ctx context.Context, repository string, found survey) error {
	unrecorded := slices.DeleteFunc(slices.Clone(found.ids), func(id blobstore.ID) bool { return found.targets[found.indexes[id]].Size != unknownSize })
	sizes, err := s.LFS.StatLFS(ctx, repository, unrecorded)
	for index, size := range sizes {
		target := &found.targets[found.indexes[unrecorded[index]]]
		// A concurrent purge may have written the tombstone since readRecords.
		target.WasPurged = size == lfssync.PurgedSize
		target.IsUnknown = size < 0 && target.UseCount == 0 && !target.WasPurged
		if target.IsUnknown && !found.isRestored {
			return api.Refusef(api.CodeNotFound, "Repository %s has no LFS object %s. Nothing was purged.", repository, target.OID)
		}
		target.Size = max(size, 0)
	}
	return evaluation.ConvertError(err)
}

func readRecords(current *evaluation.Session, ids []blobstore.ID) survey {
	keys, view := current.Keys, current.View
	found := survey{ids: ids, indexes: make(map[blobstore.ID]int, len(ids)), isRestored: view.GetEpoch() > 1}
	for index, id := range ids {
		target := api.PurgeTarget{OID: id.String(), Size: unknownSize, Uses: []api.ObjectUse{}}
		if record, exists := keys.LFSObject(id).Get(view); exists {
			target.Size = record.Size
		} else if record, exists := keys.AwaitedLFSObject(id).Get(view); exists {
			target.Size = record.Size
		} else if tombstone, exists := keys.Tombstone(id).Get(view); exists {
			target.Size, target.WasPurged = tombstone.Size, true
		}
		found.indexes[id], found.targets = index, append(found.targets, target)
		found.intentVersions = append(found.intentVersions, keys.PurgeIntent(id).GetVersion(view))
	}
	return found
}

// findTarget returns the target that blob points to, or nil.
func (s survey) findTarget(history *evaluation.History, blob oid.ID) (*api.PurgeTarget, error) {
	id, isPointer, err := history.FindLFSObject(blob)
	if index, isTarget := s.indexes[id]; isPointer && isTarget {
		return &s.targets[index], nil
	}
	return nil, err
}

func addUse(target *api.PurgeTarget, use api.ObjectUse) {
	if target.UseCount++; len(target.Uses) < maxListedUseCount {
		target.Uses = append(target.Uses, use)
	}
}

// addHeads includes archived scopes, which can be reopened.
func (s survey) addHeads(history *evaluation.History) error {
	for scope := range history.Keys.Scopes().Scan(history.View) {
		for file := range history.View.ScanFiles(history.Request.Repository, scope.Name, "") {
			target, err := s.findTarget(history, file.Head.Content)
			if err := cmp.Or(err, history.Context.Err()); err != nil {
				return err
			}
			if target != nil {
				addUse(target, api.ObjectUse{Kind: api.UseHead, Path: file.Path, Scope: scope.Name})
			}
		}
	}
	return nil
}

// tip is a commit to search, and the use of each of its files without the path.
type tip struct {
	commit oid.ID
	use    api.ObjectUse
}

// listTips returns the trunks first. A deleted trunk counts with its last tip, from which its scope still reads base links.
func listTips(history *evaluation.History) (tips []tip, _ error) {
	isTrunk := map[string]bool{}
	for scope := range history.Keys.Scopes().Scan(history.View) {
		isTrunk[scope.Trunk] = true
		tips = append(tips, tip{history.GetTrunkTip(history.View, scope), api.ObjectUse{Kind: api.UseTrunk, Scope: scope.Name, Ref: scope.Trunk}})
		if err := history.EnsureObjects(tips[len(tips)-1].commit); err != nil {
			return nil, err
		}
	}
	for ref := range history.Keys.Refs("").Scan(history.View) {
		if err := history.EnsureObjects(ref.Tip); err != nil {
			return nil, err
		}
		peeled, objectType, err := history.Git.PeelTag(ref.Tip)
		if err != nil {
			return nil, err
		}
		if objectType == object.TypeCommit && !isTrunk[ref.Name] {
			tips = append(tips, tip{peeled, api.ObjectUse{Kind: api.UseTip, Ref: ref.Name}})
		}
	}
	return tips, nil
}

// addTips compares each tip with the one before it, so only the first costs a walk of all files.
func (s survey) addTips(history *evaluation.History, tips []tip) error {
	previous, targetsByPath := oid.Zero, map[string]*api.PurgeTarget{}
	for _, next := range tips {
		// If a file replaces a directory or the reverse, the two have different paths, so the order of changes is irrelevant.
		err := history.Git.DiffCommits(history.Context, previous, next.commit, func(change gitstore.Change) error {
			if delete(targetsByPath, change.Path); !change.New.Mode.IsBlob() {
				return nil
			}
			target, err := s.findTarget(history, change.New.ID)
			if target != nil {
				targetsByPath[change.Path] = target
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, next.use.Path = range slices.Sorted(maps.Keys(targetsByPath)) {
			addUse(targetsByPath[next.use.Path], next.use)
		}
		previous = next.commit
	}
	return nil
}
