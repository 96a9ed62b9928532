package httpapi

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/push"
)

const (
	// keepaliveInterval is the longest silence while a push is evaluated. It keeps the
	// reply above 1 byte per second, the lowest value of Git's http.lowSpeedLimit.
	keepaliveInterval = 2 * time.Second
	// maxDiscardedPackSize limits how much of a refused push is read and
	// discarded. Git reads no reply before it has sent the whole pack.
	maxDiscardedPackSize = 16 << 30
	// maxExplainedRefs is the number of refs whose reason repeats the refusal's first line.
	maxExplainedRefs = 1000
)

func (h *Handler) receivePack(call *exchange) error { return h.answerPush(call, h.runPush) }

// pushFunc decides a push, and returns the lines to show to the pusher.
type pushFunc func(call *exchange, request *gitproto.PushRequest, pack io.Reader) ([]string, error)

// answerPush answers 200 once it has the command list: Git shows a refusal
// only if it arrives as a status report.
func (h *Handler) answerPush(call *exchange, run pushFunc) error {
	source, err := call.openGitBody()
	if err != nil {
		return err
	}
	call.readTimeout = packTimeout
	body := bufio.NewReader(source)
	request, err := gitproto.ReadPushRequest(body)
	if err != nil {
		return err
	}
	call.setContentType("application/x-git-receive-pack-result")
	if len(request.Commands) == 0 {
		return nil
	}
	messages, err := run(call, request, body)
	var refusal *api.Refusal
	if err != nil {
		refusal = h.convertError(call, err)
	}
	// If the rest cannot be read, the write below fails or goes unread.
	_, _ = io.CopyN(io.Discard, call, maxDiscardedPackSize)
	if refusal != nil && !request.HasReportStatus {
		return refusal
	}
	report := buildReport(request.Commands, messages, refusal)
	report.Messages = call.renderMessages(report.Messages)
	if refusal != nil && call.request.Header.Get(api.RemediesHeader) != "" {
		// The line is sent even without remedies, so that no line with a user's text is the last one.
		remedies, _ := json.Marshal(refusal.Remedies) // Strings always encode.
		report.Messages = append(report.Messages, api.RemediesPrefix+string(remedies))
	}
	_, err = call.Write(request.AppendReport(nil, report))
	return err
}

func (h *Handler) runPush(call *exchange, request *gitproto.PushRequest, pack io.Reader) ([]string, error) {
	if request.HasSideband {
		defer startKeepalives(call, gitproto.KeepalivePacket)()
	}
	input := push.Input{Commands: request.Commands, Options: request.Options}
	if request.HasPack() {
		input.Pack = pack
	}
	messages, err := h.config.Repo.Receiver.Push(call.ctx, call.getRepoRequest(), input)
	if err == nil {
		h.config.Repo.Advertiser.RecordAcknowledgements(call.repository, input.Commands)
	}
	return messages, err
}

// startKeepalives writes keepalive after each keepaliveInterval in which the
// server neither read nor awaited request bytes, until stop is called. A proxy
// may stop forwarding the request once the reply has begun.
func startKeepalives(call *exchange, keepalive string) (stop func()) {
	// HTTP/2 is always full duplex, and reports that it cannot be enabled.
	_ = call.controller.EnableFullDuplex()
	var mutex sync.Mutex
	var timer *time.Timer
	isStopped, lastByteCount := false, call.readByteCount.Load()

	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(keepaliveInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isStopped {
			return
		}
		if byteCount := call.readByteCount.Load(); byteCount != lastByteCount || call.isReading.Load() {
			lastByteCount = byteCount
		} else if _, err := (flushingWriter{call}).Write([]byte(keepalive)); err != nil {
			return
		}
		timer.Reset(keepaliveInterval)
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}

// buildReport gives every ref the same outcome, because a push is atomic. A
// reason starts with the refusal's code, for programs that wrap git push.
func buildReport(commands []gitproto.Command, messages []string, refusal *api.Refusal) gitproto.Report {
	report := gitproto.Report{Refs: make([]gitproto.RefStatus, len(commands)), Messages: messages}
	var reason string
	if refusal != nil {
		summary, _, _ := strings.Cut(refusal.Message, "\n")
		reason = string(refusal.Code) + ": " + summary
		report.Messages = []string{refusal.Message}
		if len(refusal.Files) > explain.MaxListedFiles {
			report.Messages = append(report.Messages, explain.StatusAdvice)
		}
		report.Messages = append(report.Messages, messages...)
	}
	for index, command := range commands {
		if refusal != nil && index == maxExplainedRefs {
			reason = string(refusal.Code) + ": see above"
		}
		report.Refs[index] = gitproto.RefStatus{Ref: command.Ref, Reason: reason}
	}
	return report
}
