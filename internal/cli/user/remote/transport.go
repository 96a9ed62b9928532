package remote

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

// TransportResult is what passed through RunTransport.
type TransportResult struct {
	Push PushReport
	// FetchedTips are the tips, by branch, that the replica listed for a fetch. Outside a
	// partial clone, "git ls-remote" counts as one.
	FetchedTips map[string]oid.ID
}

// RunTransport serves Git's remote helper protocol on the standard streams, by
// running Git's HTTP helper against a replica. checkPush can refuse each "SOURCE:REF" of a push.
func (r *Remote) RunTransport(ctx context.Context, remoteName, replicaURL string, checkPush func(refspec string) error) (TransportResult, error) {
	gitURL := r.configuredURL
	if replicaURL != r.ReplicaURLs[0] {
		gitURL = r.GetGitURL(replicaURL)
	}
	push := pushReporter{resolveSource: func(source string) string {
		revision, err := r.git.Read(ctx, "rev-parse", "--verify", "--end-of-options", source)
		if err != nil {
			return source // Git's helper refuses a source that does not resolve.
		}
		return revision
	}}
	// It stays false for "git ls-remote" in a partial clone, where a fetch names its filter.
	var mayBeFetch atomic.Bool
	mayBeFetch.Store(r.config.Get("remote."+remoteName+".partialclonefilter") == "")
	readCommand := func(line string) {
		if push.readCommand(line); strings.HasPrefix(line, "option filter ") {
			mayBeFetch.Store(true)
		}
	}
	command := r.git.WithEnvironment(transportVariable+"=1").NewCommand("remote-http", remoteName, gitURL)
	listing := tipObserver{tips: map[string]oid.ID{}}
	command.Stdout = io.MultiWriter(&lineWriter{consume: push.readReply}, os.Stdout, &listing)
	command.Stderr = io.MultiWriter(&lineWriter{consume: push.readMessage}, os.Stderr)
	commands, getRefusal := checkPushes(os.Stdin, checkPush)
	guard := staleListingGuard{remote: r, remoteName: remoteName, replicaURL: replicaURL, warnings: os.Stderr}
	filter := &refFilter{
		output: command.Stdout, listing: refListing{isStale: map[string]bool{}},
		listFollowed: func() ([]string, error) { return r.listFollowedBranches(ctx, remoteName) },
		protectTrackingRefs: func(listing *refListing, isRequested func(string) bool) {
			guard.protectTrackingRefs(ctx, listing, isRequested)
		},
	}
	commands, command.Stdout = filter.filterCommands(commands), filter
	// With Cmd.Stdin, Wait would wait for Git to close its end, while Git waits for the helper to exit.
	input, err := command.StdinPipe()
	if err != nil {
		return TransportResult{}, err
	}
	go func() {
		defer input.Close()
		_, _ = io.Copy(io.MultiWriter(&lineWriter{consume: readCommand}, input), commands) // The helper reports a failure.
	}()
	err = command.Run()
	if refusal := getRefusal(); refusal != nil {
		return TransportResult{}, refusal
	}
	if err == nil && listing.hasPack {
		waitUntilPackIsStored()
	}
	report, isPush := push.getReport()
	if isPush || (!mayBeFetch.Load() && !listing.hasPack) {
		return TransportResult{Push: report}, err
	}
	return TransportResult{FetchedTips: listing.tips}, err
}

// waitUntilPackIsStored returns when Git has closed this process's standard output. Git closes the standard input
// when the pack begins, which ends the HTTP helper, and the output only after index-pack. It reads nothing after the
// reply, so the flush packets fill the pipe, and the blocked write fails at that moment.
func waitUntilPackIsStored() {
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE) // Otherwise the failed write ends the process.
	defer signal.Stop(brokenPipes)
	padding := strings.Repeat(gitproto.FlushPacket, 4<<10)
	for {
		if _, err := os.Stdout.WriteString(padding); err != nil {
			return
		}
	}
}

// maxTipLineLength is above the length of any line in a list of refs.
const maxTipLineLength = 64 << 10

// tipPattern matches a branch in every protocol version's list of refs.
var tipPattern = regexp.MustCompile(`([0-9a-f]{40}) refs/heads/([^\s\x00]+)`)

// tipObserver reads the helper's standard output up to the pack.
type tipObserver struct {
	tips           map[string]oid.ID
	incompleteLine []byte
	isDone         bool
	hasPack        bool
}

// Write implements io.Writer.
func (o *tipObserver) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		if o.isDone {
			break
		}
		o.incompleteLine = append(o.incompleteLine, part...)
		line := o.incompleteLine
		o.hasPack = bytes.HasSuffix(line, []byte("000dpackfile\n"))
		o.isDone = len(line) > maxTipLineLength || o.hasPack
		if !bytes.HasSuffix(line, []byte("\n")) {
			continue
		}
		if match := tipPattern.FindSubmatch(line); match != nil {
			o.tips[string(match[2])], _ = oid.Parse(string(match[1])) // The pattern admits only valid ids.
		}
		o.incompleteLine = line[:0]
	}
	return len(data), nil
}
