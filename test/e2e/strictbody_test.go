package e2e_test

import (
	"net/http"
	"testing"
)

func TestAMisspelledFieldOfARuleOrATokenIsRefused(t *testing.T) {
	fixture := newHTTPFixture(t)
	root := fixture.cluster.GetReplica("a").URL + "/api/v1"
	fixture.sendRequest("admin", http.MethodPost, root+"/repos/"+fixture.Name+"/rules", `{"ref": "refs/heads/main", "required_status": ["build"]}`).
		expect(t, http.StatusUnprocessableEntity, "required_status")
	fixture.sendRequest("bob", http.MethodPost, root+"/users/bob/tokens", `{"read_only": true}`).expect(t, http.StatusUnprocessableEntity, "read_only")
}

func TestThePageOfReplicasNeedsARole(t *testing.T) {
	fixture := newHTTPFixture(t)
	fixture.sendRequest("bob", http.MethodGet, fixture.cluster.GetReplica("a").URL+"/ui/.git/replicas", "").expect(t, http.StatusNotFound)
}
