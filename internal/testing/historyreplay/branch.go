package historyreplay

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
)

// replayBranch submits commits on a new branch, checks the moves that the server reports for it, and lands it.
func (r *replayer) replayBranch(ctx context.Context, branch, method string, commits []sourceCommit) error {
	err := r.author.runCommands(ctx, [][]string{
		{"fetch", "--prune"},
		{"switch", "--no-track", "--create", branch, "origin/main"},
	})
	if err != nil {
		return err
	}
	graph := evidenceGraph{}
	var lockedPaths []string
	for _, commit := range commits {
		r.location = fmt.Sprintf("%s (%s), commit %s", branch, method, commit.id)
		changes, err := r.source.readChanges(commit)
		if err != nil {
			return err
		}
		graph.addCommit(r.expected, changes)
		paths := r.listExistingAssets(changes)
		lockedPaths = append(lockedPaths, paths...)
		if err := r.submitChanges(ctx, commit.id, paths, changes); err != nil {
			return err
		}
	}
	if err := r.checkTree(ctx, r.author, branch); err != nil {
		return err
	}
	slices.Sort(lockedPaths)
	lockedPaths = slices.Compact(lockedPaths)
	if err := r.checkReportedMoves(ctx, lockedPaths, graph); err != nil {
		return err
	}
	return r.landBranch(ctx, branch, method, lockedPaths)
}

// listExistingAssets returns the files that a user knows to lock before making changes. A sidecar needs the lock of its asset.
func (r *replayer) listExistingAssets(changes tree) (assets []string) {
	for _, path := range changes.listPaths() {
		if asset := filekey.GetGroupPath(path); r.expected[path] != nil && r.source.isLockable(asset) {
			assets = append(assets, asset)
		} else if r.expected[path] != nil && r.source.isLockable(path) {
			assets = append(assets, path)
		}
	}
	slices.Sort(assets)
	return slices.Compact(assets)
}

func (r *replayer) submitChanges(ctx context.Context, message string, lockedPaths []string, changes tree) error {
	r.report.CommitCount++
	if len(lockedPaths) > 0 {
		arguments := append([]string{"causal", "lock", "--json", "--"}, lockedPaths...)
		if err := r.runChecked(ctx, r.author, RefusedLock, arguments...); err != nil {
			return err
		}
	}
	if err := r.author.writeChanges(changes); err != nil {
		return err
	}
	if err := r.author.stageDeletes(ctx); err != nil {
		return err
	}
	r.expected.applyChanges(changes)
	return r.runChecked(ctx, r.author, RefusedCommit, "causal", "submit", "--json", "--message", message)
}

// checkReportedMoves asks what a user on main is told about paths, which an unlanded branch has changed.
func (r *replayer) checkReportedMoves(ctx context.Context, paths []string, graph evidenceGraph) error {
	if len(paths) == 0 {
		return nil
	}
	reply, _, err := r.server.CheckFiles(ctx, api.CheckRequest{Branch: api.DefaultBranch, Paths: paths})
	if err != nil {
		return err
	}
	for index, status := range reply.Files {
		if status.Head == nil || len(status.Head.MovedTo) == 0 {
			continue
		}
		r.report.MoveCount++
		unconnected := slices.DeleteFunc(status.Head.MovedTo, func(destination string) bool {
			return graph.areConnected(paths[index], destination)
		})
		if len(unconnected) > 0 {
			r.addFinding(MoveWithoutEvidence, fmt.Sprintf("%q moved to %s", paths[index], formatPaths(unconnected)))
		}
	}
	return nil
}
