package e2e_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// webhookConfig makes the program webhook append each request to the file "requests", as one line, before it answers.
const webhookConfig = `
- id: causal
  execute-command: /bin/sh
  include-command-output-in-response: true
  pass-arguments-to-command:
    - {source: string, name: record.sh}
    - {source: header, name: webhook-id}
    - {source: header, name: webhook-timestamp}
    - {source: header, name: webhook-signature}
    - {source: raw-request-body}
`

// webhookReceiver is the program webhook, of github.com/adnanh/webhook.
type webhookReceiver struct {
	t               *testing.T
	files           *testcluster.Shell
	address, secret string
}

func (r *webhookReceiver) start() {
	r.files.WriteFile("hooks.yaml", webhookConfig)
	r.files.WriteFile("record.sh", `printf '%s\n' "$*" >> requests`)
	r.files.WriteFile("requests", "")
	host, port, err := net.SplitHostPort(r.address)
	require.NoError(r.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	program := testcluster.RequireProgram(r.t, "webhook", "apt-get install webhook")
	command := r.files.NewCommand(ctx, program, "-hooks", "hooks.yaml", "-ip", host, "-port", port)
	require.NoError(r.t, command.Start())
	r.t.Cleanup(func() {
		cancel()
		_ = command.Wait() // It reports the signal.
	})
}

// listEvents verifies each request, and describes each event at its first arrival. A repetition must have the same content.
func (r *webhookReceiver) listEvents() (events []string) {
	verifier, err := standardwebhooks.NewWebhook(r.secret)
	require.NoError(r.t, err)
	eventsByID := map[string]string{}
	add := func(id string, words ...string) {
		event := strings.Join(words, " ")
		if eventsByID[id] == "" {
			eventsByID[id], events = event, append(events, event)
		}
		require.Equal(r.t, eventsByID[id], event, "event %s", id)
	}
	for line := range strings.Lines(r.files.ReadFile("requests")) {
		line, isComplete := strings.CutSuffix(line, "\n")
		if !isComplete {
			break
		}
		fields := strings.SplitN(line, " ", 4)
		header := http.Header{"Webhook-Id": fields[0:1], "Webhook-Timestamp": fields[1:2], "Webhook-Signature": fields[2:3]}
		require.NoError(r.t, verifier.VerifyIgnoringTimestamp([]byte(fields[3]), header))
		var message api.WebhookMessage
		require.NoError(r.t, api.UnmarshalJSON([]byte(fields[3]), &message))
		switch message.Type {
		case api.WebhookEventPush:
			add(message.ID, "push", message.Pusher.Name, message.Ref, message.Before, message.After)
		case api.WebhookEventLock:
			for _, change := range message.Changes {
				add(change.ID, string(change.Action), change.Lock.Owner.Name, change.Lock.Path)
			}
		default:
			add(message.ID, string(message.Type), message.Voided.Revision)
		}
	}
	return events
}

func (r *webhookReceiver) requireEvents(expected []string) {
	r.t.Helper()
	testcluster.WaitUntil(r.t, "the receiver has "+expected[len(expected)-1], func() bool { return slices.Contains(r.listEvents(), expected[len(expected)-1]) })
	require.Equal(r.t, expected, r.listEvents())
}

func TestAWebhookDeliversInOrderThroughAnOutageAFailoverARestartAndARestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository := cluster.NewRepository()
	repository.Seed(map[string]string{mapPath: "v0"})
	leader := cluster.WaitForLeader("a")
	survivor := listOtherReplicas(cluster, leader)[0]
	name, alice, admin := repository.Name, repository.Clone("alice", survivor), newAdminShell(t, cluster, survivor)
	receiver := &webhookReceiver{t: t, files: testcluster.NewShell(t), address: testcluster.ReservePorts(t).GetHTTPAddress(0)}
	hookURL := "http://" + receiver.address + "/hooks/causal"
	receiver.secret = strings.TrimSpace(admin.Run("causald", "repo", "webhook", "add", name, hookURL+"?token=hunter2"))
	admin.RunExpectingFailure("not one of push, lock and retract", "causald", "repo", "webhook", "add", name, hookURL, "--event", "push,merge")

	var expected []string
	pushBranch := func(branch string) {
		alice.RunGit("push", "origin", "HEAD:refs/heads/"+branch)
		expected = append(expected, fmt.Sprintf("push alice refs/heads/%s %040d %s", branch, 0, alice.GetRevision("HEAD")))
	}
	alice.RunGit("lfs", "lock", mapPath)
	expected = append(expected, "grant alice "+mapPath)
	edit := alice.CommitFile(mapPath, "v1")
	pushBranch("edit")
	alice.RunGit("lfs", "unlock", mapPath)
	_, err := repository.NewClient("alice", survivor).Retract(t.Context(), api.RetractRequest{Path: mapPath})
	require.NoError(t, err)
	expected = append(expected, "release alice "+mapPath, "retract "+edit)
	alice.RunGit("reset", "--hard", "HEAD^")

	// The receiver is down, and a follower shows it.
	listWebhooks := func() string { return admin.Run("causald", "repo", "webhook", "list", name) }
	testcluster.WaitUntil(t, "the list has the failure", func() bool { return strings.Contains(listWebhooks(), "connection refused") })
	shown := listWebhooks()
	testcluster.RequireContainsAll(t, shown, hookURL, "push,lock,retract", "failing since")
	require.EqualValues(t, 1, cluster.ReadMetric(survivor, "causal_webhooks_failing"))
	require.Positive(t, cluster.ReadMetric(survivor, "causal_webhook_delay_seconds"))

	// The next leader delivers the backlog of one that never reached the receiver.
	cluster.GetReplica(leader).Kill()
	receiver.start()
	cluster.WaitForLeader(survivor)
	pushBranch("after-failover")
	receiver.requireEvents(expected)

	// All replicas die just after a push, which the cursor may or may not have passed.
	pushBranch("before-restart")
	cluster.Restart("a", "b", "c")
	pushBranch("after-restart")
	receiver.requireEvents(expected)

	directory := filepath.Join(t.TempDir(), "backup")
	admin.Run("causald", "backup", directory)
	for index := range 6 { // The restored cluster reuses the sequence numbers of these.
		pushBranch(fmt.Sprint("lost", index))
	}
	receiver.requireEvents(expected)
	restoreCluster(t, cluster, directory)
	token := admin.Run("causald", "user", "bootstrap", "admin", "--config", cluster.GetReplica(survivor).ConfigPath)
	admin.Environment = append(admin.Environment, "CAUSAL_TOKEN="+strings.TrimSpace(token))
	admin.Run("causald", "user", "resume", "alice")
	expected = append(expected, "rewind ")
	pushBranch("after-restore")
	alice.RunGit("lfs", "lock", mapPath)
	expected = append(expected, "grant alice "+mapPath)
	pushBranch("last")
	receiver.requireEvents(expected)
	testcluster.WaitUntil(t, "the list has no failure", func() bool { return strings.Contains(listWebhooks(), " ok ") })

	admin.Run("causald", "repo", "webhook", "remove", name, "1")
	require.NotContains(t, listWebhooks(), hookURL)
	for _, replica := range cluster.Replicas {
		shown += replica.ReadLog()
	}
	require.Contains(t, shown, "delivery failed and will be retried")
	require.NotContains(t, shown, "hunter2")
	require.NotContains(t, shown, receiver.secret)
}
