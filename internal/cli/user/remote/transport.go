package remote

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"strings"
	"sync"

	"causal.example/causal/api"
)

// RunTransport serves Git's remote helper protocol on the standard streams, by
// running Git's HTTP helper against a replica. It returns the refspecs, as
// "SOURCE:REF", of a push that the replica accepted as provisional.
func (r *Remote) RunTransport(remoteName, replicaURL string) (provisionalRefspecs []string, err error) {
	gitURL := r.configuredURL
	if replicaURL != r.ReplicaURLs[0] {
		gitURL = r.GetGitURL(replicaURL)
	}
	var observer pushObserver
	command := r.git.WithEnvironment(transportVariable+"=1").NewCommand("remote-http", remoteName, gitURL)
	command.Stdout, command.Stderr = os.Stdout, io.MultiWriter(os.Stderr, &observer)
	// With Cmd.Stdin, Wait would wait for Git to close its end, while Git waits for the helper to exit.
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	go func() {
		defer input.Close()
		observer.forwardCommands(os.Stdin, input)
	}()
	err = command.Run()
	return observer.listProvisionalRefspecs(), err
}

// pushObserver reads Git's commands to the helper, and the helper's standard error.
type pushObserver struct {
	mutex    sync.Mutex
	refspecs []string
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
		if refspec, isPush := strings.CutPrefix(line, "push "); isPush {
			o.mutex.Lock()
			o.refspecs = append(o.refspecs, strings.TrimPrefix(strings.TrimSuffix(refspec, "\n"), "+"))
			o.mutex.Unlock()
		}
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

func (o *pushObserver) listProvisionalRefspecs() []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isProvisional {
		return nil
	}
	return o.refspecs
}
