package user

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/artist"
	"causal.example/causal/internal/cli/user/lfscache"
)

func (a *application) newDownloadCommand() *cobra.Command {
	download := func(ctx context.Context, session *artist.Session, directories []string) (lfscache.DownloadResult, error) {
		return session.Download(ctx, directories)
	}
	return &cobra.Command{
		Use:   "download [DIRECTORY...]",
		Short: "Check out more directories, replace placeholders, and get files for offline work",
		RunE:  withResult(a, renderDownload, download),
	}
}

func renderDownload(w *textWriter, result lfscache.DownloadResult) {
	w.printf("Versions downloaded: %d. Placeholders replaced: %d.", result.ObjectCount, len(result.ReplacedPaths))
}

func (a *application) newPruneCommand() *cobra.Command {
	prune := func(ctx context.Context, session *artist.Session, _ []string) (lfscache.PruneResult, error) {
		return session.Prune(ctx)
	}
	return &cobra.Command{
		Use:   "prune",
		Short: "Free disk space, and keep every edit that is not pushed",
		Args:  cobra.NoArgs,
		RunE:  withResult(a, renderPrune, prune),
	}
}

func renderPrune(w *textWriter, result lfscache.PruneResult) {
	w.printf("Freed %s. Kept %s for unpushed edits and for switching branches.",
		humanize.IBytes(uint64(result.ByteCount)), humanize.IBytes(uint64(result.KeptByteCount)))
}
