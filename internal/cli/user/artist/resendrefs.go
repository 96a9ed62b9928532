package artist

import (
	"context"
	"maps"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
)

const tagRefPrefix = "refs/tags/"

// repeatUpdates repeats the lost updates that isSelected selects, and deletes their marks, unless they
// are deferred in r.replacements. A refusal of one does not stop the others.
func (r *resender) repeatUpdates(ctx context.Context, isSelected func(ref string) bool) (firstError error) {
	for _, update := range r.record.Updates {
		if !update.IsLost || !isSelected(update.Ref) {
			continue
		}
		err := r.repeatUpdate(ctx, update)
		if err == nil && r.replacements[update.Ref] == nil {
			err = r.store.UpdatePushRecord(func(record *lockview.PushRecord) { record.ClearLostUpdate(update) })
		}
		if firstError == nil {
			firstError = err
		}
	}
	return firstError
}

func (r *resender) repeatUpdate(ctx context.Context, update lockview.RefUpdate) error {
	if r.options.Discards {
		return nil
	}
	r.followReplica()
	tip, err := r.workingCopy.ReadServerRef(ctx, update.Ref)
	if err != nil || tip == update.NewTip {
		return err
	}
	name := explain.FormatName(update.Ref)
	branchName, isBranch := strings.CutPrefix(update.Ref, api.BranchRefPrefix)
	switch {
	case update.NewTip.IsZero():
		// The merge that made the branch unnecessary may be lost too.
		r.addRemaining("The server has %s again, which you had deleted. If it is still not needed:  %s", name,
			shellescape.QuoteCommand([]string{"git", "push", r.workingCopy.Remote, "--delete", update.Ref}))
		return nil
	case !r.workingCopy.HasObject(ctx, update.NewTip):
		r.addRemaining("The server has lost your push of %s to %s, and this clone no longer has that object.", update.NewTip, name)
		return nil
	case isBranch:
		return r.repeatForcedUpdate(ctx, api.Branch{Name: branchName, Tip: formatID(tip)}, update)
	}
	request := workcopy.PushRequest{Commit: update.NewTip, Ref: update.Ref}
	if tip == update.RemovedTip {
		request.ReplacedTip = tip
	}
	_, err = r.push(ctx, request)
	if api.GetCode(err) == api.CodeRefMoved {
		r.addRemaining("You had pushed %s to %s, where the server now has %.12s. It was not replaced.", update.NewTip, name, tip)
		return nil
	}
	if err == nil {
		r.result.Repeated = append(r.result.Repeated, "Pushed "+name+" again.")
	}
	return err
}

// reportUnrecordedRefs names, after a restore, the local tags and commits that the server lacks. The clone cannot
// tell whether it has pushed them: stock Git keeps no record of a pushed tag or of a submit.
func (r *resender) reportUnrecordedRefs(ctx context.Context) error {
	if r.remote.GetEpoch() == api.FirstEpoch || r.options.Discards {
		return nil
	}
	tags, err := r.workingCopy.ListTags(ctx)
	if err != nil {
		return err
	}
	queries := mapSlice(slices.Sorted(maps.Keys(tags)), func(ref string) api.BranchRevision {
		return api.BranchRevision{Ref: ref, Revision: tags[ref].String()}
	})
	isMissing, err := findMissingRevisions(ctx, r.server, queries)
	if err != nil {
		return err
	}
	for _, query := range queries {
		if isMissing[query] {
			r.addRemaining("The server lacks this clone's tag %s. If it had that tag before the restore:  %s",
				explain.FormatName(strings.TrimPrefix(query.Ref, tagRefPrefix)),
				shellescape.QuoteCommand([]string{"git", "push", r.workingCopy.Remote, query.Ref}))
		}
	}
	if err := r.reportRevertedTags(ctx); err != nil {
		return err
	}
	branches, err := r.listBranchesWithMissingTips(ctx)
	for _, branch := range branches {
		r.addRemaining("The server lacks commits of local branch %s, and no push of them is recorded. To send them:  "+
			"git switch %s && git causal submit", explain.FormatName(branch), shellescape.Quote(branch))
	}
	return err
}

// listBranchesWithMissingTips returns the unpushed local branches whose tips the server lacks.
// A remote-tracking ref does not show the commits that another user has resent.
func (r *resender) listBranchesWithMissingTips(ctx context.Context) ([]string, error) {
	branches, err := r.workingCopy.ListUnpushedBranches(ctx)
	if err != nil {
		return nil, err
	}
	queries := map[string]api.BranchRevision{}
	for _, branch := range branches {
		tip, err := r.workingCopy.ResolveCommit(ctx, api.BranchRefPrefix+branch)
		if err != nil {
			return nil, err
		}
		queries[branch] = buildTipQuery(branch, tip)
	}
	isMissing, err := findMissingRevisions(ctx, r.server, slices.Collect(maps.Values(queries)))
	return slices.DeleteFunc(branches, func(branch string) bool { return !isMissing[queries[branch]] }), err
}

// reportRevertedTags names each tag that has the value which the clone's last push of it replaced. The audit log
// does not tell whether the restore lost that push, or another clone moved the tag back before the backup.
func (r *resender) reportRevertedTags(ctx context.Context) error {
	record, err := r.store.ReadPushRecord()
	if err != nil {
		return err
	}
	for _, update := range record.Updates {
		isTagMove := strings.HasPrefix(update.Ref, tagRefPrefix) && !update.RemovedTip.IsZero() && !update.NewTip.IsZero()
		if !isTagMove || update != record.FindLastUpdate(update.Ref) {
			continue
		}
		r.followReplica()
		tip, err := r.workingCopy.ReadServerRef(ctx, update.Ref)
		if err != nil {
			return err
		}
		if tip == update.RemovedTip {
			r.addRemaining("You had moved %s from %.12s, where the server has it again. Unless someone moved it back on purpose:  %s",
				explain.FormatName(update.Ref), tip, shellescape.QuoteCommand([]string{
					"git", "push", "--force-with-lease=" + update.Ref + ":" + tip.String(), r.workingCopy.Remote, update.NewTip.String() + ":" + update.Ref,
				}))
		}
	}
	return nil
}
