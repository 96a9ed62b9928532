package artist

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/gitcli"
)

// With workcopy.PlaceholderKey, a pull whose download fails exits with 0, and a build then reads pointers.
// A full clone therefore has that setting only while its replica lacks a majority, where a retry cannot succeed.

// temporaryPlaceholderKey records that the remote helper has set workcopy.PlaceholderKey, so that it never removes the user's own value.
const temporaryPlaceholderKey = "causal.temporaryplaceholders"

// updatePlaceholderSetting sets workcopy.PlaceholderKey at a transfer without a majority, and removes it at the next one with a majority.
// The record is written first and removed last, so the next transfer completes an update that fails.
func updatePlaceholderSetting(ctx context.Context, git gitcli.Runner, config gitcli.Config, hasMajority bool, reporter Reporter) {
	switch {
	case !hasMajority && config.Get(workcopy.PlaceholderKey) == "":
		if git.WriteConfig(ctx, temporaryPlaceholderKey, "true") == nil {
			_ = git.WriteConfig(ctx, workcopy.PlaceholderKey, "true")
		}
	case hasMajority && config.Get(temporaryPlaceholderKey) != "":
		if config.Get(workcopy.PlaceholderKey) != "true" || git.WriteConfig(ctx, workcopy.PlaceholderKey) == nil {
			_ = git.WriteConfig(ctx, temporaryPlaceholderKey)
		}
		// Git rewrites no unchanged file, so the placeholders of the partition remain. A bare repository has none.
		if workingCopy, err := workcopy.Open(ctx, ""); err == nil {
			defer workingCopy.Close()
			_ = reportPlaceholders(ctx, workingCopy, reporter) // Status repeats the notice.
		}
	}
}

// reportPlaceholders names the placeholders in workingCopy, which "git status" shows as unchanged files.
func reportPlaceholders(ctx context.Context, workingCopy *workcopy.Copy, reporter Reporter) error {
	placeholders, err := workingCopy.ListPlaceholders(ctx)
	if len(placeholders) > 0 {
		paths := slices.Sorted(slices.Values(mapSlice(placeholders, func(file workcopy.PointerFile) string { return file.Path })))
		reporter.Notify(Notice{Kind: NoticeInfo, Message: fmt.Sprintf(
			"These files are placeholders, because their content was not downloaded: %s\nGet it:  git causal download", summarizePaths(paths))})
	}
	return err
}
