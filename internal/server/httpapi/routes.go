package httpapi

import (
	"slices"
	"time"

	"causal.example/causal/api"
)

// Path prefixes of the routes.
const (
	gitSuffix      = ".git"
	gitRoot        = "/{repository}" + gitSuffix
	lfsRoot        = gitRoot + "/info/lfs"
	apiRoot        = "/api/v1"
	repositoryRoot = apiRoot + "/repos/{repository}"

	// statusPattern is served while a replica catches up.
	statusPattern = "GET " + apiRoot + "/status"
)

// handlerFunc serves an authorized request. If it returns an error before
// writing anything, the error becomes the reply.
type handlerFunc func(*exchange) error

// route is one row of the routing table.
type route struct {
	pattern string
	access  access
	gate    *gate
	handle  handlerFunc
}

// listAPIRoutes returns the routing table, except for the web pages.
func (h *Handler) listAPIRoutes() []route {
	return slices.Concat(h.listRepositoryRoutes(), h.listAdminRoutes(), h.listSignInRoutes(), h.listRuleRoutes(), h.listWebhookRoutes(), h.listMaintenanceRoutes())
}

// listRepositoryRoutes returns the routes that clones use.
func (h *Handler) listRepositoryRoutes() []route {
	gates, service := h.gates, h.config.Repo
	return []route{
		{statusPattern, accessUser, gates.small, serveQuery(h.getStatus)},

		// The advertisement for a push, and an upload batch, also require accessWrite.
		{"GET " + gitRoot + "/info/refs", accessRead, gates.fetch, h.advertiseRefs},
		{"POST " + gitRoot + "/git-upload-pack", accessRead, gates.fetch, h.uploadPack},
		{"POST " + gitRoot + "/" + api.HistoryService, accessRead, gates.fetch, h.serveHistory},
		{"POST " + gitRoot + "/git-receive-pack", accessWrite, gates.push, h.receivePack},

		{"POST " + lfsRoot + "/objects/batch", accessRead, gates.batch, serveJSON(h, maxBatchBodySize, h.planTransfers)},
		{"GET " + lfsRoot + "/objects/{oid}", accessRead, gates.download, h.downloadObject},
		{"PUT " + lfsRoot + "/objects/{oid}", accessWrite, gates.upload, h.uploadObject},
		{"POST " + lfsRoot + "/objects/group", accessWrite, gates.upload, h.uploadGroup},

		{"POST " + lfsRoot + "/locks", accessWrite, gates.grant, withJSONBody(h, maxSmallBodySize, h.createLFSLock)},
		{"POST " + lfsRoot + "/locks/{id}/unlock", accessWrite, gates.small, serveJSON(h, maxSmallBodySize, h.releaseLFSLock)},
		{"GET " + lfsRoot + "/locks", accessRead, gates.list, h.listLFSLocks},
		{"POST " + lfsRoot + "/locks/verify", accessWrite, gates.list, withJSONBody(h, maxSmallBodySize, h.verifyLFSLocks)},

		{"POST " + repositoryRoot + "/locks", accessWrite, gates.grant, serveJSON(h, maxBatchBodySize, h.lockFiles)},
		{"POST " + repositoryRoot + "/locks/release", accessWrite, gates.small, serveUpdate(h, maxBatchBodySize, service.Locks.Release)},
		{"POST " + repositoryRoot + "/locks/cancel", accessRead, gates.small, serveUpdate(h, maxBatchBodySize, service.Locks.CancelLockRequests)},
		{"POST " + repositoryRoot + "/locks/queue", accessWrite, gates.idle, serveUpdate(h, maxBatchBodySize, service.Locks.WaitInQueue)},
		{"GET " + repositoryRoot + "/locks", accessRead, gates.list, h.listLocks},
		{"GET " + repositoryRoot + "/locks/history", accessRead, gates.batch, serveQuery(h.listGoneLocks)},
		{"GET " + repositoryRoot + "/changes", accessRead, gates.changes, h.listChanges},
		{"GET " + repositoryRoot + "/watch", accessRead, gates.idle, h.watchChanges},

		{"POST " + repositoryRoot + "/objects/durable", accessRead, gates.batch, serveJSON(h, maxBatchBodySize, h.selectDurableObjects)},
		{"POST " + repositoryRoot + "/purge", accessAdmin, gates.batch, serveUpdate(h, maxBatchBodySize, service.Purges.Purge)},
		{"POST " + repositoryRoot + "/files/check", accessRead, gates.batch, serveJSON(h, maxBatchBodySize, h.checkFiles)},
		{"POST " + repositoryRoot + "/files/carry", accessRead, gates.batch, serveJSON(h, maxBatchBodySize, h.planCarry)},
		{"POST " + repositoryRoot + "/files/positions", accessRead, gates.batch, serveJSON(h, 2*maxBatchBodySize, h.findPositions)},
		{"POST " + repositoryRoot + "/files/merge", accessRead, gates.batch, serveJSON(h, 2*maxBatchBodySize, h.planMerge)},
		{"GET " + repositoryRoot + "/chain", accessRead, gates.batch, serveQuery(h.getChain)},
		{"POST " + repositoryRoot + "/retract", accessWrite, gates.batch, serveUpdate(h, maxSmallBodySize, service.Retracts.Retract)},
		{"POST " + repositoryRoot + "/unlanded/retract", accessWrite, gates.batch, serveUpdate(h, maxBatchBodySize, service.Retracts.RetractUnlanded)},

		{"GET " + repositoryRoot + "/branch", accessRead, gates.small, serveQuery(h.getBranch)},
		{"GET " + repositoryRoot + "/branch/parent", accessRead, gates.small, serveQuery(h.findParentBranch)},
		{"POST " + repositoryRoot + "/branches", accessWrite, gates.batch, serveUpdate(h, maxSmallBodySize, service.Locks.RegisterBranch)},
		{"POST " + repositoryRoot + "/branches/drop-private", accessWrite, gates.small, serveUpdate(h, maxSmallBodySize, service.Pushes.DropPrivateBranch)},
		{"GET " + repositoryRoot + "/scopes", accessRead, gates.batch, serveQuery(h.listScopes)},
		{"PUT " + repositoryRoot + "/scopes/patterns", accessAdmin, gates.batch, serveUpdate(h, maxSmallBodySize, service.Scopes.SetPatterns)},
		{"POST " + repositoryRoot + "/scopes/archive", accessAdmin, gates.batch, serveUpdate(h, maxSmallBodySize, service.Scopes.ArchiveScope)},
		{"POST " + repositoryRoot + "/revisions/missing", accessRead, gates.batch, serveJSON(h, maxBatchBodySize, h.listMissingRevisions)},
		{"GET " + repositoryRoot + "/epochs", accessRead, gates.batch, serveQuery(h.listEpochs)},
		{"POST " + repositoryRoot + "/revisions/ancestry", accessRead, gates.batch, serveJSON(h, maxBatchBodySize, h.confirmAncestry)},
		{"GET " + repositoryRoot + "/diverged", accessRead, gates.batch, serveQuery(h.listDiverged)},
		{"GET " + repositoryRoot + "/audit", accessRead, gates.batch, serveQuery(h.listAudit)},

		{lfsRoot + "/", accessUser, gates.small, refuseUnknownRoute},
		{gitRoot + "/", accessUser, gates.small, refuseUnknownRoute},
		{apiRoot + "/", accessUser, gates.small, refuseUnknownRoute},
	}
}

func (h *Handler) getStatus(*exchange) (api.Status, bool, error) {
	status := h.config.Node.GetStatus()
	return api.Status{
		Name: status.Name, Leader: status.Leader, HasQuorum: status.HasQuorum && status.IsCaughtUp, AppliedIndex: status.AppliedIndex,
		WaitReason: status.WaitReason, DegradedReason: status.Degradation.Description, UnixMicroseconds: time.Now().UnixMicro(),
	}, false, nil
}

func refuseUnknownRoute(call *exchange) error {
	return api.Refusef(api.CodeNotFound, "%s %.20s %.200q.", api.UnknownRoutePrefix, call.request.Method, call.request.URL.Path)
}
