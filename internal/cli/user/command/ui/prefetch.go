package ui

import (
	"context"

	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// prefetchAwaitedFiles downloads the heads of the files that the user is queued for, whenever their records change.
func (m *monitor) prefetchAwaitedFiles() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-m.prefetchRequests:
		}
		m.mutex.Lock()
		paths := m.state.listAwaitedPaths()
		m.mutex.Unlock()
		if m.subscribeToPaths(paths); len(paths) > 0 {
			_ = prefetchHeads(m.ctx, m.clone.Load(), paths) // The lock command downloads what is missing, and reports a failure.
		}
	}
}

// prefetchHeads skips a file that nobody else holds, because the lock command is about to download it.
func prefetchHeads(ctx context.Context, clone *workspace.Workspace, paths []string) error {
	files := changeset.LocalFiles{}
	for _, path := range paths {
		files.Add(path)
	}
	reports, _, err := checkOnline(ctx, clone, files)
	if err != nil {
		return err
	}
	var heads []trees.File
	for _, report := range reports {
		if link := report.MissingLink; link != nil && report.State == filestate.StateHeld {
			if blob, err := oid.Parse(link.Content); err == nil {
				heads = append(heads, trees.File{Path: report.Path, Mode: object.ModeFile, ID: blob})
			}
		}
	}
	if err := lfsfiles.FetchFiles(ctx, clone.Repo, heads); err != nil {
		return err
	}
	pointerFiles, err := lfsfiles.SelectPointerFiles(ctx, clone.Repo, heads)
	if err != nil {
		return err
	}
	return lfsfiles.DownloadFiles(ctx, clone.Repo, pointerFiles)
}
