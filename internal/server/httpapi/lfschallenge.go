package httpapi

import (
	"cmp"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/api"
	"causal.example/causal/internal/memcache"
)

const (
	// maxChallengeCount is the number of consecutive refused tokens at which git-lfs gets a final refusal.
	maxChallengeCount = 10
	// maxAttemptCount replaces it from Git LFS 3.8 on, which ends after that many attempts and prints no message of a 401.
	maxAttemptCount = 3
	// challengeTimeout is the interval after which a refused token starts a new count.
	challengeTimeout = 10 * time.Second
	// maxChallengedClients limits the memory of a challengeLimiter.
	maxChallengedClients = 10_000
	// maxChallengedNameLength is above the length of any user name.
	maxChallengedNameLength = 100
)

// challengeLimiter ends the loop in which git-lfs repeats a request after every 401, as it does without
// limit while its source of credentials gives the same wrong token. The first 401 must stay: it makes
// git-lfs erase a stored token, skip .netrc or prompt again.
type challengeLimiter struct {
	counts memcache.Cache[challengedClient, int]
	// lastRefused has the client that was last refused on each connection, by its remote address.
	lastRefused memcache.Cache[string, challengedClient]
	// senderless has the clients that requireSender has challenged, and that have named no sender since.
	senderless memcache.Cache[challengedClient, struct{}]
}

type challengedClient struct{ host, userName string }

func newChallengeLimiter() challengeLimiter {
	return challengeLimiter{otter.Must(&otter.Options[challengedClient, int]{
		MaximumSize:      maxChallengedClients,
		ExpiryCalculator: otter.ExpiryWriting[challengedClient, int](challengeTimeout),
	}), otter.Must(&otter.Options[string, challengedClient]{
		MaximumSize:      maxChallengedClients,
		ExpiryCalculator: otter.ExpiryWriting[string, challengedClient](challengeTimeout),
	}), otter.Must(&otter.Options[challengedClient, struct{}]{
		MaximumSize:      maxChallengedClients,
		ExpiryCalculator: otter.ExpiryWriting[challengedClient, struct{}](challengeTimeout),
	})}
}

func (e *exchange) isFromGitLFS() bool { return strings.HasPrefix(e.request.UserAgent(), "git-lfs/") }

func getChallengeLimit(userAgent string) int {
	var major, minor int
	_, _ = fmt.Sscanf(userAgent, "git-lfs/%d.%d", &major, &minor) // Other text leaves the version at 0.
	if cmp.Or(cmp.Compare(major, 3), cmp.Compare(minor, 8)) >= 0 {
		return maxAttemptCount
	}
	return maxChallengeCount
}

// limitChallenges returns err, the result of authenticating userName, or a refusal that git-lfs does not retry.
func (l challengeLimiter) limitChallenges(call *exchange, userName string, err error) error {
	if !call.isFromGitLFS() {
		return err
	}
	host, _, _ := net.SplitHostPort(call.request.RemoteAddr)
	limit := getChallengeLimit(call.request.UserAgent())
	if limit == maxAttemptCount && !call.isProxied() {
		host = call.request.RemoteAddr // The count is exact only if the user's other processes do not reset it.
	}
	client := challengedClient{host, strings.Clone(userName[:min(len(userName), maxChallengedNameLength)])}
	if api.GetCode(err) != api.CodeUnauthenticated {
		l.counts.Invalidate(client)
		// git-lfs has passed over another login, such as one in .netrc, so it is in no loop.
		if refused, exists := l.lastRefused.Invalidate(call.request.RemoteAddr); exists {
			l.counts.Invalidate(refused)
		}
		return err
	}
	l.lastRefused.Set(call.request.RemoteAddr, client)
	count, _ := l.counts.Compute(client, func(count int, _ bool) (int, otter.ComputeOp) {
		return count + 1, otter.WriteOp
	})
	if count%limit != 0 {
		return err
	}
	return api.Refusef(api.CodeForbidden,
		"%v\nGit keeps sending it. Check GIT_CAUSAL_TOKEN, GIT_ASKPASS and your credential helper.", err)
}

// requireSender applies api.SenderPolicyHeader to a Git LFS request that takes or releases a lock.
//
// A 401 makes git-lfs pass over .netrc, but makes any later source of credentials erase its token. So a git-lfs process
// gets at most one. Without a proxy, a process is a connection. Behind one, all of a user's processes count as one.
func (l challengeLimiter) requireSender(call *exchange) error {
	policy := call.request.Header.Get(api.SenderPolicyHeader)
	if policy == "" {
		return nil
	}
	client := challengedClient{call.request.RemoteAddr, call.caller.Name}
	if call.isProxied() {
		client.host = ""
	}
	if call.sender.ID != "" {
		l.senderless.Invalidate(client)
		return nil
	}
	code := api.CodeForbidden
	if policy == api.SenderPolicyChallenge {
		if _, isFirst := l.senderless.Set(client, struct{}{}); isFirst {
			code = api.CodeUnauthenticated
		}
	}
	return api.Refusef(code,
		"Git LFS did not take its credentials from git causal, so this working copy cannot be checked.\n"+
			"The cause is a token in the remote's URL, a new entry in .netrc, an empty credential.helper, or a moved git-causal.\n"+
			"Repair this clone:  git causal setup\nThe lock and unlock commands of git causal work meanwhile.")
}
