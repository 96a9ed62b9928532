package artist_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// joinBehindProxy returns a clone of bob's whose remote is a reverse proxy of replica a, mounted at
// pathPrefix. The proxy answers a request itself if selectStatus returns a status other than zero.
func (s *studio) joinBehindProxy(pathPrefix string, selectStatus func(*http.Request) int) (bob artist, baseURL string) {
	target, err := url.Parse(s.cluster.GetReplica("a").URL)
	require.NoError(s.t, err)
	forwarder := http.StripPrefix(pathPrefix, httputil.NewSingleHostReverseProxy(target))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := selectStatus(request); status != 0 {
			writer.WriteHeader(status)
			return
		}
		// Otherwise the first byte of a reply closes the body of the request, which the forwarder may still be reading.
		_ = http.NewResponseController(writer).EnableFullDuplex()
		request.Header.Set("X-Forwarded-Prefix", pathPrefix)
		forwarder.ServeHTTP(writer, request)
	}))
	s.t.Cleanup(proxy.Close)
	bob, baseURL = s.join("bob", "a"), proxy.URL+pathPrefix
	bob.WriteFile(bob.getStorePath(), addPassword(proxy.URL, s.cluster.Tokens["bob"])+"\n")
	bob.RunGit("remote", "set-url", "origin", strings.Replace(s.GetURL("a"), target.String(), baseURL, 1))
	bob.RunGit("config", "lfs.transfer.maxRetries", "1")
	return bob, baseURL
}

func TestLFSTransfersPassAProxyThatRefusesTwoAuthorizationHeaders(t *testing.T) {
	t.Parallel()
	for name, pathPrefix := range map[string]string{"root": "", "subpath": "/vcs"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bob, _ := s.joinBehindProxy(pathPrefix, func(request *http.Request) int {
				if len(request.Header.Values("Authorization")) > 1 {
					return http.StatusBadRequest
				}
				return 0
			})
			s.join("alice", "a").edit(docks, "docks v1")

			bob.withSettings("http.extraHeader=" + formatAuthorization(s.cluster.Tokens["bob"])).RunGit("pull")
			large := strings.Repeat("harbor v1", 1<<19) // git causal leaves an upload of this size to git-lfs.
			bob.edit(harbor, large)

			bob.expectFile(docks, "docks v1")
			s.expectPushed("main", harbor, large)
		})
	}
}

func TestStockLockIsCheckedBelowASubpath(t *testing.T) {
	s := newStudio(t)
	bob, baseURL := s.joinBehindProxy("/vcs", func(*http.Request) int { return 0 })
	bob.runCausal("setup", "--replica", baseURL)
	s.join("alice", "a").edit(docks, "docks v1")
	bob.RunGit("fetch")

	bob.RunGit("lfs", "lock", harbor)

	bob.RunExpectingFailure("pull", "git", "lfs", "lock", docks)
	bob.runCausal("setup", "--replica", baseURL)
	bob.RunGit("lfs", "unlock", harbor)
}

func TestCommandsFailOverFromAProxyThatAnswersNotFound(t *testing.T) {
	s := newStudio(t)
	var status atomic.Int64
	bob, _ := s.joinBehindProxy("", func(*http.Request) int { return int(status.Load()) })
	bob.runCausal("setup")
	s.join("alice", "a").edit(docks, "docks v1")
	status.Store(http.StatusNotFound)

	bob.RunGit("pull")
	bob.edit(harbor, "harbor v1")

	bob.expectFile(docks, "docks v1")
	s.expectPushed("main", harbor, "harbor v1")
}

func TestCommandsSendTheHeaderThatAProxyRequires(t *testing.T) {
	s := newStudio(t)
	bob, baseURL := s.joinBehindProxy("", func(request *http.Request) int {
		if request.Header.Get("Proxy-Access") != "key" || request.Header.Get("Other-Access") != "" {
			return http.StatusForbidden
		}
		return 0
	})
	bob.RunGit("config", "--global", "http."+baseURL+".extraHeader", "Proxy-Access: key")
	bob.RunGit("config", "--global", "http."+s.GetURL("b")+".extraHeader", "Other-Access: key")

	bob.runCausal("setup", "--replica", baseURL)
	bob.edit(harbor, "harbor v1")

	s.expectPushed("main", harbor, "harbor v1")
}

func TestLFSTransfersPassAProxyThatRequiresAuthorization(t *testing.T) {
	const maxChallengeCount = 100 // Ends the retries of a git-lfs that never adds the header.
	s := newStudio(t)
	var challengeCount atomic.Int64
	bob, _ := s.joinBehindProxy("", func(request *http.Request) int {
		switch {
		case request.Header.Get("Authorization") != "" || !strings.Contains(request.URL.Path, "/info/lfs/"):
			return 0
		case challengeCount.Add(1) > maxChallengeCount:
			return http.StatusForbidden
		}
		return http.StatusUnauthorized
	})
	s.join("alice", "a").edit(docks, "docks v1")

	bob.RunGit("pull")
	bob.RunGit("lfs", "lock", harbor)
	bob.CommitFile(harbor, "harbor v1")
	bob.RunGit("push")

	bob.expectFile(docks, "docks v1")
	s.expectPushed("main", harbor, "harbor v1")
}

func TestRedirectedLFSTransferSendsNoTokenToTheOtherHost(t *testing.T) {
	s := newStudio(t)
	var requestCount, tokenCount atomic.Int64
	otherServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		for name := range request.Header {
			decoded, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(request.Header.Get(name), "Basic "))
			if strings.Contains(string(decoded), s.cluster.Tokens["bob"]) {
				tokenCount.Add(1)
			}
		}
		writer.WriteHeader(http.StatusNotFound)
	}))
	t.Cleanup(otherServer.Close)
	bob := s.join("bob", "a")
	target, err := url.Parse(s.cluster.GetReplica("a").URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/info/lfs/objects/") {
			http.Redirect(writer, request, otherServer.URL+"/object", http.StatusTemporaryRedirect)
			return
		}
		_ = http.NewResponseController(writer).EnableFullDuplex()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	bob.WriteFile(bob.getStorePath(), bob.ReadFile(bob.getStorePath())+
		addPassword(proxy.URL, s.cluster.Tokens["bob"])+"\n"+addPassword(otherServer.URL, "other")+"\n")
	s.join("alice", "a").edit(docks, "docks v1")
	bob.RunGit("fetch")
	bob.RunGit("remote", "set-url", "origin", proxy.URL+"/"+s.Name+".git")

	bob.RunExpectingFailure("failed to fetch", "git", "-c", "lfs.transfer.maxRetries=1", "lfs", "fetch", "origin", "origin/main")

	require.Positive(t, requestCount.Load())
	require.Zero(t, tokenCount.Load())
}

// With a token in the URL the batch request is never challenged, so the first transfer gets status 401 in the middle of its body.
func TestLargeLFSUploadAuthenticatesWithATokenInTheURL(t *testing.T) {
	s := newStudio(t)
	bob := artist{s.cluster.NewUserShell("bob"), t}
	bob.WriteFile(bob.getStorePath(), "")
	bob.RunGit("clone", addPassword(s.GetURL("a"), s.cluster.Tokens["bob"]), "game")
	bob = bob.enter("game")
	bob.RunGit("lfs", "lock", harbor)
	for key := range strings.FieldsSeq(bob.RunGit("config", "--local", "--name-only", "--list")) {
		if strings.HasSuffix(key, ".access") {
			bob.RunGit("config", "--unset", key)
		}
	}
	large := strings.Repeat("harbor v1", 1<<21)
	bob.CommitFile(harbor, large)

	bob.RunGit("push")

	s.expectPushed("main", harbor, large)
}

func TestLFSLockWorksAfterSetupBelowASubpath(t *testing.T) {
	s := newStudio(t)
	bob, baseURL := s.joinBehindProxy("/vcs", func(*http.Request) int { return 0 })
	bob.runCausal("setup", "--replica", baseURL)

	bob.RunGit("lfs", "lock", harbor)
	bob.CommitFile(harbor, "harbor v1")
	bob.RunGit("push")

	s.expectPushed("main", harbor, "harbor v1")
}

func TestDirectLFSTransfersDoNotRunAskpass(t *testing.T) {
	s := newStudio(t)
	bob := s.join("bob", "a")
	bob.WriteFile("askpass", "#!/bin/sh\necho prompt >> prompts\ncase $1 in U*) echo bob;; *) echo "+s.cluster.Tokens["bob"]+";; esac\n")

	bob.Run("sh", "-c", "chmod +x askpass && rm -r .git/lfs/objects && GIT_ASKPASS=./askpass git -c credential.helper= lfs fetch")

	require.Len(t, strings.Fields(bob.ReadFile("prompts")), 2, "expected only the user name and password of the batch request")
}

func TestLFSTransfersKeepTheSpellingOfTheRepositoryURL(t *testing.T) {
	s := newStudio(t)
	bob, baseURL := s.joinBehindProxy("", func(*http.Request) int { return 0 })
	remoteURL := baseURL + "/" + strings.ToUpper(s.Name) + ".git"
	bob.WriteFile(bob.getStorePath(), "")
	bob.RunGit("remote", "set-url", "origin", remoteURL)
	bob.RunGit("config", "http."+remoteURL+".extraHeader", formatAuthorization(s.cluster.Tokens["bob"]))
	s.join("alice", "a").edit(docks, "docks v1")

	bob.RunGit("pull")

	bob.expectFile(docks, "docks v1")
}

func TestTraceOfLFSTransfersHasNoTokenAfterSetup(t *testing.T) {
	s := newStudio(t)
	bob := s.joinWithClone("bob", "a")
	tracePath := filepath.Join(t.TempDir(), "trace")
	traced := bob.withEnvironment("GIT_TRACE=" + tracePath)

	traced.Run("sh", "-c", "rm -r .git/lfs/objects && git lfs fetch")
	traced.edit(harbor, "harbor v1")
	traced.CommitFile("Props/Barrel.uasset", "barrel v0")
	traced.RunGit("lfs", "push", "origin", "main")

	trace := bob.Run("cat", tracePath)
	require.Contains(t, trace, `"download":`)
	require.Contains(t, trace, `"upload":`)
	// The encoding of a prefix of the credentials is a prefix of theirs if its length is a multiple of 3.
	credentials := "bob:" + s.cluster.Tokens["bob"]
	require.False(t, strings.Contains(trace, base64.StdEncoding.EncodeToString([]byte(credentials[:len(credentials)/3*3]))))
	require.False(t, strings.Contains(trace, s.cluster.Tokens["bob"]))
}

// joinBehindAnonymousProxy is joinBehindProxy for a proxy that adds no header, and refuses two Authorization headers.
func (s *studio) joinBehindAnonymousProxy() (bob artist, baseURL string) {
	target, err := url.Parse(s.cluster.GetReplica("a").URL)
	require.NoError(s.t, err)
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Host = request.In.Host
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(request.Header.Values("Authorization")) > 1 {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		_ = http.NewResponseController(writer).EnableFullDuplex()
		forwarder.ServeHTTP(writer, request)
	}))
	s.t.Cleanup(proxy.Close)
	bob = s.join("bob", "a")
	bob.WriteFile(bob.getStorePath(), addPassword(proxy.URL, s.cluster.Tokens["bob"])+"\n")
	bob.RunGit("remote", "set-url", "origin", proxy.URL+"/"+s.Name+".git")
	bob.RunGit("config", "lfs.transfer.maxRetries", "1")
	return bob, proxy.URL
}

func TestSubmitUploadsThroughAProxyWithoutForwardingHeaders(t *testing.T) {
	s := newStudio(t)
	bob, baseURL := s.joinBehindAnonymousProxy()
	bob.runCausal("setup", "--replica", baseURL)
	large := strings.Repeat("harbor v1", 1<<19)

	bob.edit(harbor, large)

	s.expectPushed("main", harbor, large)
}

func TestKnownIssueStockFetchWithAnAuthorizationHeaderFailsBehindAProxyWithoutForwardingHeaders(t *testing.T) {
	s := newStudio(t)
	bob, _ := s.joinBehindAnonymousProxy()
	bob.Run("rm", "-r", ".git/lfs/objects")

	output, err := bob.withSettings("http.extraHeader="+formatAuthorization(s.cluster.Tokens["bob"])).TryRun("git", "lfs", "fetch")

	// From 3.8 on, Git LFS does not repeat a header that the batch reply has given it.
	if regexp.MustCompile(`^git-lfs/3\.[0-7]\.`).MatchString(bob.RunGit("lfs", "version")) {
		testcluster.FailIfFixed(t, err == nil, output)
	} else {
		require.NoError(t, err, output)
	}
	bob.RunGit("lfs", "fetch")
}

func TestKnownIssueLFSTransfersRunAskpassBehindAProxy(t *testing.T) {
	s := newStudio(t)
	bob, _ := s.joinBehindProxy("", func(*http.Request) int { return 0 })
	bob.WriteFile("askpass", "#!/bin/sh\necho prompt >> prompts\ncase $1 in U*) echo bob;; *) echo "+s.cluster.Tokens["bob"]+";; esac\n")

	bob.Run("sh", "-c", "chmod +x askpass && rm -r .git/lfs/objects && GIT_ASKPASS=./askpass git -c credential.helper= lfs fetch")

	promptCount := len(strings.Fields(bob.ReadFile("prompts")))
	testcluster.FailIfFixed(t, promptCount == 2, promptCount)
}
