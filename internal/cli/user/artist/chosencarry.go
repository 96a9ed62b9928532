package artist

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// findChosenVersions returns the files of history that were carried for another local branch, and that
// an unpushed commit up to tip has taken from their source instead, by a squash or a cherry-pick.
func (s *Session) findChosenVersions(ctx context.Context, tip oid.ID, history *carry.History) (map[filekey.Key]bool, error) {
	commits, err := s.workingCopy.ListUnpushed(ctx, tip, "--no-merges")
	isChosen := map[filekey.Key]bool{}
	for _, id := range commits {
		commit, err := s.workingCopy.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		differences, err := s.workingCopy.DiffWithParent(ctx, id)
		if err != nil {
			return nil, err
		}
		matchesSource := map[[2]string]bool{}
		for _, difference := range differences {
			file, isCarried := history.Files[filekey.FromPath(difference.New.Path)]
			isForOtherBranch := !slices.Contains([]string{"", s.workingCopy.Branch}, file.LocalBranch)
			if !isCarried || !isForOtherBranch || difference.New.ID != file.ID {
				continue
			}
			branches := [2]string{file.Branch, file.LocalBranch}
			if _, isCompared := matchesSource[branches]; !isCompared {
				if matchesSource[branches], err = s.matchesSourceBranch(ctx, differences, file); err != nil {
					return nil, err
				}
			}
			if matchesSource[branches] || s.isCopyOfSource(ctx, commit, file) {
				isChosen[file.GetKey()] = true
			}
		}
	}
	return isChosen, err
}

// matchesSourceBranch reports whether differences have a version that only file.Branch has, and none that only file.LocalBranch has.
// After "git merge --squash" and "git commit -m", nothing else shows which of the two was squashed.
func (s *Session) matchesSourceBranch(ctx context.Context, differences []workcopy.Difference, file carry.File) (hasSourceVersion bool, _ error) {
	if file.Branch == "" {
		return false, nil
	}
	sourceTip, sourceError := s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(file.Branch))
	localTip, localError := s.workingCopy.ResolveCommit(ctx, api.BranchRefPrefix+file.LocalBranch)
	if sourceTip.IsZero() || localTip.IsZero() {
		return false, cmp.Or(sourceError, localError)
	}
	for _, difference := range differences {
		versions, err := s.workingCopy.LookUpVersions(difference.New.Path, sourceTip, localTip)
		if err != nil {
			return false, err
		}
		isInSource, isInLocal := versions[0].ID == difference.New.ID, versions[1].ID == difference.New.ID
		if isInLocal && !isInSource {
			return false, nil
		}
		hasSourceVersion = hasSourceVersion || (isInSource && !isInLocal && !difference.New.IsAbsent())
	}
	return hasSourceVersion, nil
}

// isCopyOfSource reports whether commit is a squash of another branch than file.LocalBranch, or a cherry-pick of another user's file.Revision.
func (s *Session) isCopyOfSource(ctx context.Context, commit *object.Commit, file carry.File) bool {
	if source, isSquash := strings.CutPrefix(commit.Message, "Squash branch "); isSquash {
		subject, _, _ := strings.Cut(source, "\n")
		branch, _, hasTarget := strings.Cut(subject, " into ")
		return hasTarget && branch != file.LocalBranch
	}
	// The message of "git merge --squash" lists the squashed commits.
	if strings.Contains(commit.Message, "\ncommit "+file.Revision+"\n") {
		return true
	}
	revision, err := oid.Parse(file.Revision)
	if err != nil || commit.Author.Email == commit.Committer.Email {
		return false
	}
	if missing, err := s.workingCopy.ListMissingCommits(ctx, revision); err != nil || len(missing) > 0 {
		return false
	}
	original, err := s.workingCopy.ReadCommit(revision)
	return err == nil && original.Author.Email == commit.Author.Email && original.Author.Time.Equal(commit.Author.Time)
}
