package checkout

import (
	"fmt"
	"os"
	"path/filepath"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/lfspointer"
)

// writePurgedFiles writes a placeholder for each of files whose object the server has purged, at which Git LFS would
// fail the whole checkout. With needsContent it returns the server's refusal instead.
func writePurgedFiles(repo *gitrepo.Repository, files []preparedFile, destination worktree.Worktree, needsContent bool) error {
	for index := range files {
		file := &files[index]
		if !file.isLFS || file.isWritten {
			continue
		}
		pointer, _ := lfspointer.Parse(file.pointerFile)
		value, _ := repo.PurgedLFS.Load(pointer)
		refusal, isPurged := value.(error)
		if !isPurged {
			continue
		}
		if needsContent {
			return fmt.Errorf("write %q: %w", file.Path, refusal)
		}
		path := filepath.Join(destination.Root, filepath.FromSlash(file.Path))
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			return err
		}
		if err := os.WriteFile(path, file.pointerFile, file.getCreationMode()); err != nil {
			return err
		}
		if file.isLFS, file.isWritten = false, true; repo.ReportPlaceholder != nil {
			repo.ReportPlaceholder(file.Path, refusal)
		}
	}
	return nil
}
