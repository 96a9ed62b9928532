package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

// Each route that needs the write role is either refused by a rule, for every role, or exempt from all rules.
func TestEveryWriteRouteObeysTheRulesOrIsExempt(t *testing.T) {
	const freePath, editedPath = "Maps/Free.umap", "Maps/Edited.umap"
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	repository := cluster.NewRepository()
	base := repository.Seed(map[string]string{freePath: "0", editedPath: "0"})
	admin, clone := repository.NewClient("admin", "a"), repository.Clone("bob", "a")
	require.NoError(t, admin.SetRole(t.Context(), "alice", api.RoleAdmin))
	clone.RunGit("lfs", "lock", editedPath)
	clone.CommitFile(editedPath, "1")
	clone.RunGit("push", "-o", "unlock", "origin", "HEAD:refs/heads/edit")
	for _, rule := range []api.Rule{{Ref: "refs/*"}, {Ref: "refs/heads/*", Path: "Maps"}} {
		_, err := admin.AddRule(t.Context(), rule)
		require.NoError(t, err)
	}

	deletion := fmt.Sprintf("%s %040d refs/heads/edit\x00report-status", clone.GetRevision("HEAD"), 0)
	lock := fmt.Sprintf(`{"branch": "main", "base_revision": %q, "paths": [%q]}`, base, freePath)
	limitedBodies := map[string]string{
		"POST " + gitRoot + "/git-receive-pack":        fmt.Sprintf("%04x%s0000", len(deletion)+4, deletion),
		"POST " + lfsRoot + "/locks":                   fmt.Sprintf(`{"path": %q, "ref": {"name": "refs/heads/main"}}`, freePath),
		"POST " + repositoryRoot + "/locks":            lock,
		"POST " + repositoryRoot + "/locks/queue":      fmt.Sprintf(`{"branch": "main", "paths": [%q]}`, freePath),
		"POST " + repositoryRoot + "/retract":          fmt.Sprintf(`{"path": %q, "reason": "test"}`, editedPath),
		"POST " + repositoryRoot + "/unlanded/retract": `{"branch": "edit", "reason": "test"}`,
	}
	// None of these takes a lock or changes a ref that others see.
	exemptBodies := map[string]string{
		"PUT " + lfsRoot + "/objects/{oid}":                 "",
		"POST " + lfsRoot + "/objects/group":                "",
		"POST " + lfsRoot + "/locks/{id}/unlock":            "{}",
		"POST " + lfsRoot + "/locks/verify":                 "{}",
		"POST " + repositoryRoot + "/locks/release":         `{"lock_ids": ["absent"]}`,
		"POST " + repositoryRoot + "/branches":              fmt.Sprintf(`{"name": "new", "base_revision": %q}`, base),
		"POST " + repositoryRoot + "/branches/drop-private": `{"working_copy": "absent"}`,
		"POST " + repositoryRoot + "/statuses/{revision}":   `{"context": "build", "state": "success"}`,
	}
	const emptyObjectID = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	values := strings.NewReplacer("{repository}", repository.Name, "{revision}", base, "{oid}", emptyObjectID, "{id}", "absent")
	for pattern, required := range readDocumentedRoutes(t) {
		if required != "write" {
			continue
		}
		limitedBody, isLimited := limitedBodies[pattern]
		exemptBody, isExempt := exemptBodies[pattern]
		require.True(t, isLimited || isExempt, "decide whether rules limit %s", pattern)
		method, path, _ := strings.Cut(values.Replace(pattern), " ")
		for _, user := range []string{"bob", "alice", "admin"} {
			status, reply := repotest.SendAs(t, cluster, user, method, cluster.Replicas[0].URL+path, limitedBody+exemptBody, func() {})
			require.Equal(t, isLimited, strings.Contains(reply, "allows nobody"), "%s as %s: %s", pattern, user, reply)
			if isExempt && !strings.HasSuffix(pattern, "/unlock") {
				require.Less(t, status, http.StatusMultipleChoices, "%s as %s: %s", pattern, user, reply)
			}
		}
	}
}
