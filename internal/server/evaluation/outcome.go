package evaluation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lockjson"
	"causal.example/causal/internal/storage/state"
)

const (
	// MaxRequestIDLength is the limit on a request id in bytes.
	MaxRequestIDLength = 128

	fingerprintSize = 8
)

// UpdateOnce is Evaluator.Update for a request that returns a reply. If the request has
// an id, the reply is stored with the writes and answers every repetition.
func UpdateOnce[Reply any](ctx context.Context, s *Evaluator, request Request, required state.Role, body any,
	evaluate func(*Session) (Reply, error),
) (Reply, error) {
	return RunUpdateOnce(request, body, func(attempt func(*Session) error) error { return s.Update(ctx, request, required, attempt) }, evaluate)
}

// UpdateFunc runs evaluate in a write session, possibly more than once.
type UpdateFunc func(evaluate func(*Session) error) error

// RunUpdateOnce is UpdateOnce with runUpdate instead of Evaluator.Update.
func RunUpdateOnce[Reply any](request Request, body any, runUpdate UpdateFunc, evaluate func(*Session) (Reply, error)) (Reply, error) {
	var reply Reply
	if len(request.RequestID) > MaxRequestIDLength || strings.ContainsRune(request.RequestID, 0) {
		return reply, api.Refusef(api.CodeInvalid, "A request id has at most %d bytes, and no NUL.", MaxRequestIDLength)
	}
	identity, err := identifyRequest(request, body)
	if err != nil {
		return reply, err
	}
	var refusal *api.Refusal
	err = runUpdate(func(current *Session) (err error) {
		if current.Request.RequestID == "" {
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
	s *Session, identity *requestIdentity, evaluate func(*Session) (Reply, error),
) (reply Reply, err error) {
	key, fingerprint := identity.key, identity.fingerprint[:]
	outcome, exists := s.Txn.FindOutcome(key)
	switch {
	case exists && !bytes.Equal(outcome.Fingerprint, fingerprint):
		return reply, api.Refusef(api.CodeInvalid,
			"Request id %q was already used for a different request.", s.Request.RequestID)
	case exists && !outcome.IsRefused:
		stored := new(Reply)
		err = api.UnmarshalJSON(outcome.Reply, stored)
		if granted, isGrant := any(stored).(*api.LockList); isGrant {
			s.ReportLocks(granted.Locks...)
		}
		return *stored, err
	case exists || s.Request.IsRepeated:
		reply, err = evaluateRepetition(s, exists, evaluate)
	default:
		reply, err = evaluate(s)
	}
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && refusal.IsFinal && !exists {
		s.Txn.PutOutcome(key, state.Outcome{Fingerprint: fingerprint, IsRefused: true})
	}
	// A reply without writes is an outcome too. Database.Update evaluates it again if the view is not current.
	if err != nil || (!s.Txn.HasWrites() && !s.RecordsOutcome && !s.IsCurrent()) {
		return reply, err
	}
	encodedReply, err := lockjson.Append(nil, reply)
	s.Txn.PutOutcome(key, state.Outcome{Fingerprint: fingerprint, Reply: encodedReply})
	return reply, err
}

// evaluateRepetition evaluates a request of which another attempt may still be in
// flight. A refusal from a current view is final and leaves no writes. isRefused
// reports that such a refusal is stored, so that evaluate only supplies the cause.
func evaluateRepetition[Reply any](
	s *Session, isRefused bool, evaluate func(*Session) (Reply, error),
) (reply Reply, err error) {
	err = s.Txn.Try(func() (err error) {
		reply, err = evaluate(s)
		if err == nil && isRefused {
			return api.Refusef(api.CodeConflict, "Another attempt of this request was refused. Run the command again.")
		}
		return err
	})
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || !s.IsCurrent() || refusal.Code.GetHTTPStatus() >= http.StatusInternalServerError {
		return reply, err
	}
	final := *refusal
	final.IsFinal = true
	return reply, &final
}

// OmitIDIf keeps a dry run, which a repetition cannot make harmful, from storing its reply.
func (r Request) OmitIDIf(isDryRun bool) Request {
	if isDryRun {
		r.RequestID = ""
	}
	return r
}
