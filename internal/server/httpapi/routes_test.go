package httpapi

import (
	"cmp"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/repo"
	"causal.example/causal/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

var (
	documentedRoutePattern = regexp.MustCompile("(?m)^\\| `([A-Z]+ [^`?]+)[^`]*` \\| `(\\w+)` \\|")
	accessNames            = map[access]string{
		accessDelegated: "none", accessUser: "user", accessRead: "read", accessWrite: "write", accessAdmin: "admin", accessClusterAdmin: "cluster",
	}
)

// readDocumentedRoutes returns the access that the reference promises for each pattern.
func readDocumentedRoutes(t *testing.T) map[string]string {
	reference, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	roots := strings.NewReplacer("{G}", gitRoot, "{L}", lfsRoot, "{R}", repositoryRoot)
	accessByPattern := map[string]string{}
	for _, row := range documentedRoutePattern.FindAllStringSubmatch(string(reference), -1) {
		accessByPattern[roots.Replace(row[1])] = row[2]
	}
	return accessByPattern
}

func TestTheReferenceListsEveryRouteWithItsAccess(t *testing.T) {
	documented := readDocumentedRoutes(t)
	for _, row := range (&Handler{config: Config{Repo: &repo.Services{}}}).listAPIRoutes() {
		// A pattern without a method only answers 404.
		if strings.Contains(row.pattern, " ") && documented[row.pattern] != accessNames[row.access] {
			t.Errorf("%s needs %q, and docs/api.md says %q", row.pattern, accessNames[row.access], documented[row.pattern])
		}
		delete(documented, row.pattern)
	}
	if len(documented) > 0 {
		t.Errorf("docs/api.md has routes that do not exist: %v", slices.Sorted(maps.Keys(documented)))
	}
}

// testCaller has the access levels from "user" up to level. "none" has a wrong token.
type testCaller struct {
	name, token, level string
	isReadOnly         bool
}

var accessOrder = []string{"none", "user", "read", "write", "admin", "cluster"}

// createCallers returns one caller per access level, and two with read-only tokens. Each of them is an admin of another repository.
func createCallers(t *testing.T, cluster *testcluster.Cluster, repository *testcluster.Repository) []testCaller {
	admin, otherAdmin := repository.NewClient("admin", "a"), cluster.NewRepository().NewClient("admin", "a")
	for user, role := range map[string]api.Role{"alice": api.RoleAdmin, "bob": api.RoleWrite, "carol": api.RoleRead} {
		require.NoError(t, admin.SetRole(t.Context(), user, role))
	}
	_, err := admin.CreateUser(t.Context(), api.CreateUserRequest{Name: "dave"})
	require.NoError(t, err)
	token, err := admin.CreateToken(t.Context(), "dave", api.CreateTokenRequest{})
	require.NoError(t, err)
	for _, user := range []string{"alice", "bob", "carol", "dave"} {
		require.NoError(t, otherAdmin.SetRole(t.Context(), user, api.RoleAdmin))
	}
	callers := []testCaller{{"", "", "none", false}, {"admin", token.Secret, "none", false}, {"dave", token.Secret, "user", false}}
	for user, level := range map[string]string{"carol": "read", "bob": "write", "alice": "admin", "admin": "cluster"} {
		callers = append(callers, testCaller{user, cluster.Tokens[user], level, false})
	}
	for _, user := range []string{"bob", "admin"} {
		token, err := repository.NewClient(user, "a").CreateToken(t.Context(), user, api.CreateTokenRequest{IsReadOnly: true})
		require.NoError(t, err)
		callers = append(callers, testCaller{user, token.Secret, "read", true})
	}
	return callers
}

func (c testCaller) fetchStatus(t *testing.T, method, url, body string) int {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	if c.name != "" {
		request.SetBasicAuth(c.name, c.token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// getDenialStatus returns the status with which a route denies the caller, or 0 if it must not.
func (c testCaller) getDenialStatus(required string) int {
	switch {
	case slices.Index(accessOrder, c.level) >= slices.Index(accessOrder, required):
		return 0
	case c.level == "none":
		return http.StatusUnauthorized
	case c.level == "user" && required != "cluster":
		return http.StatusNotFound
	default:
		return http.StatusForbidden
	}
}

func TestEveryRouteEnforcesItsRoleAndRepository(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	repository := cluster.NewRepository()
	callers := createCallers(t, cluster, repository)

	_, err := repository.NewClient("admin", "a").CreateUser(t.Context(), api.CreateUserRequest{Name: "erin"})
	require.NoError(t, err)

	type testRequest struct{ pattern, body, required string }
	requests := []testRequest{
		{"GET " + gitRoot + "/info/refs?service=git-receive-pack", "", "write"},
		{"POST " + lfsRoot + "/objects/batch", `{"operation": "upload"}`, "write"},
		{"GET " + apiRoot + "/users/erin", "", "cluster"},
		{"POST " + apiRoot + "/users/erin/tokens", "{}", "cluster"},
		{"DELETE " + apiRoot + "/users/erin/tokens/absent", "", "cluster"},
	}
	// These write without the write role, so their handlers refuse a read-only token.
	ownWrites := []testRequest{
		{"POST " + apiRoot + "/users/{user}/tokens", "{}", "user"},
		{"DELETE " + apiRoot + "/users/{user}/tokens/absent", "", "user"},
		{"POST " + repositoryRoot + "/locks/cancel", `{"scope": "default"}`, "read"},
	}
	requests = append(requests, ownWrites...)
	for pattern, required := range readDocumentedRoutes(t) {
		if strings.HasPrefix(pattern, "GET /debug/") {
			pattern += "?seconds=1"
		}
		// The malformed body keeps an admitted request from changing anything.
		requests = append(requests, testRequest{pattern, "{", required})
	}
	for _, request := range requests {
		for _, caller := range callers {
			values := strings.NewReplacer("{repository}", repository.Name, "{user}", cmp.Or(caller.name, "alice"), "{", "", "}", "")
			method, path, _ := strings.Cut(values.Replace(request.pattern), " ")
			status := caller.fetchStatus(t, method, cluster.Replicas[0].URL+path, request.body)
			expected := caller.getDenialStatus(request.required)
			if caller.isReadOnly && slices.Contains(ownWrites, request) {
				expected = http.StatusForbidden
			}
			if expected != 0 && status != expected {
				t.Errorf("%s %s with %s access: status %d, expected %d", method, path, caller.level, status, expected)
			}
			if expected == 0 && (status == http.StatusUnauthorized || status == http.StatusForbidden || status >= http.StatusInternalServerError) {
				t.Errorf("%s %s with %s access: status %d, expected it to be admitted", method, path, caller.level, status)
			}
		}
	}
}
