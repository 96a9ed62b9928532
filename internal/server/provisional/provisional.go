package provisional

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// PushProvisionally journals a push that found no majority, if it affects no
// unmergeable file. cause is the refusal of the ordinary path. A push in doubt
// is journaled too: if it did commit, its replay finds nothing to do.
func (s *Service) PushProvisionally(ctx context.Context, request evaluation.Request, attempt *push.Attempt, cause error) ([]string, error) {
	isCommitted, err := s.isPushCommitted(ctx, request, attempt)
	if isCommitted {
		return nil, nil
	}
	var pushID string
	if err == nil {
		pushID, err = s.findRepeatedPush(ctx, request, attempt.Commands)
	}
	if err == nil && pushID == "" {
		pushID, err = s.JournalPush(ctx, request, attempt)
	}
	// A pull cures this without a majority. A push in doubt keeps its cause, because it may still commit.
	if api.GetCode(err) == api.CodeRefMoved && api.GetCode(cause) == api.CodeNoQuorum {
		return nil, err
	}
	return s.ReportProvisionalPush(ctx, request, pushID, err, cause)
}

// JournalPush checks attempt against the local state, and returns once its entry in the journal is durable.
func (s *Service) JournalPush(ctx context.Context, request evaluation.Request, attempt *push.Attempt) (pushID string, err error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	if status := s.GetStatus(); isRemovedReplica(status) {
		return "", api.Refusef(api.CodeNoQuorum, "Replica %s was removed from the cluster, and takes no push. Use another replica.", status.Name)
	}
	push := provisionalPush{Entry: pushjournal.Entry{
		ID: strings.ToLower(rand.Text()), Repository: request.Repository, User: request.Caller.Name,
		TokenID: request.Caller.TokenID, Time: time.Now(), Scope: attempt.Options.Scope, LandedCommits: attempt.Options.LandedCommits,
	}}
	if attempt.Options.ParentScope == "" {
		push.ScopeSequence = attempt.StartSequence
	}
	// This check is outside journalMutex, so that a refusal never waits for the disk writes of another push.
	err = s.readLocally(ctx, request, func(current *evaluation.Session) error { return s.checkProvisionalPush(current, attempt, &push) })
	if err != nil {
		return "", err
	}
	// The sync is outside it too, so that concurrent pushes share one.
	waitUntilDurable, err := s.appendProvisionalPush(ctx, request, attempt, push)
	if err != nil {
		return "", err
	}
	if err := waitUntilDurable(); err != nil {
		return "", err
	}
	push.plans.addPlan(push.plan)
	return push.ID, nil
}

// isRemovedReplica reads status.Members, because status.Err is not yet ErrRemoved when a removal fails the pending commands.
func isRemovedReplica(status consensus.Status) bool {
	return len(status.Members) > 0 && !slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		return member.Name == status.Name
	})
}

// ReportProvisionalPush turns the results of JournalPush into the reply to the pusher.
func (s *Service) ReportProvisionalPush(ctx context.Context, request evaluation.Request, pushID string, err, cause error) ([]string, error) {
	if refusal, isRefused := errors.AsType[*api.Refusal](evaluation.ConvertError(err)); isRefused {
		// The local state may be stale, so its verdict is only a detail of the cause.
		return nil, api.Refusef(api.GetCode(cause), "%v\n\nUntil then it takes only fast-forward pushes of mergeable files.\n%v", cause, refusal)
	}
	if err != nil {
		// cause tells the pusher whether the ordinary path may still commit.
		if ctx.Err() == nil {
			s.Logger.Error("cannot store a provisional push", "repository", request.Repository, "error", err)
		}
		return nil, cause
	}
	return []string{fmt.Sprintf(
		api.ProvisionalPrefix+": it is stored in this office only, because replica %s cannot reach a majority.\n"+
			"It is replayed for the other offices when the replica reconnects (push id %s).", s.GetStatus().Name, pushID)}, nil
}

// readLocally calls read on the local state, for a caller who may write.
func (s *Service) readLocally(ctx context.Context, request evaluation.Request, read func(*evaluation.Session) error) error {
	return s.Evaluator.ReadWithNeeds(ctx, request, func(current *evaluation.Session) (err error) {
		if current.Role, err = evaluation.CheckRole(current.View, request, state.RoleWrite); err != nil {
			return err
		}
		return read(current)
	})
}

// appendProvisionalPush orders a checked push after the journal's entries, and writes it without a sync.
func (s *Service) appendProvisionalPush(
	ctx context.Context, request evaluation.Request, attempt *push.Attempt, input provisionalPush,
) (waitUntilDurable func() error, err error) {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	input.generation = s.Journal.GetGeneration()
	earlier, err := s.listProvisionalRoots(request.Repository)
	if err != nil {
		return nil, err
	}
	err = s.readLocally(ctx, request, func(current *evaluation.Session) error {
		rules, objects, err := current.OpenRules(attempt.Incoming)
		if err != nil {
			return err
		}
		if input.Updates, err = s.checkProvisionalUpdates(objects, attempt); err != nil {
			return err
		}
		if err := attempt.CheckRefs(current, attempt.Commands); err != nil {
			return err
		}
		input.setNewBranchScopes(s.ListOrderedEntries(request.Repository))
		input.smallPack, err = buildJournalPack(objects, rules, push.ListNewTips(attempt.Commands), earlier.Git)
		return err
	})
	if err != nil {
		return nil, err
	}
	input.bases = append(input.bases, earlier.Git...)
	isJournaled := sets.FromSlice(earlier.LFS)
	input.LFSObjects = slices.DeleteFunc(input.LFSObjects, func(needed blobstore.Object) bool { return isJournaled[needed.ID] })
	return s.storeProvisionalPush(ctx, attempt, input)
}

// setNewBranchScopes sets NewBranchScope in each update. Only the plan of a branch's creation has seen its option "scope".
func (p *provisionalPush) setNewBranchScopes(earlierEntries []*pushjournal.Entry) {
	plannedScopes := map[string]string{}
	for _, branch := range p.plan.Branches {
		plannedScopes[state.BranchPrefix+branch.Branch] = branch.Scope
	}
	for index := range p.Updates {
		update := &p.Updates[index]
		if update.OldTip.IsZero() {
			update.NewBranchScope = plannedScopes[string(update.Ref)]
			continue
		}
		for _, earlier := range IterateUpdates(earlierEntries, string(update.Ref)) {
			update.NewBranchScope = earlier.NewBranchScope
		}
	}
}

// checkProvisionalPush fills in the objects of push. It checks the commits that
// neither the committed history nor the plan of an earlier provisional push has.
func (s *Service) checkProvisionalPush(current *evaluation.Session, attempt *push.Attempt, input *provisionalPush) error {
	rules, objects, err := current.OpenRules(attempt.Incoming)
	if err != nil {
		return err
	}
	objects.SkipsLFSContent = true // Only an edit needs it, and that is refused below.
	if _, err := s.checkProvisionalUpdates(objects, attempt); err != nil {
		return err
	}
	input.plans = s.getProvisionalPlans(current)
	baseTips, err := findBaseTips(objects, attempt.Commands, input.plans)
	if err != nil {
		return err
	}
	rules.Ledger = provisionalLedger{evaluation.Ledger{Session: current, BaseTips: baseTips}, input.plans}
	if err := attempt.Check(objects, rules, attempt.Commands); err != nil {
		return err
	}
	input.plan = attempt.Plan
	if input.plan.ChangesUnmergeable || len(input.plan.NewScopes) > 0 {
		return api.Refusef(api.CodeNoQuorum, "This push changes an unmergeable file or creates a scope.")
	}
	added, err := push.ListNewObjects(objects, rules, push.ListNewTips(attempt.Commands))
	if err != nil {
		return err
	}
	input.bases = added.Boundary
	input.LFSObjects, err = push.ConfirmLFSObjects(objects, attempt, added.IDs, func(needed []blobstore.Object) ([]blobstore.Object, error) {
		return current.LocalObjects.ConfirmLocalLFS(current.Context, current.Request.Repository, needed)
	})
	return err
}

// checkProvisionalUpdates also sets attempt.Journal.
func (s *Service) checkProvisionalUpdates(objects *evaluation.History, attempt *push.Attempt) ([]pushjournal.Update, error) {
	attempt.Journal = s.summarizeJournal(objects.Session)
	commands, provisionalTips := attempt.Commands, attempt.Journal.Tips
	updates := make([]pushjournal.Update, len(commands))
	for index, command := range commands {
		if err := checkProvisionalUpdate(objects, command, provisionalTips); err != nil {
			return nil, err
		}
		branch, _ := objects.Keys.Branch(command.Ref).Get(objects.View)
		// A push in doubt may have committed and been discarded since it began. The replay must see that as a later change.
		updates[index] = pushjournal.Update{
			Ref: []byte(command.Ref), OldTip: command.Old, NewTip: command.New, IsSubmit: attempt.IsSubmit, BranchScope: branch.Scope,
			SubmittedTip:    attempt.ClientTips[command.Ref],
			BranchEpoch:     min(objects.Keys.Branch(command.Ref).GetVersion(objects.View), attempt.StartSequence),
			DeletionVersion: min(objects.Keys.BranchDeletion(command.Ref).GetVersion(objects.View), attempt.StartSequence),
		}
	}
	return updates, nil
}

// checkProvisionalUpdate requires a new branch, or a fast-forward from the tip
// that this office sees.
func checkProvisionalUpdate(objects *evaluation.History, command gitproto.Command, provisionalTips map[string]oid.ID) error {
	if !refname.IsBranch(command.Ref) || command.New.IsZero() {
		return api.Refusef(api.CodeNoQuorum, "This push deletes a ref, or updates one that is not a branch.")
	}
	if err := push.CheckBranchTip(objects, command); err != nil {
		return push.RefuseMissingObject(err)
	}
	committedTip, visibleTip, err := FindOfficeTips(objects, command.Ref, provisionalTips[command.Ref])
	if err != nil {
		return err
	}
	if command.Old != visibleTip {
		if isFastForward, err := objects.IsAncestor(visibleTip, command.New); !isFastForward || command.Old != committedTip {
			return cmp.Or(err, refuseOtherOldTip(objects, command, committedTip, visibleTip))
		}
	}
	if command.Old.IsZero() {
		return nil
	}
	isFastForward, err := objects.IsAncestor(command.Old, command.New)
	if err == nil && !isFastForward {
		return api.Refusef(api.CodeNoQuorum, "This push is not a fast-forward of %s.", state.GetBranchName(command.Ref))
	}
	return err
}

// refuseOtherOldTip refuses a command that does not start from visibleTip. The branch has moved only if it
// has passed command.Old. Otherwise the pusher may know a newer tip than this replica, and should try another one.
func refuseOtherOldTip(objects *evaluation.History, command gitproto.Command, committedTip, visibleTip oid.ID) (err error) {
	hasMoved := command.Old.IsZero() || command.Old == committedTip
	if !hasMoved && !visibleTip.IsZero() {
		hasMoved, err = objects.IsAncestor(command.Old, visibleTip)
	}
	if err != nil || hasMoved {
		return cmp.Or(err, push.RefuseMovedRef(command.Ref))
	}
	return api.Refusef(api.CodeNoQuorum, "This push starts from commit %s, which %s does not contain at this replica.",
		command.Old, state.GetBranchName(command.Ref))
}

// CountProvisionalPushes returns the number of pushes that await replay.
func (s *Service) CountProvisionalPushes() int { return len(s.Journal.List()) }

// DescribeProvisionalScopes names the scope that the journal has for each branch that commands create.
// It omits an inferred scope, which the replay can override and the client must therefore not record.
func (s *Service) DescribeProvisionalScopes(repository string, commands []gitproto.Command) (messages []string) {
	entries := s.ListOrderedEntries(repository)
	for _, command := range commands {
		if !refname.IsBranchCreation(command) || len(messages) == push.MaxScopeMessages {
			continue
		}
		for entry, update := range IterateUpdates(entries, command.Ref) {
			if update.OldTip.IsZero() && update.NewBranchScope != "" && hasNamedScope(entry) {
				messages = append(messages, api.FormatBranchScopePrefix(state.GetBranchName(command.Ref))+update.NewBranchScope+".")
				break
			}
		}
	}
	return messages
}
