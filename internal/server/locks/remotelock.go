package locks

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"net/http"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

// A replica without room for a repository's Git objects has a peer evaluate its lock requests. The peer commits
// nothing: it returns the command, and the client's replica proposes it. So the grant is fenced, withdrawn
// and checked for lateness like any other of that replica, and a late or lost evaluation has no effect.
// A branch registration takes the same route.

// LockEvaluationPath is the peer route of ServeLockEvaluation. Its bodies are in gob, since a path may not be UTF-8.
const LockEvaluationPath = "/v1/evaluate-lock"

// lockEvaluationTimeout bounds each wait of a peer's evaluation for the budget.
const lockEvaluationTimeout = 8 * time.Second

type remoteLockRequest struct {
	Request evaluation.Request
	Body    api.LockRequest
	// Registration, if set, is evaluated instead of Body.
	Registration *api.RegisterBranchRequest
}

// lockEvaluation is the result of a lock request in a current view. It holds only if Command, unless it is empty, commits.
type lockEvaluation struct {
	Command []byte
	Grant   *withdrawal.Grant
	Reply   api.LockList
	// Branch is the reply to a registration.
	Branch  api.Branch
	Refusal *api.Refusal
	// IsLate reports that Refusal is errLateRequest.
	IsLate bool
}

func (e *lockEvaluation) getError() error {
	switch {
	case e.IsLate:
		return errLateRequest
	case e.Refusal != nil:
		return e.Refusal
	}
	return nil
}

// lockThroughPeer is lockLocally with evaluations at substitute, or at another peer if it does not answer.
func (s *Service) lockThroughPeer(
	ctx context.Context, substitute peer.Address, request evaluation.Request, body api.LockRequest,
) (api.LockList, *withdrawal.Grant, error) {
	evaluation, err := s.updateThroughPeer(ctx, substitute, remoteLockRequest{Request: request, Body: body})
	return evaluation.Reply, evaluation.Grant, err
}

// updateThroughPeer repeats the evaluation of remote until its command commits. If the proposal fails, the result has only its Grant.
func (s *Service) updateThroughPeer(ctx context.Context, substitute peer.Address, remote remoteLockRequest) (*lockEvaluation, error) {
	remote.Request.LacksReservation = false // The peer cannot report a missing one.
	for {
		var evaluation *lockEvaluation
		var err error
		substitute, err = s.Objects.Git.TrySubstitutes(ctx, substitute, func(address peer.Address) (err error) {
			evaluation, err = s.requestLockEvaluation(ctx, address, remote)
			return err
		})
		if err != nil {
			s.Logger.Warn("a peer did not evaluate a lock request", "repository", remote.Request.Repository, "peer", substitute.Name, "error", err)
			return &lockEvaluation{}, api.Refusef(api.CodeUnavailable,
				"The disk of replica %s is full, and replica %s did not answer for it. Nothing was locked. Run the command again.",
				s.GetStatus().Name, substitute.Name)
		}
		if len(evaluation.Command) == 0 {
			// KeepLocksInRefusal reads the local state, which must have the locks that the peer saw.
			if err := s.Database.ReadBarrier(ctx); err != nil {
				return &lockEvaluation{}, err
			}
			evaluation.Grant = nil
			return evaluation, evaluation.getError()
		}
		isCommitted, err := s.Database.CommitPrepared(ctx, evaluation.Command)
		if err != nil {
			return &lockEvaluation{Grant: evaluation.Grant}, err
		}
		if isCommitted {
			return evaluation, evaluation.getError()
		}
	}
}

func (s *Service) requestLockEvaluation(ctx context.Context, substitute peer.Address, remote remoteLockRequest) (*lockEvaluation, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(&remote); err != nil {
		return nil, err
	}
	httpRequest, err := peer.NewRequest(ctx, http.MethodPost, LockEvaluationPath, &encoded)
	if err != nil {
		return nil, err
	}
	response, err := s.Objects.Peers.SendPeerRequest(substitute, httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := peer.CheckResponse(response); err != nil {
		return nil, err
	}
	evaluation := &lockEvaluation{Reply: api.LockList{Locks: []api.Lock{}}} // gob omits an empty slice.
	return evaluation, gob.NewDecoder(response.Body).Decode(evaluation)
}

// ServeLockEvaluation evaluates a lock request for the calling peer.
func (s *Service) ServeLockEvaluation(writer http.ResponseWriter, httpRequest *http.Request) {
	var remote remoteLockRequest
	if err := gob.NewDecoder(httpRequest.Body).Decode(&remote); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx := s.Budget.OpenAccount(httpRequest.Context(), remote.Request.Caller.Name, lockEvaluationTimeout)
	defer budget.ReleaseMemory(ctx)
	var result lockEvaluation
	prepareUpdate := func(evaluate func(*evaluation.Session) error) (err error) {
		result.Command, err = s.prepareCommand(ctx, remote.Request, evaluate)
		return err
	}
	err := panics.Catch(func() (err error) {
		if remote.Registration != nil {
			result.Branch, err = evaluateRegistration(remote.Request, *remote.Registration, prepareUpdate)
			return err
		}
		result.Reply, result.Grant, err = evaluateLock(remote.Request, remote.Body, peer.GetCallerName(httpRequest), nil, prepareUpdate)
		return err
	})
	if result.IsLate = errors.Is(err, errLateRequest); err != nil && !errors.As(err, &result.Refusal) {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = gob.NewEncoder(writer).Encode(&result) // The caller notices a short reply.
}

// prepareCommand is Evaluator.Update for a writer that returns the command instead of committing it.
func (s *Service) prepareCommand(ctx context.Context, request evaluation.Request, evaluate func(*evaluation.Session) error) (command []byte, err error) {
	err = s.Evaluator.SupplyNeeds(ctx, &request, func() (err error) {
		command, err = s.Database.PrepareCommand(ctx, func(txn *state.Txn) error {
			current, err := s.Evaluator.BeginWrite(ctx, request, txn, state.RoleWrite)
			if err != nil {
				return err
			}
			return budget.Compute(ctx, func() error { return evaluate(current) })
		})
		return err
	})
	return command, evaluation.ConvertError(err)
}
