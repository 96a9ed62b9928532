package httpapi

import (
	"cmp"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// listMaintenanceRoutes returns the routes for verification, garbage collection and backup.
func (h *Handler) listMaintenanceRoutes() []route {
	idle := h.gates.idle
	return []route{
		{"POST " + apiRoot + "/verify", accessClusterAdmin, idle, serveJSON(h, maxSmallBodySize, h.verifyCluster)},
		{"POST " + apiRoot + "/gc", accessClusterAdmin, idle, serveJSON(h, maxSmallBodySize, h.collectGarbage)},
		{"GET " + apiRoot + "/backup/state", accessClusterAdmin, idle, h.writeBackupState},
		{"POST " + apiRoot + "/backup/completion", accessClusterAdmin, idle, serveJSON(h, maxSmallBodySize, h.recordBackup)},
		{"POST " + repositoryRoot + "/backup/pack", accessAdmin, h.gates.fetch, withJSONBody(h, maxBatchBodySize, h.writeBackupPack)},
	}
}

func (h *Handler) verifyCluster(call *exchange, request api.VerifyRequest) (api.VerifyReport, error) {
	return h.config.Maintenance.Verify(call.ctx, request)
}

func (h *Handler) collectGarbage(call *exchange, request api.GCRequest) (api.GCReport, error) {
	return h.config.Maintenance.CollectGarbage(call.ctx, request)
}

func (h *Handler) writeBackupState(call *exchange) error {
	if err := h.config.Maintenance.RecordAwaitedLFS(call.ctx); err != nil {
		return err
	}
	return h.config.Database.ReadCurrent(call.ctx, func(view *state.View) error {
		call.Header().Set(api.ClusterIDsHeader, h.config.Maintenance.FormatClusterIDs())
		call.setContentType("application/octet-stream")
		_, err := view.WriteTo(call)
		return err
	})
}

func (h *Handler) recordBackup(*exchange, struct{}) (struct{}, error) {
	h.config.Objects.RecordBackup()
	return struct{}{}, nil
}

// writeBackupPack leaves out the wants that no replica has, so that one lost tip does not block the others.
// A peer that cannot be asked is an error.
func (h *Handler) writeBackupPack(call *exchange, request api.PackRequest) error {
	wants, wantsErr := oid.ParseEach(request.Wants)
	haves, havesErr := oid.ParseEach(request.Haves)
	if err := cmp.Or(wantsErr, havesErr); err != nil {
		return api.Refusef(api.CodeInvalid, "The request's body is not the expected JSON: %s.", err.Error())
	}
	if request.VerifiesPacks {
		// Git copies a stored object without checking it, so only the receiver has noticed a corrupt one.
		if _, err := h.config.Objects.Git.ScrubGit(call.ctx, call.repository, gitstore.ScrubIDs); err != nil {
			h.config.Logger.Warn("cannot repair the packs for a backup", "repository", call.repository, "error", err)
		}
	}
	err := h.config.Objects.Git.EnsureObjects(call.ctx, call.repository, wants...)
	if err != nil && !errors.Is(err, gitstore.ErrMissingObject) {
		return err
	}
	repository, err := h.config.Objects.Git.GetRepository(call.repository)
	if err != nil {
		return err
	}
	call.setContentType("application/x-git-packed-objects")
	wants = slices.DeleteFunc(wants, func(want oid.ID) bool { return !repository.HasObject(want) })
	return repository.WritePack(call.ctx, wants, haves, call)
}
