package artist

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// landKey is the setting that does for "git push" what --land does for a submit.
const landKey = "causal.land"

// listRecommittedCarries returns the unedited, unneeded files of the working copy's carries that a commit
// of the user's own has, as after "git commit --amend", "git reset --soft" or "git merge --squash".
func (s *Session) listRecommittedCarries(ctx context.Context, local localCarries) ([]carry.File, error) {
	histories, err := s.readOtherBranchCarries(ctx, local.branch.Scope)
	if err != nil {
		return nil, err
	}
	last, err := s.readLastCarry(ctx)
	if err != nil {
		return nil, err
	}
	if last != nil {
		histories = append(histories, last)
	}
	var all []carry.File
	for _, history := range histories {
		files, err := s.listRecommittedFiles(ctx, local, history)
		if err != nil {
			return nil, err
		}
		all = append(all, files...)
	}
	slices.SortFunc(all, func(left, right carry.File) int { return strings.Compare(left.Path, right.Path) })
	return slices.CompactFunc(all, func(left, right carry.File) bool { return left.Path == right.Path }), nil
}

// readOtherBranchCarries returns the histories of the other local branches, even deleted ones, on which this working copy holds locks in scope.
// The private branch has only the newest carry.
func (s *Session) readOtherBranchCarries(ctx context.Context, scope string) (histories []*carry.History, _ error) {
	ledger, err := s.store.ReadLedger()
	isRead := map[string]bool{"": true, s.workingCopy.Branch: true}
	locks := slices.DeleteFunc(slices.Collect(maps.Values(ledger.Held)), func(lock api.Lock) bool { return lock.Scope != scope || !s.isOwnLock(&lock) })
	isHeld := workcopy.MatchFiles(mapSlice(locks, func(lock api.Lock) string { return lock.Path }))
	for _, lock := range locks {
		if isRead[lock.Branch] {
			continue
		}
		isRead[lock.Branch] = true
		tip, err := s.workingCopy.ResolveCommit(ctx, api.BranchRefPrefix+lock.Branch)
		if err != nil {
			return nil, err
		}
		if tip.IsZero() {
			recorded, err := carry.NewStore(s.workingCopy).ReadDeletedBranch(lock.Branch, func(key filekey.Key) bool { return isHeld(string(key)) })
			if err != nil {
				return nil, err
			}
			histories = append(histories, recorded...)
			continue
		}
		history, err := carry.NewStore(s.workingCopy).ReadHistory(ctx, tip, s.workingCopy.SharedBase)
		if err != nil {
			return nil, err
		}
		histories = append(histories, history)
	}
	return histories, err
}

// listRecommittedFiles is listRecommittedCarries for the carries of one history.
func (s *Session) listRecommittedFiles(ctx context.Context, local localCarries, history *carry.History) ([]carry.File, error) {
	isEdited, isUnedited := map[filekey.Key]bool{}, map[filekey.Key]bool{}
	for key, file := range history.Files {
		versions, err := s.workingCopy.LookUpVersions(file.Path, s.workingCopy.SharedBase, local.Tip)
		if err != nil {
			return nil, err
		}
		pushed, committed := versions[0].ID, versions[1].ID
		isEdited[key] = committed != pushed && committed != file.ID
		if _, isCarried := local.Files[key]; !isCarried && committed != pushed && committed == file.ID {
			isUnedited[key] = true
		}
	}
	if len(isUnedited) == 0 {
		return nil, nil
	}
	isChosen, err := s.findChosenVersions(ctx, local.Tip, history)
	if err != nil {
		return nil, err
	}
	differences, err := s.workingCopy.ListOwnDifferences(ctx, local.Tip)
	isRecommitted := map[filekey.Key]bool{}
	for _, difference := range differences {
		key := filekey.FromPath(difference.New.Path)
		isRecommitted[key] = isUnedited[key] && !isChosen[key]
	}
	isNeeded := history.FindNeeded(func(key filekey.Key) bool { return isEdited[key] })
	return history.ListFiles(func(key filekey.Key) bool { return isRecommitted[key] && !isNeeded[key] }), err
}

// refuseRecommittedCarries refuses to publish a carry that is part of the user's commits, unless options land it.
func (s *Session) refuseRecommittedCarries(ctx context.Context, local localCarries, options SubmitOptions) error {
	if options.Land {
		return nil
	}
	return s.refuseRecommittedFiles(ctx, local, func(paths []string) string { return s.formatLandCommand(options, paths) })
}

func (s *Session) formatLandCommand(options SubmitOptions, paths []string) string {
	options.Land, options.Paths = true, mapSlice(paths, s.workingCopy.GetRelativePath)
	return options.formatCommand()
}

func (s *Session) refuseRecommittedFiles(ctx context.Context, local localCarries, formatLandCommand func(paths []string) string) error {
	files, err := s.listRecommittedCarries(ctx, local)
	if len(files) == 0 {
		return err
	}
	paths := mapSlice(files, getCarriedPath)
	return refuse(CodeLocalEdits,
		"Nothing was pushed, because your commits include work from another branch that you have not edited: "+describePaths(paths)+".",
		"If you did not mean to land it, take it out of them, then try again:  git causal rescue "+
			explain.QuotePaths(mapSlice(paths, s.workingCopy.GetRelativePath)...),
		"Or publish that work too:  "+formatLandCommand(paths))
}

// checkStockPush refuses a "git push" of refspec that would put a carry on a trunk which a submit would withhold.
// Its author could then not retract it.
func checkStockPush(
	ctx context.Context, config gitcli.Config, remoteName, refspec string, credentials remote.Credentials, reporter Reporter,
) error {
	source, refName, _ := strings.Cut(refspec, ":")
	gitDirectory := os.Getenv("GIT_DIR")
	isBranch := strings.HasPrefix(refName, api.BranchRefPrefix) || strings.HasPrefix(refName, api.SubmitRefPrefix)
	if source == "" || !isBranch || os.Getenv(worktree.SkipVariable) != "" || config.Get(landKey) == "true" || !carry.HasRecords(gitDirectory) {
		return nil
	}
	s, err := openAs(ctx, "", credentials, reporter)
	if err != nil && !workcopy.HasPrivateBranch(gitDirectory) {
		return nil // An earlier carry must not block each push from outside a working tree.
	}
	if err != nil {
		return err
	}
	defer s.Close()
	commit, err := s.workingCopy.ResolveCommit(ctx, source)
	if err != nil || commit.IsZero() || s.workingCopy.Remote != remoteName {
		return err
	}
	branch := strings.TrimPrefix(strings.TrimPrefix(refName, api.BranchRefPrefix), api.SubmitRefPrefix)
	list, _, err := s.server.ListScopes(ctx)
	for _, scope := range list.Scopes {
		if scope.Trunk == branch {
			return s.refusePushedCarries(ctx, scope.Name, commit, source, refName)
		}
	}
	return err
}

// refusePushedCarries applies refuseWithheldCarries to a push of commit, which source names, to refName.
// It makes the session treat commit as HEAD, so the caller must only close the session afterwards.
func (s *Session) refusePushedCarries(ctx context.Context, scope string, commit oid.ID, source, refName string) error {
	workingCopy := s.workingCopy
	// A submit publishes HEAD to the branch of the same name, so it can replace no other push.
	if commit == workingCopy.Head && (refName == api.BranchRefPrefix+workingCopy.Branch || refName == api.SubmitRefPrefix+workingCopy.Branch) {
		return s.refuseWithheldCarries(ctx, scope, func(oid.ID) string { return "git causal submit" },
			func(paths []string) string { return s.formatLandCommand(SubmitOptions{}, paths) })
	}
	switchPrefix := ""
	if branch, isLocalBranch := strings.CutPrefix(source, api.BranchRefPrefix); isLocalBranch && branch != workingCopy.Branch {
		workingCopy.Branch, switchPrefix = branch, "git switch "+explain.QuotePaths(branch)+" && "
	}
	workingCopy.Head = commit
	if _, err := workingCopy.FindBaseRevision(ctx); err != nil {
		return err
	}
	formatPushCommand := func(pushed oid.ID, options ...string) string {
		if workingCopy.Config.Get(overwriteUnseenKey) == "true" {
			options = append(options, "-c", overwriteUnseenKey+"=true")
		}
		return shellescape.QuoteCommand(slices.Concat([]string{"git"}, options, []string{"push", workingCopy.Remote, pushed.String() + ":" + refName}))
	}
	err := s.refuseWithheldCarries(ctx, scope, func(ownCommit oid.ID) string { return formatPushCommand(ownCommit) },
		func([]string) string { return formatPushCommand(commit, "-c", landKey+"=true") })
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		refusal.Message = strings.ReplaceAll(refusal.Message, ":  git causal ", ":  "+switchPrefix+"git causal ")
	}
	return err
}

// refuseWithheldCarries advises formatPushCommand of ownCommit, which is HEAD without the carries that a submit would withhold,
// or formatLandCommand of their paths.
func (s *Session) refuseWithheldCarries(
	ctx context.Context, scope string, formatPushCommand func(ownCommit oid.ID) string, formatLandCommand func(paths []string) string,
) error {
	s.base = s.workingCopy.SharedBase
	local, err := s.readCarries(ctx, api.Branch{Name: s.workingCopy.Branch, Scope: scope}, s.workingCopy.Head)
	if err != nil {
		return err
	}
	submitted, err := s.planSubmission(ctx, local, SubmitOptions{})
	if isObstructed(err) {
		return submitted.refuseInseparableCarry()
	}
	if err != nil {
		return err
	}
	paths := mapSlice(local.ListFiles(submitted.isOmitted), getCarriedPath)
	if len(paths) == 0 {
		return s.refuseRecommittedFiles(ctx, local, formatLandCommand)
	}
	return refuse(CodeLocalEdits,
		"Nothing was pushed, because the push would publish work from another branch that you have not edited: "+describePaths(paths)+".",
		"Push your own commits without it:  "+formatPushCommand(submitted.commit),
		"Or publish that work too:  "+formatLandCommand(paths))
}

// removeUneditedCarries removes the unstaged changes of carried files that still have the carried content, unless selectors
// name them. Git also reports a new mode or LFS filter as a change, and committing that would publish the carry.
func (s *Session) removeUneditedCarries(ctx context.Context, changes []workcopy.Change, selectors []workcopy.Selector) ([]workcopy.Change, error) {
	history, err := carry.NewStore(s.workingCopy).ReadHistory(ctx, s.workingCopy.Head, s.workingCopy.SharedBase)
	if err != nil || len(history.Files) == 0 {
		return changes, err
	}
	var paths []string
	isNamed := s.matchNamedFiles(selectors)
	for _, change := range changes {
		key := filekey.FromPath(change.Path)
		if file := history.Files[key]; file.Path == change.Path && !history.IsEdited[key] && !change.IsStaged && !isNamed(change.Path) {
			paths = append(paths, change.Path)
		}
	}
	if len(paths) == 0 {
		return changes, nil
	}
	inventory, err := s.workingCopy.ReadInventory(ctx, paths, false)
	isUnedited := map[string]bool{}
	for _, file := range inventory.Files {
		isUnedited[file.Working.Path] = hasSameContent(file.Working, file.Committed)
	}
	return slices.DeleteFunc(changes, func(change workcopy.Change) bool { return isUnedited[change.Path] }), err
}
