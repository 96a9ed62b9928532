package lfscache

import (
	"context"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
)

// With lfsfiles.PlaceholderKey, a pull whose download fails exits with 0, and a build then reads pointers.
// A full clone therefore has that setting only while its replica lacks a majority, where a retry cannot succeed.

// temporaryPlaceholderKey records that the remote helper has set lfsfiles.PlaceholderKey, so that it never removes the user's own value.
const temporaryPlaceholderKey = "causal.temporaryplaceholders"

// UpdatePlaceholderSetting sets lfsfiles.PlaceholderKey at a transfer without a majority, and removes it at the next one with a majority.
// The record is written first and removed last, so the next transfer completes an update that fails.
func UpdatePlaceholderSetting(ctx context.Context, git gitcli.Runner, config gitcli.Config, hasMajority bool, reporter notice.Reporter) {
	switch {
	case !hasMajority && config.Get(lfsfiles.PlaceholderKey) == "":
		if git.WriteConfig(ctx, temporaryPlaceholderKey, "true") == nil {
			_ = git.WriteConfig(ctx, lfsfiles.PlaceholderKey, "true")
		}
	case hasMajority && config.Get(temporaryPlaceholderKey) != "":
		if config.Get(lfsfiles.PlaceholderKey) != "true" || git.WriteConfig(ctx, lfsfiles.PlaceholderKey) == nil {
			_ = git.WriteConfig(ctx, temporaryPlaceholderKey)
		}
		// Git rewrites no unchanged file, so the placeholders of the partition remain. A bare repository has none.
		if repo, err := gitrepo.Open(ctx, ""); err == nil {
			_ = ReportPlaceholders(ctx, repo, reporter) // Status repeats the notice.
		}
	}
}

// ReportPlaceholders names the placeholders in repo, which "git status" shows as unchanged files.
func ReportPlaceholders(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter) error {
	placeholders, err := snapshot.ListPlaceholders(ctx, repo)
	if len(placeholders) > 0 {
		paths := slices.Sorted(slices.Values(sliceutil.MapSlice(placeholders, func(file lfsfiles.PointerFile) string { return file.Path })))
		notice.NotifyInfo(reporter, "These files are placeholders, because their content was not downloaded: "+refusal.SummarizePaths(paths),
			advice.NewRemedy("Get it", advice.Run("git causal download")))
	}
	return err
}
