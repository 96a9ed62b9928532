package repo

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lockjson"
	"causal.example/causal/internal/storage/state"
)

const (
	// OutcomeRetention is the least time for which a request id returns its first outcome.
	OutcomeRetention = 30 * time.Minute
	// MaxRequestIDLength is the limit on a request id in bytes.
	MaxRequestIDLength = 128

	outcomeExpiryInterval = time.Minute
	fingerprintSize       = 8
)

// updateOnce is update for a request that returns a reply. If the request has
// an id, the reply is stored with the writes and answers every repetition.
func updateOnce[Reply any](ctx context.Context, s *Service, request Request, required state.Role, body any,
	evaluate func(*session) (Reply, error),
) (Reply, error) {
	return runUpdateOnce(request, body, func(attempt func(*session) error) error { return s.update(ctx, request, required, attempt) }, evaluate)
}

// updateFunc runs evaluate in a write session, possibly more than once.
type updateFunc func(evaluate func(*session) error) error

// runUpdateOnce is updateOnce with runUpdate instead of Service.update.
func runUpdateOnce[Reply any](request Request, body any, runUpdate updateFunc, evaluate func(*session) (Reply, error)) (Reply, error) {
	var reply Reply
	if len(request.RequestID) > MaxRequestIDLength || strings.ContainsRune(request.RequestID, 0) {
		return reply, api.Refusef(api.CodeInvalid, "A request id has at most %d bytes, and no NUL.", MaxRequestIDLength)
	}
	identity, err := identifyRequest(request, body)
	if err != nil {
		return reply, err
	}
	var refusal *api.Refusal
	err = runUpdate(func(current *session) (err error) {
		if request.RequestID == "" {
			reply, err = evaluate(current)
		} else {
			reply, err = evaluateOnce(current, &identity, evaluate)
		}
		if refusal, _ = errors.AsType[*api.Refusal](err); refusal != nil && refusal.IsFinal {
			return nil // The refusal is an outcome to commit.
		}
		return err
	})
	if err == nil && refusal != nil {
		return reply, refusal
	}
	return reply, err
}

// requestIdentity is zero for a request without an id.
type requestIdentity struct {
	key state.RequestKey
	// fingerprint is described at state.Outcome.
	fingerprint [fingerprintSize]byte
}

func identifyRequest(request Request, body any) (requestIdentity, error) {
	if request.RequestID == "" {
		return requestIdentity{}, nil
	}
	encodedBody, err := json.Marshal(body)
	var buffer [512]byte
	text := append(append(buffer[:0], request.Repository...), ' ')
	text = append(append(text, reflect.TypeOf(body).String()...), ' ')
	hash := sha256.Sum256(append(text, encodedBody...))
	key := state.NewRequestKey(request.Caller.Name, request.RequestID)
	return requestIdentity{key: key, fingerprint: [fingerprintSize]byte(hash[:])}, err
}

func evaluateOnce[Reply any](
	s *session, identity *requestIdentity, evaluate func(*session) (Reply, error),
) (reply Reply, err error) {
	key, fingerprint := identity.key, identity.fingerprint[:]
	outcome, exists := s.txn.FindOutcome(key)
	switch {
	case exists && !bytes.Equal(outcome.Fingerprint, fingerprint):
		return reply, api.Refusef(api.CodeInvalid,
			"Request id %q was already used for a different request.", s.request.RequestID)
	case exists && !outcome.IsRefused:
		stored := new(Reply)
		err = api.UnmarshalJSON(outcome.Reply, stored)
		if granted, isGrant := any(stored).(*api.LockList); isGrant {
			s.reportLocks(granted.Locks...)
		}
		return *stored, err
	case exists || s.request.IsRepeated:
		reply, err = evaluateRepetition(s, exists, evaluate)
	default:
		reply, err = evaluate(s)
	}
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && refusal.IsFinal && !exists {
		s.txn.PutOutcome(key, state.Outcome{Fingerprint: fingerprint, IsRefused: true})
	}
	// A reply without writes is an outcome too. Database.Update evaluates it again if the view is not current.
	if err != nil || (!s.txn.HasWrites() && !s.recordsOutcome && !s.isCurrent()) {
		return reply, err
	}
	encodedReply, err := lockjson.Append(nil, reply)
	s.txn.PutOutcome(key, state.Outcome{Fingerprint: fingerprint, Reply: encodedReply})
	return reply, err
}

// evaluateRepetition evaluates a request of which another attempt may still be in
// flight. A refusal from a current view is final and leaves no writes. isRefused
// reports that such a refusal is stored, so that evaluate only supplies the cause.
func evaluateRepetition[Reply any](
	s *session, isRefused bool, evaluate func(*session) (Reply, error),
) (reply Reply, err error) {
	err = s.txn.Try(func() (err error) {
		reply, err = evaluate(s)
		if err == nil && isRefused {
			return api.Refusef(api.CodeConflict, "Another attempt of this request was refused. Run the command again.")
		}
		return err
	})
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || !s.isCurrent() || refusal.Code.GetHTTPStatus() >= http.StatusInternalServerError {
		return reply, err
	}
	final := *refusal
	final.IsFinal = true
	return reply, &final
}

// periodTimer measures how long this process has known the current period of outcomes, which
// is at most the period's age. No wall clock enters it, so a wrong one cannot end a period early.
type periodTimer struct {
	isStarted bool
	period    uint64
	// firstUptime is the monotonic time at which the process first saw period.
	firstUptime time.Duration
}

// isExpired reports whether period has lasted for OutcomeRetention at uptime.
func (t *periodTimer) isExpired(period uint64, uptime time.Duration) bool {
	if !t.isStarted || period != t.period {
		*t = periodTimer{isStarted: true, period: period, firstUptime: uptime}
	}
	return uptime-t.firstUptime >= OutcomeRetention
}

// runOutcomeExpiry deletes old outcomes while this replica leads. Followers
// keep the timer too, so that a change of leader does not prolong a period.
func (s *Service) runOutcomeExpiry() {
	var timer periodTimer
	startTime := time.Now()
	s.runDeferrableTask(outcomeExpiryInterval, "expire request outcomes", func() error {
		status := s.getStatus()
		expire := func(txn *state.Txn) error {
			if timer.isExpired(txn.GetOutcomePeriod(), time.Since(startTime)) && status.Leader == status.Name {
				txn.StartOutcomePeriod()
			}
			return nil
		}
		if status.Leader != status.Name {
			_, err := s.database.Evaluate(expire)
			return err
		}
		_, err := s.database.Update(s.ctx, expire)
		return err
	})
}

// runDeferrableTask is runPeriodically for a task whose command must not complete a recovery that may be a mistake.
func (s *Service) runDeferrableTask(interval time.Duration, name string, task func() error) {
	s.runPeriodically(interval, name, func() error {
		if s.getStatus().IsRecoveryPending {
			return nil
		}
		return task()
	})
}

// runPeriodically calls task until the service closes, and logs its failures.
func (s *Service) runPeriodically(interval time.Duration, name string, task func() error) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		if err := task(); err != nil && s.ctx.Err() == nil {
			s.logger.Warn("background task failed and will be retried", "task", name, "error", err)
		}
	}
}

// omitIDIf keeps a dry run, which a repetition cannot make harmful, from storing its reply.
func (r Request) omitIDIf(isDryRun bool) Request {
	if isDryRun {
		r.RequestID = ""
	}
	return r
}
