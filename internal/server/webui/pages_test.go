package webui

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

const mapPath = "Content/Maps/Harbor.umap"

// studio is a repository with a history of edits and locks.
type studio struct {
	*testcluster.Repository
	t       *testing.T
	cluster *testcluster.Cluster
	clones  map[string]*testcluster.Shell
}

func newStudio(t *testing.T, cluster *testcluster.Cluster, repository *testcluster.Repository) *studio {
	repository.Seed(map[string]string{mapPath: "harbor", "README.md": "game\n"})
	return &studio{Repository: repository, t: t, cluster: cluster, clones: map[string]*testcluster.Shell{}}
}

func (s *studio) getPageURL(replicaName, pageName string) string {
	return s.cluster.GetReplica(replicaName).URL + Root + s.Name + "/" + pageName
}

func (s *studio) lockPaths(user, branch string, paths ...string) []api.Lock {
	server := s.NewClient(user, "a")
	pushed, _, err := server.GetBranch(s.t.Context(), branch)
	require.NoError(s.t, err)
	locks, err := server.Lock(s.t.Context(), api.LockRequest{Branch: branch, BaseRevision: pushed.Tip, Paths: paths})
	require.NoError(s.t, err)
	return locks
}

// resetBranch pushes branch at the tip of source, and returns user's clone of it.
func (s *studio) resetBranch(user, branch, source string) *testcluster.Shell {
	if s.clones[user] == nil {
		s.clones[user] = s.Clone(user, "a")
	}
	clone := s.clones[user]
	clone.RunGit("fetch")
	clone.RunGit("switch", "--force-create", branch, "origin/"+source)
	clone.RunGit("push", "--set-upstream", "origin", branch)
	return clone
}

// pushEdit edits mapPath on branch, which first catches up with source.
func (s *studio) pushEdit(user, branch, source string) {
	clone := s.resetBranch(user, branch, source)
	s.lockPaths(user, branch, mapPath)
	clone.CommitFile(mapPath, "harbor after "+clone.GetRevision("HEAD"))
	clone.RunGit("push", "-o", "unlock")
}

func (s *studio) signIn(user, pageURL string) *browser {
	b := startBrowser(s.t)
	b.navigate(http.StatusUnauthorized, chromedp.Navigate(pageURL))
	b.navigate(http.StatusOK, typeInto("user", user), typeInto("token", s.cluster.Tokens[user]), click("#sign-in"))
	return b
}

func TestALeadFindsAndReleasesALock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	const markupPath = `Content/<img src=x onerror="alert(1)">&.uasset`
	s.AddDeletedFile(markupPath)
	var props []string
	for index := range 120 {
		props = append(props, fmt.Sprintf("Content/Props/Dock/SM_Crate_%03d.uasset", index))
	}
	s.resetBranch("bob", "art/lighting", "main")
	s.lockPaths("alice", "main", props...)
	s.lockPaths("bob", "art/lighting", mapPath, "Content/Maps/Lighthouse.umap", "Content/Materials/M_Water.uasset")
	s.lockPaths("carol", "main", markupPath, "Content/Characters/SK_Captain.uasset")
	for _, replicaName := range []string{"a", "b", "c"} {
		_, err := s.NewClient("carol", replicaName).LockLFS(t.Context(), client.LFSLockRequest{Path: mapPath, Ref: "refs/heads/main"})
		if api.GetCode(err) != api.CodeHeld {
			t.Fatalf("LockLFS() = %v, expected held", err)
		}
	}

	b := s.signIn("admin", s.getPageURL("b", "locks"))
	b.checkLayout("locks")
	b.requireText("#lock-count", "125")
	b.requireText("aside a", "alice 120 | bob 3 | carol 2")
	b.requireText("tbody tr:first-child .file, img", markupPath)
	b.navigate(http.StatusOK, click("[rel=next]"))
	b.requireText("footer span", "101–125 of 125")
	for query, expected := range map[string]string{"user=Carol": "2", "branch=art/lighting": "3", "scope=other": "0", "age=1h": "0", `q=dock%5C+_11`: "10"} {
		b.navigate(http.StatusOK, chromedp.Navigate(s.getPageURL("b", "locks?"+query)))
		b.requireText("#lock-count", expected)
	}

	b.navigate(http.StatusOK, click("nav [href=contended]"))
	b.checkLayout("contended")
	b.requireText(".file, .refusals", mapPath+" | 3")

	b.navigate(http.StatusOK, click("nav [href=locks]"))
	b.navigate(http.StatusOK, typeInto("q", "HARBOR"), click("#filter"))
	b.navigate(http.StatusOK, click(".action"))
	b.checkLayout("release")
	b.navigate(http.StatusOK, typeInto("reason", "<b>On leave</b>"), click("#confirm"))
	b.requireText("[role=status], #lock-count", "The lock was released. | 0") // The filter is kept.
	b.navigate(http.StatusOK, click("nav [href=locks]"))
	b.requireText("#lock-count", "124")
	b.navigate(http.StatusOK, click("nav [href=audit]"))
	b.checkLayout("audit")
	b.requireTextContains("tbody tr:first-child", "admin force release bob", mapPath, "<b>On leave</b>")

	b.navigate(http.StatusUnauthorized, click("#sign-out"))
	b.checkLayout("signin")
	b.navigate(http.StatusUnauthorized, typeInto("user", "admin"), typeInto("token", "wrong"), click("#sign-in"))
	b.requireTextContains("[role=alert]", "wrong")
	require.Equal(t, "admin", b.evaluateScript(`document.querySelector("[name=user]").value`))
}

func TestPagesStayBelowTheForwardedPrefix(t *testing.T) {
	t.Parallel()
	const prefix = "/vcs"
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	target, err := url.Parse(cluster.GetReplica("a").URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.StripPrefix(prefix, &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Host = request.In.Host
		request.Out.Header.Set("X-Forwarded-Prefix", prefix)
	}}))
	t.Cleanup(proxy.Close)
	b := startBrowser(t)

	b.navigate(http.StatusUnauthorized, chromedp.Navigate(proxy.URL+prefix+"/"))
	b.navigate(http.StatusOK, typeInto("user", "bob"), typeInto("token", cluster.Tokens["bob"]), click("#sign-in"))
	b.navigate(http.StatusOK, click(`.tile[href$="/`+s.Name+`/locks"]`))
	b.navigate(http.StatusOK, click(".brand"))
	b.navigate(http.StatusOK, chromedp.Navigate(proxy.URL+prefix+Root+s.Name+"/"))
	b.navigate(http.StatusOK, chromedp.Navigate(proxy.URL+prefix+Root+s.Name))
	b.navigate(http.StatusOK, chromedp.Navigate(proxy.URL+prefix+"/ui"))
	b.navigate(http.StatusOK, chromedp.Navigate(proxy.URL+prefix+Root+"sign-in"))
	b.navigate(http.StatusNotFound, chromedp.Navigate(proxy.URL+prefix+Root+"no/such/page"))
	b.navigate(http.StatusOK, click(".button"))
	b.navigate(http.StatusUnauthorized, click("#sign-out"))
}

func TestALeadFollowsAChainAndRetractsItsHead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.GetRepository(devcluster.RepositoryName))
	s.pushEdit("alice", "main", "main")
	s.pushEdit("bob", "art/lighting", "main")
	s.pushEdit("carol", "design/quests", "art/lighting")
	s.resetBranch("alice", "main", "design/quests")

	b := s.signIn("admin", s.getPageURL("c", "unlanded"))
	b.requireText(".empty", "Every head is on its trunk.")
	s.pushEdit("alice", "art/props", "main")
	s.pushEdit("carol", "design/quests", "art/props")
	b.navigate(http.StatusOK, chromedp.Reload())
	b.checkLayout("unlanded")
	b.requireTextContains("tbody", mapPath, "carol", "design/quests main")

	b.navigate(http.StatusOK, click(".action"))
	b.checkLayout("retract")
	b.requireTextContains("li", "by carol on design/quests")
	b.navigate(http.StatusOK, typeInto("reason", "Cut from the milestone"), click("#confirm"))
	b.requireText("[role=status], .node.void .index, .node.head .index", "The edits were retracted. | 4 | 5")

	s.pushEdit("bob", "art/lighting", "art/props")
	s.pushEdit("bob", "art/lighting", "art/lighting")
	s.lockPaths("bob", "art/lighting", mapPath)
	b.navigate(http.StatusOK, click("nav [href=locks]"))
	b.navigate(http.StatusOK, click(".file"))
	b.checkLayout("chain")
	b.requireText(".lane .name", "main | art/lighting | design/quests | art/props")
	b.requireText(".lane .standing", "3 edits behind | has the head | has older or retracted content | 2 edits behind")
	b.requireText("tbody .badge", "head | unlanded | unlanded | retracted | unlanded | on trunk | on trunk | on trunk | on trunk")

	s.resetBranch("alice", "main", "art/lighting")
	b.navigate(http.StatusOK, click("nav [href=unlanded]"))
	b.requireText(".empty", "Every head is on its trunk.")
}

func TestPagesShowAPartitionAndTheDivergedPushAfterIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
	s := newStudio(t, cluster, cluster.NewRepository())
	alice, bob := s.Clone("alice", "a"), s.Clone("bob", "c")
	b := s.signIn("carol", s.getPageURL("c", "replicas"))
	b.checkLayout("replicas")
	b.requireText(".badge.success", "healthy | healthy | healthy")

	cluster.Partition("c")
	cluster.WaitForQuorumLoss("c")
	cluster.WaitForReplicas("a")
	testcluster.WaitUntil(t, "both peers are shown as unreachable", func() bool {
		b.navigate(http.StatusOK, chromedp.Reload())
		return b.getText(".badge.danger") == "unreachable | unreachable"
	})
	b.requireTextContains("[role=alert]", "cannot reach a majority")
	for index, clone := range []*testcluster.Shell{alice, bob} {
		clone.CommitFile("README.md", fmt.Sprintln("conflicting line", index))
		clone.RunGit("push")
	}

	cluster.Heal()
	testcluster.WaitUntil(t, "the diverged ref is listed", func() bool {
		b.navigate(http.StatusOK, chromedp.Navigate(s.getPageURL("c", "diverged")))
		return b.getText("tbody") != ""
	})
	b.checkLayout("diverged")
	b.requireTextContains("tbody", "refs/diverged/c/", "bob main")
	b.requireTextContains(".lead", "git push --atomic origin BRANCH :REF")
}

// fetchPage sends a request with Basic credentials, unless user is empty. It posts form unless that is nil.
func (s *studio) fetchPage(user, pageURL string, form url.Values, header http.Header) (*http.Response, string) {
	method := http.MethodGet
	if form != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(s.t.Context(), method, pageURL, strings.NewReader(form.Encode()))
	require.NoError(s.t, err)
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if user != "" {
		request.SetBasicAuth(user, s.cluster.Tokens[user])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response, string(body)
}

func (s *studio) requireStatus(expected int, user, pageName string, form url.Values, header http.Header) string {
	s.t.Helper()
	response, body := s.fetchPage(user, s.getPageURL("b", pageName), form, header) //nolint:bodyclose // fetchPage closes it.
	if response.StatusCode != expected {
		s.t.Fatalf("%s as %q has status %d, expected %d", pageName, user, response.StatusCode, expected)
	}
	return body
}

func TestPagesAndActionsEnforceRolesAndOrigin(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	release := url.Values{"id": {s.lockPaths("alice", "main", mapPath)[0].ID}}
	admin := s.NewClient("admin", "b")

	for _, item := range append(navigation, navigationItem{Name: "chain?path=" + mapPath}, navigationItem{Name: "release?" + release.Encode()}) {
		s.requireStatus(http.StatusOK, "bob", item.Name, nil, nil)
	}
	for pattern := range new(site).listRoutes() {
		method, pageName, isInRepository := strings.Cut(strings.TrimSuffix(pattern, "{$}"), " "+repositoryRoot)
		if !isInRepository {
			continue
		}
		var form url.Values
		if method == http.MethodPost {
			form = url.Values{"id": release["id"], "path": {mapPath}}
			s.requireStatus(http.StatusForbidden, "alice", pageName, form, http.Header{"Sec-Fetch-Site": {"same-site"}})
			s.requireStatus(http.StatusForbidden, "alice", pageName, form, http.Header{"Origin": {"http://other.example"}})
			require.NoError(t, admin.SetRole(t.Context(), "carol", api.RoleRead))
			s.requireStatus(http.StatusForbidden, "carol", pageName, form, nil)
		}
		require.NoError(t, admin.SetRole(t.Context(), "carol", api.RoleNone))
		s.requireStatus(http.StatusUnauthorized, "", pageName, form, nil)
		s.requireStatus(http.StatusNotFound, "carol", pageName, form, nil)
	}
	s.requireStatus(http.StatusForbidden, "bob", "release", release, nil)
	s.requireStatus(http.StatusUnprocessableEntity, "bob", "locks?page=0", nil, nil)
	if body := s.requireStatus(http.StatusOK, "bob", "locks", nil, nil); !strings.Contains(body, mapPath) || strings.Contains(body, "release?id=") {
		t.Errorf("bob's lock page must have the lock and no release link:\n%s", body)
	}
	s.requireStatus(http.StatusSeeOther, "alice", "release", release, nil)
	s.requireStatus(http.StatusNotFound, "alice", "release", release, nil)
}

func TestASessionStaysOnThisSiteAndEndsAtSignOut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	root := cluster.GetReplica("b").URL + Root
	form := url.Values{"user": {"Bob"}, "token": {" " + cluster.Tokens["bob"] + "\n"}, "next": {"//other.example/ui/"}}
	response, _ := s.fetchPage("", root+"sign-in", form, nil) //nolint:bodyclose // fetchPage closes it.
	cookie := response.Cookies()[0]
	if response.Header.Get("Location") != Root || !cookie.HttpOnly || strings.Contains(cookie.Value, cluster.Tokens["bob"]) {
		t.Fatalf("sign-in replied with %v", response.Header)
	}
	session := http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}}
	s.requireStatus(http.StatusOK, "", "locks", nil, session)
	s.fetchPage("", root+"sign-out", url.Values{}, session) //nolint:bodyclose // fetchPage closes it.
	s.requireStatus(http.StatusUnauthorized, "", "locks", nil, session)
}

func TestTheAuditLogPagesThroughOneLargeCommand(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	const lockCount = 2*rowsPerPage + 50
	var paths, lockIDs []string
	for index := range lockCount {
		paths = append(paths, fmt.Sprint(index, ".uasset"))
	}
	for _, lock := range s.lockPaths("alice", "main", paths...) {
		lockIDs = append(lockIDs, lock.ID)
	}
	_, err := s.NewClient("admin", "a").Release(t.Context(), api.ReleaseRequest{LockIDs: lockIDs, Force: true, Reason: "cleanup"})
	require.NoError(t, err)

	var pages string
	for link := "audit"; link != ""; {
		body := s.requireStatus(http.StatusOK, "bob", strings.ReplaceAll(link, "&amp;", "&"), nil, nil)
		pages += body
		_, link, _ = strings.Cut(body, `rel="next" href="`)
		link, _, _ = strings.Cut(link, `"`)
	}
	for _, path := range paths {
		if count := strings.Count(pages, `title="`+path+`"`); count != 1 {
			t.Fatalf("%s is listed %d times, expected once", path, count)
		}
	}
}

func TestReportsKeepOrOmitALockThatMayBeWithdrawn(t *testing.T) {
	t.Parallel()
	for _, pageName := range []string{"contended", "unlanded"} {
		t.Run(pageName, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
			s := newStudio(t, cluster, cluster.NewRepository())
			s.pushEdit("bob", "art/lighting", "main")
			s.lockPaths("alice", "art/lighting", mapPath)
			_, err := s.NewClient("carol", "b").Lock(t.Context(), api.LockRequest{Branch: "art/lighting", Paths: []string{mapPath}})
			testcluster.RequireCode(t, err, api.CodeHeld)
			getRows := func(user string) string {
				_, rows, _ := strings.Cut(s.requireStatus(http.StatusOK, user, pageName, nil, nil), "<tbody")
				require.Contains(t, rows, "Harbor")
				return rows
			}
			// This read also waits for the objects that the page needs.
			require.Contains(t, getRows("carol"), "alice")
			cluster.Partition("b")
			cluster.WaitForQuorumLoss("b")

			require.NotContains(t, getRows("alice"), "alice")
			require.Contains(t, getRows("carol"), "alice")
			for _, otherPageName := range []string{"files?q=harbor", "locks", "chain?path=" + mapPath} {
				page := s.requireStatus(http.StatusOK, "admin", otherPageName, nil, nil)
				require.Regexp(t, `(?s)cannot reach a majority.*Harbor`, page)
				require.NotContains(t, page, `class="action"`, "%s offers an action without a majority", otherPageName)
			}

			cluster.Heal()
			testcluster.WaitUntil(t, "the page shows alice her lock", func() bool { return strings.Contains(getRows("alice"), "alice") })
		})
	}
}
