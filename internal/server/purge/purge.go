// Package purge deletes LFS objects for good.
//
// Invariants:
//
//  1. No head of a chain and no file at a trunk's tip points to an object with a tombstone. A purge writes a
//     state.RepositoryKeys.PurgeIntent, searches a later view, and writes the tombstone only if the intent is unchanged.
//     evaluation.History.GuardAgainstPurge is the other half. So no tip is in the read set, and a busy trunk delays no purge.
//  2. Once Purge has returned, no replica with a majority starts to serve the object.
//  3. Each replica deletes its copies when its state has the tombstone, and again after each start.
package purge

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// maxAttemptCount bounds the searches of one purge. Only a command that uses one of its objects causes another.
	maxAttemptCount = 5
	// acknowledgmentDelay outlasts each read barrier that a replica took before the commit and still reuses, with
	// slack for the rates of the clocks.
	acknowledgmentDelay = accounts.BarrierReuseInterval * 11 / 10
)

var errIntentChanged error = api.Refusef(api.CodeConflict, "Other requests keep using the objects. Nothing was changed. Repeat the command.")

// Service serves the purges in all repositories of one replica.
type Service struct {
	Evaluator *evaluation.Evaluator
	LFS       *lfssync.Service
	Eraser    *Eraser
	Network   *peer.Network
	GetStatus func() consensus.Status
	Logger    *slog.Logger
}

// Purge writes the tombstones of all objects of body in one command, or of none, and has the replicas delete their copies.
func (s *Service) Purge(ctx context.Context, request evaluation.Request, body api.PurgeRequest) (api.PurgeReport, error) {
	ids, err := parseRequest(body)
	if err != nil {
		return api.PurgeReport{}, err
	}
	if body.DryRun {
		found, err := s.surveyObjects(ctx, request, ids)
		return api.PurgeReport{Objects: found.targets}, err
	}
	var found survey
	for range maxAttemptCount {
		if found, err = s.attemptPurge(ctx, request, ids, strings.TrimSpace(body.Reason)); err != errIntentChanged { //nolint:errorlint // It is never wrapped.
			break
		}
	}
	if err != nil {
		return api.PurgeReport{}, err
	}
	delay := time.After(acknowledgmentDelay)
	report := api.PurgeReport{Objects: found.targets, PendingReplicas: s.eraseEverywhere(ctx)}
	<-delay
	return report, nil
}

// parseRequest returns the distinct ids of body, in its order.
func parseRequest(body api.PurgeRequest) (ids []blobstore.ID, _ error) {
	switch count := len(body.ObjectIDs); {
	case count == 0:
		return nil, api.Refusef(api.CodeInvalid, "The request names no LFS object.")
	case count > api.MaxPurgeObjectCount:
		return nil, api.Refusef(api.CodeTooLarge, "The request has %d objects; the limit is %d.", count, api.MaxPurgeObjectCount)
	case !body.DryRun && !strings.ContainsFunc(body.Reason, input.IsVisible):
		return nil, api.Refusef(api.CodeInvalid, "A purge needs a reason for the audit log. Nothing was changed.")
	}
	for _, text := range body.ObjectIDs {
		// A pointer file has this prefix.
		id, err := blobstore.ParseID(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "sha256:"))
		if err != nil {
			return nil, api.Refusef(api.CodeInvalid, "%v. The command \"git lfs ls-files --long --all\" lists the ids.", err)
		}
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids, input.CheckReason(body.Reason)
}

// attemptPurge returns errIntentChanged if the result of its search may be out of date.
func (s *Service) attemptPurge(ctx context.Context, request evaluation.Request, ids []blobstore.ID, reason string) (survey, error) {
	if err := s.writeIntents(ctx, request, ids); err != nil {
		return survey{}, err
	}
	found, err := s.surveyObjects(ctx, request, ids)
	if err == nil {
		err = refuseBlocked(found.targets)
	}
	if err != nil {
		s.deleteIntents(ctx, request, ids)
		return found, err
	}
	return found, s.writeTombstones(ctx, request, found, reason)
}

func (s *Service) writeIntents(ctx context.Context, request evaluation.Request, ids []blobstore.ID) error {
	return s.Evaluator.Update(ctx, request, state.RoleAdmin, func(current *evaluation.Session) error {
		keys, txn := current.Keys, current.Txn
		for _, id := range ids {
			// An existing intent keeps its version, so that concurrent purges of one object both succeed.
			if keys.Tombstone(id).GetVersion(txn) == 0 && keys.PurgeIntent(id).GetVersion(txn) == 0 {
				keys.PurgeIntent(id).Put(txn, state.Marker{})
				keys.PurgeEpoch().Put(txn, state.Marker{})
			}
		}
		return nil
	})
}

// deleteIntents only frees space, so it ignores a failure.
func (s *Service) deleteIntents(ctx context.Context, request evaluation.Request, ids []blobstore.ID) {
	_ = s.Evaluator.Update(ctx, request, state.RoleAdmin, func(current *evaluation.Session) error {
		for _, id := range ids {
			current.Keys.PurgeIntent(id).Delete(current.Txn)
		}
		return nil
	})
}

func (s *Service) writeTombstones(ctx context.Context, request evaluation.Request, found survey, reason string) error {
	return s.Evaluator.Update(ctx, request, state.RoleAdmin, func(current *evaluation.Session) error {
		keys, txn := current.Keys, current.Txn
		for index, id := range found.ids {
			if keys.Tombstone(id).GetVersion(txn) != 0 {
				continue
			}
			if version := keys.PurgeIntent(id).GetVersion(txn); version == 0 || version != found.intentVersions[index] {
				return errIntentChanged
			}
			target := found.targets[index]
			keys.WriteTombstone(txn, state.Tombstone{OID: id, Size: target.Size, Actor: request.Caller.Name, Reason: reason, Time: time.Now()})
			entry := api.AuditEntry{Action: evaluation.ActionPurge, Detail: fmt.Sprintf("LFS object %s (%d bytes) %s", id, target.Size, reason)}
			if len(target.Uses) > 0 {
				entry.Path = target.Uses[0].Path
			}
			current.AppendAudit(entry)
		}
		return nil
	})
}

// refuseBlocked names the first use of each object that a head or a trunk has.
func refuseBlocked(targets []api.PurgeTarget) error {
	var lines []string
	for _, target := range targets {
		if target.IsBlocked() {
			use := target.Uses[0]
			role := map[api.UseKind]string{api.UseHead: "head", api.UseTrunk: "trunk's version"}[use.Kind]
			lines = append(lines, fmt.Sprintf("LFS object %s is the %s of %s in scope %s.", target.OID, role, explain.FormatName(use.Path), use.Scope))
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return api.Refusef(api.CodeConflict, "%s\nNothing was purged. First replace or delete each file in that scope, or retract its edit.", strings.Join(lines, "\n"))
}
