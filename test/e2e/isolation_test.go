package e2e_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/testcluster"
)

// newNeighbor returns a second repository of the same users, which shares no file with f.
func (f *httpFixture) newNeighbor() *httpFixture {
	neighbor := &httpFixture{Repository: f.cluster.NewRepository(), t: f.t, cluster: f.cluster}
	neighbor.seed = neighbor.Seed(map[string]string{"Other.umap": "other 0"})
	return neighbor
}

// The repositories of a replica share caches that are keyed by object id.
func TestAnObjectIDGivesNoAccessToAnotherRepository(t *testing.T) {
	fixture := newHTTPFixture(t)
	neighbor, source := fixture.newNeighbor(), fixture.Clone("alice", "b")
	fixture.sendRequest("alice", http.MethodPost, fixture.getLFSURL("b")+"/locks", formatLockBody(mapPath, "main")).expect(t, http.StatusCreated)

	clone := neighbor.Clone("alice", "b")
	for _, expression := range []string{"HEAD", "HEAD:", "HEAD:Maps", "HEAD:README.md"} {
		id, err := oid.Parse(source.GetRevision(expression))
		require.NoError(t, err)
		typeName := source.RunGit("cat-file", "-t", expression)
		for _, version := range []string{"0", "2"} {
			clone.RunExpectingFailure("has no object", "git", "-c", "protocol.version="+version, "fetch", "origin", id.String())
		}
		var empty, tagged, thin packBuilder
		tag := tagged.addObject("tag", fmt.Sprintf("object %s\ntype %s\ntag copy\n\n", id, typeName))
		var size uint64
		_, err = fmt.Sscan(source.RunGit("cat-file", "-s", expression), &size)
		require.NoError(t, err)
		thin.addEntry("ref-delta", id[:], string(binary.AppendUvarint(nil, size))+"\x01\x01x")
		require.Contains(t, neighbor.pushRawPack("refs/tags/copy", id, empty.encodePack()), "missing_object: ")
		require.Contains(t, neighbor.pushRawPack("refs/tags/copy", tag, tagged.encodePack()), "missing_object: ")
		require.Contains(t, neighbor.pushRawPack("refs/tags/copy", id, thin.encodePack()), "missing_object: ")
	}
	neighbor.sendRequest("alice", http.MethodPost, neighbor.getAPIURL("b")+"/files/check", `{"paths": ["a"], "base_revision": "`+fixture.seed+`"}`).
		expect(t, http.StatusUnprocessableEntity, "not a commit on the server")

	asset := client.HashObject([]byte("harbor 0"))
	neighbor.requireObjectAbsent(asset)
	for operation, expected := range map[string]string{"download": `"code":404`, "upload": `"actions"`} {
		body := fmt.Sprintf(`{"operation": %q, "objects": [{"oid": %q, "size": %d}]}`, operation, asset.OID, asset.Size)
		neighbor.sendRequest("alice", http.MethodPost, neighbor.getLFSURL("b")+"/objects/batch", body).expect(t, http.StatusOK, expected)
	}
	var pointing packBuilder
	tip := pointing.addCommit("Copy.umap", pointing.addObject("blob", string(lfspointer.Pointer{OID: asset.OID, Size: asset.Size}.Encode())))
	testcluster.RequireContainsAll(t, neighbor.pushRawPack("refs/tags/copy", tip, pointing.encodePack()), "missing_object: ", asset.OID)
}

func TestLockIDsAndRequestIDsStayWithinTheirRepositoryAndUser(t *testing.T) {
	fixture := newHTTPFixture(t)
	neighbor := fixture.newNeighbor()
	sendLock := func(target *httpFixture, user string) httpReply {
		return target.sendRequest(user, http.MethodPost, target.getLFSURL("b")+"/locks", formatLockBody(mapPath, "main"), api.RequestIDHeader, fixture.Name)
	}
	granted := sendLock(fixture, "alice").expect(t, http.StatusCreated)
	lockID := decodeJSON[struct{ Lock api.Lock }](t, granted.body).Lock.ID
	sendLock(fixture, "bob").expect(t, http.StatusConflict, `"code":"held"`)
	sendLock(neighbor, "alice").expect(t, http.StatusUnprocessableEntity, "different request")

	neighbor.sendRequest("admin", http.MethodPost, neighbor.getLFSURL("b")+"/locks/"+lockID+"/unlock", `{"force": true}`).expect(t, http.StatusNotFound)
	for _, url := range []string{
		neighbor.getLFSURL("b") + "/locks", neighbor.getLFSURL("b") + "/locks?id=" + lockID, neighbor.getAPIURL("b") + "/locks?id=" + lockID,
		neighbor.getAPIURL("b") + "/changes", neighbor.getAPIURL("b") + "/changes?cursor=1-0",
	} {
		if body := neighbor.sendRequest("alice", http.MethodGet, url, "").expect(t, http.StatusOK).body; strings.Contains(body, mapPath) {
			t.Errorf("%s shows another repository's lock: %s", url, body)
		}
	}
	fixture.sendRequest("alice", http.MethodGet, fixture.getLFSURL("b")+"/locks", "").expect(t, http.StatusOK, lockID)

	require.NoError(t, fixture.NewClient("admin", "b").SetRole(t.Context(), "alice", api.RoleNone))
	sendLock(fixture, "alice").expect(t, http.StatusNotFound)
}
