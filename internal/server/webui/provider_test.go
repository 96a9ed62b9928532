package webui

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/signin"
	"causal.example/causal/internal/testing/testcluster"
)

// signInStudio is a cluster behind a load balancer, with an identity provider that startProvider starts.
type signInStudio struct {
	*studio
	balancerURL, providerAddress string
	admin                        *testcluster.Shell
}

// newSignInStudio restarts the replicas with [oidc] while the provider is down.
func newSignInStudio(t *testing.T) *signInStudio {
	cluster := testcluster.Start(t, testcluster.Options{})
	s := &signInStudio{studio: newStudio(t, cluster, cluster.NewRepository()), providerAddress: testcluster.ReservePorts(t).GetHTTPAddress(0)}
	s.admin = testcluster.NewShell(t)
	s.admin.Environment = append(s.admin.Environment, "CAUSAL_SERVER="+cluster.Replicas[0].URL, "CAUSAL_TOKEN="+cluster.Tokens["admin"])
	testcluster.BuildProgram(t, "git-causal")
	s.admin.RunExpectingFailure("has no identity provider", "git", "causal", "login", "--no-browser", s.GetURL("a"))

	// A flow's steps go to a and b, and all other requests to each replica in turn.
	var requestCount atomic.Int64
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		index, isFlowStep := map[string]int64{beginPath: 0, signin.CallbackPath: 1}[request.In.URL.Path]
		if !isFlowStep {
			index = requestCount.Add(1) % int64(len(cluster.Replicas))
		}
		target, _ := url.Parse(cluster.Replicas[index].URL)
		request.SetURL(target)
		request.Out.Host = request.In.Host
	}, Transport: &http.Transport{DisableKeepAlives: true}})
	t.Cleanup(balancer.Close)
	s.balancerURL = balancer.URL
	for _, replica := range cluster.Replicas {
		settings, err := config.Load(replica.ConfigPath)
		require.NoError(t, err)
		// The host "localhost" makes the provider another site, as the cookies' SameSite sees it.
		settings.OIDC = &signin.Config{
			Issuer: "http://" + strings.Replace(s.providerAddress, "127.0.0.1", "localhost", 1), ClientID: "causal", ClientSecret: "secret+/=",
			ServerURL: balancer.URL, Groups: map[string]string{"Studio Artists": "artists"},
		}
		require.NoError(t, settings.Save(replica.ConfigPath))
	}
	cluster.Restart("a", "b", "c")
	return s
}

func (s *signInStudio) startProvider() (stop func()) {
	script, err := filepath.Abs("testdata/provider/provider.mjs")
	require.NoError(s.t, err)
	_, port, _ := net.SplitHostPort(s.providerAddress)
	node := testcluster.RequireProgram(s.t, "node-oidc", ".ci/run install_identity_provider")
	outputPath, wait := s.startCommand(testcluster.NewShell(s.t), node, script, port, s.balancerURL+signin.CallbackPath)
	testcluster.WaitUntil(s.t, "the provider listens", func() bool {
		output, _ := os.ReadFile(outputPath)
		return strings.Contains(string(output), "listening")
	})
	return func() { _ = wait(true) } // The error is that of the kill.
}

// startCommand runs a program in the background. wait returns its result, and first kills it if shouldKill is set.
func (s *signInStudio) startCommand(shell *testcluster.Shell, program string, arguments ...string) (outputPath string, wait func(shouldKill bool) error) {
	output, err := os.Create(filepath.Join(s.t.TempDir(), "output"))
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	command := shell.NewCommand(ctx, program, arguments...)
	command.Stdout, command.Stderr = output, output
	require.NoError(s.t, command.Start())
	waitOnce := sync.OnceValue(command.Wait)
	s.t.Cleanup(func() {
		cancel()
		_, _ = waitOnce(), output.Close()
		if s.t.Failed() {
			s.t.Logf("output of %s:\n%s", program, shell.ReadFile(output.Name()))
		}
	})
	return output.Name(), func(shouldKill bool) error {
		if shouldKill {
			cancel()
		}
		return waitOnce()
	}
}

// signInAtProvider opens pageURL without a session, and signs in with the given claims.
func (b *browser) signInAtProvider(expectedStatus int, pageURL, subject, userName string, groups ...string) {
	b.t.Helper()
	claims, err := json.Marshal(map[string]any{"sub": subject, "preferred_username": userName, "groups": groups})
	require.NoError(b.t, err)
	b.navigate(http.StatusUnauthorized, chromedp.Navigate(pageURL))
	b.navigate(http.StatusOK, click("#provider-sign-in"))
	b.navigate(expectedStatus, typeInto("claims", string(claims)), click("#provider-submit"))
}

// confirmPrintedCode types the code that "git causal login" writes to outputPath.
func (b *browser) confirmPrintedCode(outputPath string) {
	b.t.Helper()
	printed := waitForMatch(b.t, outputPath, `Open "(.+)" and confirm the code "(.+)"`)
	b.navigate(http.StatusOK, chromedp.Navigate(printed[0]))
	b.navigate(http.StatusOK, typeInto("code", strings.ToLower(printed[1])), click("#confirm"))
}

func (b *browser) signOut() {
	b.t.Helper()
	b.navigate(http.StatusUnauthorized, click("#sign-out"))
}

// waitForMatch returns the groups of the first match of pattern in the file at path.
func waitForMatch(t *testing.T, path, pattern string) (groups []string) {
	testcluster.WaitUntil(t, path+" matches "+pattern, func() bool {
		content, _ := os.ReadFile(path)
		groups = regexp.MustCompile(pattern).FindStringSubmatch(string(content))
		return groups != nil
	})
	return groups[1:]
}

// newShellWithoutCredentials returns a shell whose xdg-open writes its argument to $HOME/opened.
func newShellWithoutCredentials(t *testing.T) *testcluster.Shell {
	shell := testcluster.NewShell(t)
	shell.WriteFile(filepath.Join(shell.Home, ".gitconfig"), "[user]\nname = Artist\nemail = artist@example.com\n")
	shell.RunGit("lfs", "install", "--skip-repo")
	shell.WriteFile(filepath.Join(shell.Home, "opener"), "#!/bin/sh\necho \"$1\" >\"$HOME/opened\"\n")
	// A child process makes the copy: a file that this process has written can be busy in a concurrent fork.
	shell.Run("install", "-D", filepath.Join(shell.Home, "opener"), filepath.Join(shell.Home, "bin", "xdg-open"))
	shell.Environment = append(shell.Environment, "PATH="+filepath.Join(shell.Home, "bin")+":"+strings.TrimSpace(shell.Run("printenv", "PATH")))
	return shell
}

func TestLoginGivesGitATokenThatOutlastsTheProvider(t *testing.T) {
	t.Parallel()
	s := newSignInStudio(t)
	locksURL := s.balancerURL + Root + s.Name + "/locks?user=bob"
	b := startBrowser(t)
	b.navigate(http.StatusUnauthorized, chromedp.Navigate(locksURL))
	b.checkLayout("sign-in-provider")
	b.navigate(http.StatusServiceUnavailable, click("#provider-sign-in"))
	stopProvider := s.startProvider()
	s.admin.Run("causald", "group", "add", "artists", "carol")
	s.admin.Run("causald", "repo", "grant", s.Name, "artists", "write")

	// A new user signs in through the browser, before there is a clone or a credential helper.
	dora := newShellWithoutCredentials(t)
	outputPath, wait := s.startCommand(dora, "git-causal", "login", s.balancerURL)
	b.signInAtProvider(http.StatusOK, waitForMatch(t, filepath.Join(dora.Home, "opened"), `(.+)\n`)[0], "subject-1", "Dora", "Studio Artists")
	b.checkLayout("device")
	b.navigate(http.StatusOK, click("#confirm"))
	require.NoError(t, wait(false))
	require.Contains(t, dora.ReadFile(outputPath), "You are signed in as dora until")
	dora.RunGit("clone", s.balancerURL+"/"+s.Name+".git", ".")
	require.Equal(t, "harbor", dora.ReadFile(mapPath))
	dora.CommitFile("README.md", "signed in\n")
	dora.RunGit("push")
	dora.RunGit("causal", "setup")
	dora.RunGit("lfs", "lock", mapPath)

	// A later login in the clone replaces a revoked token, and adds no second helper.
	account, _, err := s.NewClient("admin", "a").GetUserAccount(t.Context(), "dora")
	require.NoError(t, err)
	s.admin.Run("causald", "user", "token", "revoke", "dora", account.Tokens[1].ID)
	dora.RunExpectingFailure("git causal login", "git", "causal", "locks")
	outputPath, wait = s.startCommand(dora, "git-causal", "login", "--no-browser")
	b.confirmPrintedCode(outputPath)
	require.NoError(t, wait(false))
	dora.RunGit("causal", "locks")
	require.Equal(t, 1, strings.Count(dora.RunGit("config", "--global", "--list"), ".helper="))

	// A second computer gets a read-only token with a typed code, and has its own helper.
	reader := newShellWithoutCredentials(t)
	reader.RunGit("config", "--global", "credential.helper", "store")
	outputPath, wait = s.startCommand(reader, "git-causal", "login", "--no-browser", "--read-only", s.GetURL("c"))
	b.confirmPrintedCode(outputPath)
	require.NoError(t, wait(false))
	require.NoFileExists(t, filepath.Join(reader.Home, "opened"))
	reader.RunGit("causal", "clone", s.GetURL("c"), "game")
	reader = reader.ChangeDirectory("game")
	reader.RunExpectingFailure("read-only", "git", "push", "origin", "HEAD:refs/heads/other")
	reader.RunExpectingFailure("read-only", "git", "causal", "lock", mapPath)
	reader.RunGit("causal", "status")

	b.navigate(http.StatusOK, click("#tokens"))
	b.navigate(http.StatusForbidden, typeInto("label", "long"), typeInto("days", "31"), click("#create"))
	b.navigate(http.StatusOK, typeInto("label", "<b>farm</b>"), typeInto("days", "30"), click("#create"))
	b.checkLayout("tokens")
	b.requireText("tbody tr:first-child bdi, tbody tr:first-child td:nth-child(3)", "<b>farm</b> | read-only")
	s.cluster.Tokens["dora"] = b.getText("#secret")
	_, _, err = s.NewClient("dora", "a").ListScopes(t.Context())
	require.NoError(t, err)
	b.navigate(http.StatusOK, click("tbody tr:first-child button"))
	_, _, err = s.NewClient("dora", "a").ListScopes(t.Context())
	testcluster.RequireCode(t, err, api.CodeUnauthenticated)
	entries, _, err := s.NewClient("admin", "c").ListAudit(t.Context(), 0, 7)
	require.NoError(t, err)
	var actions []string
	for _, entry := range entries {
		actions = append(actions, entry.Actor+" "+entry.Action)
	}
	require.Equal(t, []string{
		"dora revoke_token", "dora create_token", "dora create_token", "dora create_token", "admin revoke_token", "dora create_token", "dora sign_in",
	}, actions)

	// A third computer's settings decide under which key Git looks for the token.
	configured := newShellWithoutCredentials(t)
	configured.RunGit("config", "--global", "credential.useHttpPath", "true")
	configured.RunExpectingFailure("the URL must name it", "git", "causal", "login", "--no-browser", s.balancerURL)
	for _, userName := range []string{"someone", "Dora"} {
		configured.RunGit("config", "--global", "credential.username", userName)
		outputPath, wait = s.startCommand(configured, "git-causal", "login", "--no-browser", s.GetURL("c"))
		b.confirmPrintedCode(outputPath)
		require.NoError(t, wait(false))
		require.Equal(t, userName == "someone", strings.Contains(configured.ReadFile(outputPath), "while credential.username names"))
	}
	configured.RunGit("ls-remote", s.GetURL("c"))

	stopProvider()
	dora.RunGit("lfs", "unlock", mapPath)
	reader.RunGit("fetch")
	s.cluster.GetReplica("a").Kill()
	s.cluster.GetReplica("b").Kill()
	s.cluster.WaitForQuorumLoss("c")
	reader.RunGit("ls-remote")
	b.navigate(http.StatusOK, chromedp.Navigate(s.getPageURL("c", "locks")))
	b.requireTextContains(".account", "dora")
}

func TestPagesRefuseEveryActionOfAReadOnlyToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	form := url.Values{
		"id": {s.lockPaths("alice", "main", mapPath)[0].ID}, "path": {mapPath}, "reason": {"test"}, "code": {"AAAAAAAAAAAAAAAA32D6"},
	}
	token, err := s.NewClient("admin", "a").CreateToken(t.Context(), "admin", api.CreateTokenRequest{IsReadOnly: true})
	require.NoError(t, err)
	for pattern := range new(site).listRoutes() {
		path, isAction := strings.CutPrefix(strings.Replace(pattern, "{repository}", s.Name, 1), "POST ")
		if !isAction || path == Root+"sign-out" {
			continue
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Replicas[0].URL+path+"?"+form.Encode(), nil)
		require.NoError(t, err)
		request.SetBasicAuth("admin", token.Secret)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, path)
	}
}

func TestLinksGroupsAndOffboardingDecideWhoSignsInAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	s := newSignInStudio(t)
	s.startProvider()
	s.admin.Run("causald", "group", "add", "artists", "carol")
	s.admin.Run("causald", "repo", "grant", s.Name, "artists", "write")
	s.admin.Run("causald", "repo", "grant", s.Name, "alice", "none")
	s.admin.Run("causald", "group", "add", "leads", "carol")
	s.admin.Run("causald", "repo", "grant", s.Name, "leads", "admin")
	b, pageURL := startBrowser(t), s.balancerURL+Root+s.Name+"/locks?user=bob"

	b.signInAtProvider(http.StatusForbidden, pageURL, "subject-1", "alice", "Studio Artists")
	b.requireTextContains("main", "not linked to your identity", `"subject-1"`)
	s.admin.WriteFile("links.csv", "\ufeffAlice,subject-1\r\nnobody,subject-9\r\nbob, subject-2\r\n")
	s.admin.RunExpectingFailure("Users linked: 2", "sh", "-c", "causald user link <links.csv")
	// No export gives an account to a second person of the same name.
	for rows, expectedText := range map[string]string{
		"alice,subject-7\n":                  `is linked to subject "subject-1"`,
		"carol,subject-7\nCarol,subject-8\n": `name "carol" has the subjects`,
		"carol,subject-7\nadmin,subject-7\n": `subject "subject-7" has the names`,
	} {
		s.admin.WriteFile("links.csv", rows)
		s.admin.RunExpectingFailure(expectedText, "sh", "-c", "causald user link <links.csv")
	}
	b.signInAtProvider(http.StatusOK, pageURL, "subject-1", "renamed", "Studio Artists")
	require.Equal(t, pageURL, b.evaluateScript("location.href"))
	b.requireTextContains(".account", "alice")
	b.navigate(http.StatusUnauthorized, chromedp.Navigate(s.balancerURL+signin.CallbackPath+"?code=x&state="+signin.NewFlow().GetState()))
	b.requireTextContains("main", "begun in another browser")
	b.navigate(http.StatusOK, chromedp.Navigate(pageURL))
	b.signOut()
	// The provider's group "leads" is not mapped, and the mapped one is no longer claimed.
	b.signInAtProvider(http.StatusNotFound, pageURL, "subject-1", "alice", "leads")

	s.admin.Run("causald", "user", "offboard", "bob")
	s.admin.Run("causald", "backup", "backup")
	for _, replica := range s.cluster.Replicas {
		require.NoError(t, replica.Wipe())
	}
	configPath := s.cluster.GetReplica("a").ConfigPath
	s.admin.Run("causald", "restore", "backup", "--config", configPath)
	s.cluster.Restart("a", "b", "c")
	token := s.admin.Run("causald", "user", "bootstrap", "admin", "--config", configPath)
	s.admin.Environment = append(s.admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))

	b.signInAtProvider(http.StatusForbidden, pageURL, "subject-1", "alice", "Studio Artists")
	b.requireTextContains("main", "causald user resume alice")
	s.admin.Run("causald", "user", "resume", "alice", "bob")
	b.signInAtProvider(http.StatusForbidden, pageURL, "subject-2", "robert", "Studio Artists")
	b.requireTextContains("main", "User bob is disabled")
	b.signInAtProvider(http.StatusOK, pageURL, "subject-1", "alice", "Studio Artists")
}
