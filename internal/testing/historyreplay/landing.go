package historyreplay

import (
	"context"
	"fmt"
	"maps"
	"slices"
)

// landingMethods maps a method's name to the git commands that land a pushed branch from a clone on main.
// assets are the files that the branch locked.
var landingMethods = map[string]func(branch string, assets []string) [][]string{
	"merge": func(branch string, _ []string) [][]string {
		return [][]string{{"merge", "--no-ff", "origin/" + branch}, {"push", "origin", "main"}}
	},
	"squash": func(branch string, _ []string) [][]string {
		return [][]string{
			{"merge", "--squash", "origin/" + branch},
			{"commit", "--allow-empty", "--message", "Squash " + branch},
			{"push", "-o", "land", "origin", "main"},
		}
	},
	"rebase": func(branch string, _ []string) [][]string {
		return [][]string{
			{"rebase", "main", "origin/" + branch},
			{"switch", "--force-create", "main"},
			{"push", "-o", "land", "origin", "main"},
		}
	},
	"causal-merge": func(branch string, _ []string) [][]string {
		return [][]string{{"causal", "merge", branch}, {"causal", "submit"}}
	},
	"causal-squash": func(branch string, _ []string) [][]string {
		return [][]string{{"causal", "merge", "--squash", branch}, {"causal", "submit"}}
	},
	// One of the assets lands ahead of its branch, with whatever the carry takes along.
	"take": func(branch string, assets []string) [][]string {
		var commands [][]string
		if len(assets) > 0 {
			commands = [][]string{{"causal", "lock", "--take", "--with-related", "--", assets[len(assets)/2]}, {"causal", "submit", "--land"}}
		}
		return append(commands, []string{"causal", "merge", branch}, []string{"causal", "submit"})
	},
}

// ListLandingMethods returns the valid values of Options.LandingMethods.
func ListLandingMethods() []string {
	return slices.Sorted(maps.Keys(landingMethods))
}

// landBranch has the integrator add an unrelated asset to main, so that no landing is a fast-forward, and land branch.
func (r *replayer) landBranch(ctx context.Context, branch, method string, assets []string) error {
	unrelated := tree{}
	if err := r.source.addFile(unrelated, "Replay/"+branch+unrelatedExtension, []byte(branch)); err != nil {
		return err
	}
	if err := r.integrator.writeChanges(unrelated); err != nil {
		return err
	}
	err := r.integrator.runCommands(ctx, [][]string{{"causal", "submit", "--message", "Add an asset"}, {"fetch"}})
	if err != nil {
		return err
	}
	r.expected.applyChanges(unrelated)

	r.report.LandingCount++
	for _, arguments := range landingMethods[method](branch, assets) {
		if err := r.runChecked(ctx, r.integrator, RefusedLanding, arguments...); err != nil {
			return err
		}
	}
	if err := r.integrator.git.Run(ctx, "push", "origin", "--delete", branch); err != nil {
		return fmt.Errorf("delete the landed branch: %w", err)
	}
	return r.checkTree(ctx, r.integrator, "main")
}
