package remote

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"sync"
	"syscall"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

// TransportResult is what passed through RunTransport.
type TransportResult struct {
	// ProvisionalRefspecs are those, as "SOURCE:REF", of a push that the replica accepted as provisional.
	ProvisionalRefspecs []string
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
	observer := pushObserver{mayBeFetch: r.config.Get("remote."+remoteName+".partialclonefilter") == ""}
	command := r.git.WithEnvironment(transportVariable+"=1").NewCommand("remote-http", remoteName, gitURL)
	listing := tipObserver{tips: map[string]oid.ID{}}
	command.Stdout, command.Stderr = io.MultiWriter(os.Stdout, &listing), io.MultiWriter(os.Stderr, &observer)
	commands, getRefusal := checkPushes(os.Stdin, checkPush)
	if IsFollowingSome(r.config, remoteName) {
		commands, command.Stdout = filterRefs(commands, command.Stdout, func() ([]string, error) {
			return r.listFollowedBranches(ctx, remoteName)
		})
	}
	// With Cmd.Stdin, Wait would wait for Git to close its end, while Git waits for the helper to exit.
	input, err := command.StdinPipe()
	if err != nil {
		return TransportResult{}, err
	}
	go func() {
		defer input.Close()
		observer.forwardCommands(commands, input)
	}()
	err = command.Run()
	if refusal := getRefusal(); refusal != nil {
		return TransportResult{}, refusal
	}
	if err == nil && listing.hasPack {
		waitUntilPackIsStored()
	}
	return observer.getResult(&listing), err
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

// pushObserver reads Git's commands to the helper, and the helper's standard error.
type pushObserver struct {
	mutex    sync.Mutex
	refspecs []string
	isPush   bool
	// mayBeFetch stays false for "git ls-remote" in a partial clone, where a fetch names its filter.
	mayBeFetch bool
	// outputTail is the end of the output so far, since a write may split api.ProvisionalPrefix.
	outputTail    []byte
	isProvisional bool
}

// forwardCommands copies source to destination until either fails.
func (o *pushObserver) forwardCommands(source io.Reader, destination io.Writer) {
	// The tee forwards bytes as they arrive, because a fetch sends packets without a final newline.
	lines := bufio.NewReader(io.TeeReader(source, destination))
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		o.mutex.Lock()
		o.mayBeFetch = o.mayBeFetch || strings.HasPrefix(line, "option filter ")
		o.isPush = o.isPush || line == "list for-push\n"
		if refspec, isPush := strings.CutPrefix(line, "push "); isPush {
			o.refspecs = append(o.refspecs, strings.TrimPrefix(strings.TrimSuffix(refspec, "\n"), "+"))
		}
		o.mutex.Unlock()
	}
}

// Write receives the helper's standard error, which has the server's messages.
func (o *pushObserver) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.outputTail = append(o.outputTail, data...)
	o.isProvisional = o.isProvisional || bytes.Contains(o.outputTail, []byte(api.ProvisionalPrefix))
	o.outputTail = o.outputTail[max(0, len(o.outputTail)-len(api.ProvisionalPrefix)):]
	return len(data), nil
}

func (o *pushObserver) getResult(listing *tipObserver) TransportResult {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case o.isProvisional:
		return TransportResult{ProvisionalRefspecs: o.refspecs}
	case o.isPush || (!o.mayBeFetch && !listing.hasPack):
		return TransportResult{}
	}
	return TransportResult{FetchedTips: listing.tips}
}
