package protocol

import (
	"bufio"
	"bytes"
	"crypto/sha1"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

const (
	version2Header = "Git-Protocol: version=2\r\n"
	uploadHeaders  = version2Header + "Content-Type: application/x-git-upload-pack-request\r\n"
	pushHeaders    = "Content-Type: application/x-git-receive-pack-request\r\n"
)

// Push is the POST request of a push.
type Push struct {
	Commands []gitproto.Command
	Options  []string
	Pack     [][]byte
	// RequestID is the same in all attempts.
	RequestID string
	// Timeout replaces DefaultTimeout if it is longer.
	Timeout time.Duration
}

// AdvertiseForPush downloads the ref advertisement that Git reads before each push.
func (e *Endpoint) AdvertiseForPush(user *User) error {
	request := &request{user: user, path: "/info/refs?service=git-receive-pack", headers: acceptGzipHeader}
	request.readStream = func(io.Reader) error { return nil }
	return e.exchange(request, ignoreReply)
}

// Push sends a push and returns the server's messages.
func (e *Endpoint) Push(user *User, push Push) (messages string, err error) {
	var commands []byte
	capabilities := "\x00report-status side-band-64k"
	if len(push.Options) > 0 {
		capabilities += " push-options"
	}
	for _, command := range push.Commands {
		commands = gitproto.AppendPacket(commands, command.Old.String(), " ", command.New.String(), " ", command.Ref, capabilities)
		capabilities = ""
	}
	commands = append(commands, gitproto.FlushPacket...)
	if len(push.Options) > 0 {
		for _, option := range push.Options {
			commands = gitproto.AppendPacket(commands, option)
		}
		commands = append(commands, gitproto.FlushPacket...)
	}
	request := &request{
		user: user, path: "/git-receive-pack", headers: pushHeaders, requestID: push.RequestID,
		body: commands, bulkBody: push.Pack, timeout: push.Timeout,
	}
	err = e.exchange(request, func(_ http.Header, body []byte) error {
		var report, text bytes.Buffer
		if err := gitproto.NewReader(bytes.NewReader(body)).CopySideband(&report, &text); err != nil {
			return fmt.Errorf("read the reply to a push: %w", err)
		}
		messages = text.String()
		return checkReport(&report, len(push.Commands), messages)
	})
	return messages, err
}

var refusedRefPattern = regexp.MustCompile(`^ng \S+ (?:([a-z_]+): )?`)

// checkReport returns an error unless report accepts commandCount ref updates.
func checkReport(report *bytes.Buffer, commandCount int, messages string) error {
	reader := gitproto.NewReader(report)
	for commandCount > 0 {
		kind, line, err := reader.ReadLine()
		if err != nil || kind != gitproto.KindData {
			return fmt.Errorf("the report of a push lacks %d refs: %s", commandCount, messages)
		}
		if match := refusedRefPattern.FindSubmatch(line); match != nil {
			return api.Refusef(api.Code(match[1]), "%s\n%.2000s", line, messages)
		}
		if bytes.HasPrefix(line, []byte("ok ")) {
			commandCount--
		}
	}
	return nil
}

func encodeUploadCommand(name string, arguments ...string) []byte {
	body := append(gitproto.AppendPacket(nil, "command=", name, "\n"), gitproto.DelimiterPacket...)
	for _, argument := range arguments {
		body = gitproto.AppendPacket(body, argument, "\n")
	}
	return append(body, gitproto.FlushPacket...)
}

// FindTip lists the refs that start with refPrefix, as a fetch does, and
// returns the tip of branch, which is oid.Zero if it is not listed.
func (e *Endpoint) FindTip(user *User, refPrefix, branch string) (tip oid.ID, isStale bool, err error) {
	if err := e.exchange(&request{user: user, path: "/info/refs?service=git-upload-pack", headers: version2Header}, ignoreReply); err != nil {
		return oid.Zero, false, err
	}
	body := encodeUploadCommand("ls-refs", "peel", "ref-prefix "+refPrefix)
	request := &request{user: user, path: "/git-upload-pack", headers: uploadHeaders, body: body, isReplyLarge: true}
	suffix := []byte(" refs/heads/" + branch + "\n")
	request.readStream = func(stream io.Reader) error {
		return scanWindows(stream, 2*oid.Size+len(suffix), func(window []byte) (isDone bool) {
			end := bytes.Index(window, suffix)
			return end >= 2*oid.Size && tip.UnmarshalText(window[end-2*oid.Size:end]) == nil
		})
	}
	err = e.exchange(request, func(header http.Header, _ []byte) error {
		isStale = isStaleReply(header)
		return nil
	})
	return tip, isStale, err
}

// FetchPack downloads what expected adds to known, verifies the pack's checksum, and returns its object count.
func (e *Endpoint) FetchPack(user *User, expected, known oid.ID) (objectCount int, err error) {
	body := encodeUploadCommand("fetch", "thin-pack", "ofs-delta", "no-progress",
		"want "+expected.String(), "have "+known.String(), "done")
	request := &request{user: user, path: "/git-upload-pack", headers: uploadHeaders, body: body}
	pack := packVerifier{hash: sha1.New()}
	request.readStream = func(stream io.Reader) error { return copyPack(stream, &pack) }
	if err := e.exchange(request, ignoreReply); err != nil {
		return 0, err
	}
	return pack.verify()
}

// DownloadClone downloads and discards the whole history of tip.
func (e *Endpoint) DownloadClone(user *User, tip oid.ID, timeout time.Duration) error {
	body := encodeUploadCommand("fetch", "thin-pack", "ofs-delta", "no-progress", "want "+tip.String(), "done")
	request := &request{user: user, path: "/git-upload-pack", headers: uploadHeaders, body: body, timeout: timeout}
	request.readStream = func(stream io.Reader) error { return copyPack(bufio.NewReaderSize(stream, 1<<16), io.Discard) }
	return e.exchange(request, ignoreReply)
}

// copyPack extracts the pack from the reply to a fetch command.
func copyPack(reply io.Reader, pack io.Writer) error {
	reader := gitproto.NewReader(reply)
	_, line, err := reader.ReadLine()
	if err != nil {
		return err
	}
	if string(line) != "packfile" {
		return fmt.Errorf("the reply to a fetch starts with %.300q", line)
	}
	return reader.CopySideband(pack, io.Discard)
}
