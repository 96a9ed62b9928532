package httpapi

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/feed"
	"causal.example/causal/internal/server/gzipsegment"
)

const (
	// watchStallTimeout drops a watcher that stops reading. It resumes from its cursor.
	watchStallTimeout = 5 * time.Second
	// maxUnsentWatchBytes is about two events of a whole scope at 4,000 lock requests a second.
	maxUnsentWatchBytes = 32 << 10
	// watchExpiryInterval is how often an open stream checks whether its token has expired.
	watchExpiryInterval = time.Second
)

// parsePrefix converts a typed path prefix to the start of a file key.
func parsePrefix(typedPrefix string) (filekey.Key, error) {
	if strings.Trim(typedPrefix, `/\`) == "" || typedPrefix == "./" {
		return "", nil
	}
	// The added character keeps a trailing separator or dot from being cleaned away.
	cleaned, err := filekey.CleanPath(typedPrefix + "_")
	if err != nil {
		return "", api.Refusef(api.CodeInvalid, "Prefix %.200q does not begin a path inside the repository.", typedPrefix)
	}
	return filekey.FromPath(strings.TrimSuffix(cleaned, "_")), nil
}

func parseFeedQuery(call *exchange) (feed.Query, error) {
	prefix, err := parsePrefix(call.getParameter("prefix"))
	return feed.Query{
		Repository: call.repository, Scope: call.getParameter("scope"), Prefix: prefix,
		// An EventSource reconnects to its first URL, so the header is the newer cursor.
		Cursor: cmp.Or(call.request.Header.Get("Last-Event-ID"), call.getParameter("cursor")),
	}, err
}

func (h *Handler) listChanges(call *exchange) error {
	query, err := parseFeedQuery(call)
	if err != nil {
		return err
	}
	changes, isStale, err := h.feed.GetChanges(call.ctx, query)
	if err == nil && !isStale {
		isStale = h.config.Repo.Withdrawals.KeepShownLocks(call.ctx, call.getRepoRequest()) != nil
	}
	if err == nil && isStale {
		err = h.config.Repo.Withdrawals.RefuseWithdrawableLocks(call.ctx, call.getRepoRequest(), newLockIDMatcher(changes))
	}
	call.markStale(isStale)
	if err != nil {
		return err
	}
	// The state that was read may be newer than the one that admitted the request.
	if err := h.authorize(call, accessRead); err != nil {
		return err
	}
	envelope, err := json.Marshal(changes.Envelope)
	if err != nil {
		return err
	}
	call.setJSONContentType()
	beforeRecords, afterRecords, _ := strings.Cut(string(envelope), "[]")
	isLong := slices.ContainsFunc(changes.Records, func(run *feed.Message) bool { return len(run.Text) >= minCompressedSize })
	writer := newFragmentWriter(call, isLong)
	writer.writeText(beforeRecords + "[")
	for index, run := range changes.Records {
		if index > 0 {
			writer.writeFragment(commaFragment)
		}
		writer.writeEncoded(run.Text, run.GetSegment)
	}
	writer.writeText("]" + afterRecords + "\n")
	return writer.finish()
}

// newLockIDMatcher returns a function that reports whether changes may have a lock. Its first call decodes the records.
func newLockIDMatcher(changes feed.Changes) func(lockID string) bool {
	decodeLockIDs := sync.OnceValues(func() (map[string]bool, error) {
		hasLock := map[string]bool{}
		for _, run := range changes.Records {
			var records []api.Record
			if err := json.Unmarshal(slices.Concat([]byte("["), run.Text, []byte("]")), &records); err != nil {
				return nil, err
			}
			for _, record := range records {
				hasLock[record.LockID] = true
			}
		}
		return hasLock, nil
	})
	return func(lockID string) bool {
		hasLock, err := decodeLockIDs()
		return err != nil || hasLock[lockID]
	}
}

func (h *Handler) watchChanges(call *exchange) error {
	query, err := parseFeedQuery(call)
	if err != nil {
		return err
	}
	stream := &eventStream{handler: h, call: call, authenticatedAt: time.Now()}
	err = h.feed.Watch(call.ctx, query, stream)
	if call.status == 0 {
		return err
	}
	// The client reconnects whatever the cause, and is then told it if it persists.
	h.config.Logger.Debug("watch ended", "user", call.caller.Name, "cause", err)
	if stream.compressor != nil {
		_ = stream.compressor.Close()
	}
	return nil
}

// eventStream is the reply to a watch.
type eventStream struct {
	handler          *Handler
	call             *exchange
	compressor       *gzipsegment.Writer
	authenticatedAt  time.Time
	hasLimitedBuffer bool
}

// SendMessage implements feed.Sink.
func (s *eventStream) SendMessage(message *feed.Message) (err error) {
	if err := s.handler.config.Repo.Withdrawals.KeepShownLocks(s.call.ctx, s.call.getRepoRequest()); err != nil {
		return err
	}
	if err := s.checkAccess(); err != nil {
		return err
	}
	if s.call.status == 0 {
		s.writeHeader()
	}
	if s.compressor != nil {
		err = s.compressor.WriteSegment(message.GetSegment())
	} else {
		_, err = s.call.Write(message.Text)
	}
	if err != nil || message.HasMore {
		return err
	}
	if err := s.call.flush(); err != nil {
		return err
	}
	// The client's view is current from here on, so a delay would count against the deadline of each release.
	s.call.pacer = nil
	s.limitSendBuffer()
	return nil
}

// AbortWrite implements feed.Sink.
func (s *eventStream) AbortWrite() { _ = s.call.controller.SetWriteDeadline(time.Now()) }

// limitSendBuffer lets the feed notice a slow client. The kernel would otherwise accept megabytes,
// which are half a minute of changes. It follows the backlog, which a slow client may take its time for.
func (s *eventStream) limitSendBuffer() {
	if s.hasLimitedBuffer {
		return
	}
	s.hasLimitedBuffer = true
	connection := s.call.ctx.Value(connectionKey{})
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		connection = secure.NetConn()
	}
	if plain, isSocket := connection.(syscall.Conn); isSocket {
		if socket, err := plain.SyscallConn(); err == nil {
			limitUnsentBytes(socket, maxUnsentWatchBytes)
		}
	}
}

// connectionKey finds a request's net.Conn in its context.
type connectionKey struct{}

func (s *eventStream) writeHeader() {
	s.call.writeTimeout = watchStallTimeout
	s.call.setContentType("text/event-stream")
	s.call.Header().Set("X-Accel-Buffering", "no") // Disables buffering in nginx.
	// The connection ends with the stream. Chunks would make three system calls of a long event's one.
	s.call.Header().Set("Transfer-Encoding", "identity")
	if s.call.negotiateGzip() {
		s.compressor = gzipsegment.NewWriter(s.call)
	}
}

// checkAccess precedes every message, so none reports a change that followed a revocation.
func (s *eventStream) checkAccess() error {
	if time.Since(s.authenticatedAt) < watchExpiryInterval {
		return s.handler.authorize(s.call, accessRead)
	}
	s.authenticatedAt = time.Now()
	return s.handler.checkAccess(s.call, accessRead)
}
