package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/storage/gitstore"
)

// serveHistory implements api.HistoryService.
func (h *Handler) serveHistory(call *exchange) error {
	advertisement, err := h.config.Repo.Advertiser.AdvertiseRefs(call.ctx, call.getRepoRequest(), gitproto.UploadPack, nil)
	if err != nil {
		return err
	}
	// A stale tip may be provisional.
	if advertisement.Head.ID.IsZero() || advertisement.IsStale {
		return api.Refusef(api.CodeNotFound, "This replica has no current tip of branch %s.", api.DefaultBranch)
	}
	repository, err := h.config.Objects.Git.GetRepository(call.repository)
	if err != nil {
		return err
	}
	if !repository.HasSpaceForClone() {
		return api.Refusef(api.CodeUnavailable, "This replica has no disk space for a pack of the history.")
	}
	call.setContentType("application/x-" + api.HistoryService + "-result")
	stopKeepalives := startKeepalives(call, gitproto.KeepalivePacket)
	defer stopKeepalives()
	return h.gates.cloneTransfer.run(call.ctx, func() error {
		var history gitstore.HistoryPack
		openHistory := func() (err error) {
			history, err = repository.OpenHistoryPack(call.ctx, advertisement.Head.ID)
			return err
		}
		err := h.gates.clone.run(call.ctx, func() error { return budget.Compute(call.ctx, openHistory) })
		if stopKeepalives(); err != nil {
			return err
		}
		header := fmt.Sprintln(history.Tip, history.Data.Size(), history.Index.Size())
		output := bufio.NewWriterSize(call, writeChunkSize)
		content := io.MultiReader(strings.NewReader(header), history.Data, history.Index)
		if _, err := io.Copy(gitproto.NewPackWriter(output), content); err != nil {
			return err
		}
		_, _ = output.WriteString(gitproto.FlushPacket) // Flush returns the error.
		return output.Flush()
	})
}
