package submit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// submitPath is the peer route whose body is a forwardedSubmit and then the pack.
const submitPath = "/v1/submit"

// submitSpacePath is the peer route that answers hasSpaceForSubmits for a repository.
const submitSpacePath = "/v1/submit-space"

// fullDiskBackoff is how long a leader declines submits after one did not fit on its disk.
const fullDiskBackoff = 10 * time.Minute

// forwardedSubmitTimeout bounds each wait of a forwarded submit for the budget.
const forwardedSubmitTimeout = 30 * time.Minute

type forwardedSubmit struct {
	Repository string           `json:"repository"`
	Caller     state.Caller     `json:"caller"`
	Command    gitproto.Command `json:"command"`
	Options    []string         `json:"options"`
	// Uploads is empty beside a large pack, during whose transfer a replica could lose its disk and rejoin.
	Uploads lfssync.Confirmation `json:"uploads"`
	// MayDecline is set if the sender still has the pack.
	MayDecline bool `json:"may_decline"`
	// FenceVersion is the sender's version of the caller's state.SubmitFence, or nil if it cannot repeat the submit.
	FenceVersion *uint64 `json:"fence_version,omitempty"`
}

type submitReply struct {
	Messages []string     `json:"messages"`
	Refusal  *api.Refusal `json:"refusal,omitempty"`
	// IsDeclined reports that the leader has not landed the submit and never will: it lacks disk space, or is fenced.
	IsDeclined bool `json:"is_declined,omitempty"`
}

// RouteSubmit sends a submit to the leader, so that all offices share one
// sequencer. If the leader is unknown or degraded, does not answer or lacks disk space, it runs here.
func (s *Service) RouteSubmit(ctx context.Context, request evaluation.Request, input push.Input, options push.Options) ([]string, error) {
	status := s.GetStatus()
	index := slices.IndexFunc(status.Members, func(member consensus.MemberStatus) bool { return member.Name == status.Leader })
	if status.Leader == status.Name || index < 0 || !status.HasQuorum || !status.Members[index].IsReachable || status.Members[index].IsDegraded {
		return s.runSubmit(ctx, request, input, options, true)
	}
	start, isSmall, err := push.ReadPackStart(input.Pack)
	if err != nil {
		return nil, err
	}
	openPack, isRepeatable := func() io.Reader { return bytes.NewReader(start) }, true
	if !isSmall {
		spool, err := s.spoolPack(request.Repository, io.MultiReader(bytes.NewReader(start), input.Pack))
		if err != nil {
			return nil, err
		}
		defer spool.Close()
		openPack, isRepeatable = spool.NewReader, spool.IsComplete()
	}
	input.Pack = openPack()
	leader := peer.Address{Name: status.Leader, HostPort: status.Members[index].Address}
	reply, err := s.forwardSubmit(ctx, leader, request, input, isSmall, isRepeatable)
	input.Pack = openPack()
	switch {
	case err != nil:
	case reply.IsDeclined:
		return s.runSubmit(ctx, request, input, options, true)
	case reply.Refusal == nil:
		var pack io.Reader
		if isRepeatable {
			pack = openPack()
		}
		if err = s.receiveLandedSubmit(ctx, request.Repository, reply.Messages, pack); err == nil {
			return reply.Messages, nil
		}
		// A provisional repetition keeps the commits in this office's tip, and its replay adds nothing.
	case reply.Refusal.Code == api.CodeNoQuorum && isRepeatable:
		// The leader is stopping or cut off, which says nothing about this replica.
		return s.runSubmit(ctx, request, input, options, true)
	case reply.Refusal.Code != api.CodeOutcomeUnknown:
		return nil, reply.Refusal
	}
	unknown := api.Refusef(api.CodeOutcomeUnknown,
		"The submit may or may not have landed: replica %s did not confirm it.\nIt is safe to submit again.", leader.Name)
	if !isRepeatable {
		return nil, unknown
	}
	// Without a majority the submit can only become provisional, and its replay adds nothing if the first has landed.
	fenceErr := s.Evaluator.RewriteMarkers(ctx, request.GetSubmitFence())
	if fenceErr != nil && (ctx.Err() != nil || s.GetStatus().HasQuorum) {
		return nil, unknown
	}
	s.Logger.Warn("running a submit that the leader did not confirm", "repository", request.Repository, "leader", leader.Name)
	messages, err := s.runSubmit(ctx, request, input, options, true)
	if err == nil || fenceErr == nil && provesUnlanded(err) {
		return messages, err
	}
	s.Logger.Warn("a submit that the leader did not confirm failed here too", "repository", request.Repository, "error", err)
	return nil, unknown
}

// provesUnlanded reports whether a submit that has landed cannot get err. Such a submit adds nothing, so it has no
// conflict and no refused file. Other errors may precede that check.
func provesUnlanded(err error) bool {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	return isRefusal && (refusal.Code.GetHTTPStatus() == http.StatusConflict || refusal.Path != "")
}

func (s *Service) spoolPack(name string, pack io.Reader) (*gitstore.Spool, error) {
	repository, err := s.Objects.Git.GetRepository(name)
	if err != nil {
		return nil, err
	}
	spool, err := repository.SpoolPack(pack)
	if err != nil && !errors.Is(err, gitstore.ErrStorage) {
		return nil, push.RefuseIncompletePack(err)
	}
	return spool, err
}

func (s *Service) forwardSubmit(ctx context.Context, leader peer.Address, request evaluation.Request, push push.Input, isSmall, isRepeatable bool) (submitReply, error) {
	forwarded := forwardedSubmit{
		Repository: request.Repository, Caller: request.Caller, Command: push.Commands[0], Options: push.Options, MayDecline: isSmall,
	}
	if isSmall {
		// After an error the leader asks the stores itself.
		forwarded.Uploads, _ = s.Objects.LFS.ConfirmRecentUploads(request.Repository, request.Caller.Name)
	}
	if isRepeatable {
		version, err := s.readSubmitFence(request)
		if err != nil {
			return submitReply{}, err
		}
		forwarded.FenceVersion = &version
	}
	header, err := json.Marshal(forwarded)
	if err != nil {
		return submitReply{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pack := &progressReader{Reader: push.Pack}
	go func() {
		s.waitForStalledLeader(ctx, leader.Name, pack, isRepeatable)
		cancel()
	}()
	send := s.Network.Do
	if isSmall {
		send = s.Network.DoUrgent
	} else {
		// A large pack can be read only once.
		var hasSpace bool
		if err := s.Network.Call(ctx, leader, submitSpacePath, request.Repository, &hasSpace); err == nil && !hasSpace {
			return submitReply{IsDeclined: true}, nil
		}
	}
	response, err := send(ctx, leader, http.MethodPost, submitPath, io.MultiReader(bytes.NewReader(header), pack))
	if err != nil {
		return submitReply{}, err
	}
	defer response.Body.Close()
	if err := peer.CheckResponse(response); err != nil {
		return submitReply{}, err
	}
	var reply submitReply
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}

// hasSpaceForSubmits reports whether this replica should run other offices' submits to repository.
func (s *Service) hasSpaceForSubmits(repository string) bool {
	failedAt := s.submitDiskFullAt.Load()
	return (failedAt == nil || time.Since(*failedAt) > fullDiskBackoff) && s.Objects.Git.HasSpaceForPacks(repository)
}

func (s *Service) handleSubmitSpaceCall(_ context.Context, _, repository string) (bool, error) {
	return s.hasSpaceForSubmits(repository), nil
}

func (s *Service) newSubmitHandler() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var forwarded forwardedSubmit
		decoder := json.NewDecoder(httpRequest.Body)
		err := decoder.Decode(&forwarded)
		options, optionsErr := push.ParseOptions(forwarded.Options)
		if err = cmp.Or(err, optionsErr); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		if forwarded.MayDecline && !s.hasSpaceForSubmits(forwarded.Repository) {
			_ = json.NewEncoder(writer).Encode(submitReply{IsDeclined: true}) // After a lost reply, the caller runs it too.
			return
		}
		request := evaluation.Request{Repository: forwarded.Repository, Caller: forwarded.Caller, SubmitFenceVersion: forwarded.FenceVersion}
		request.OpenAnswers().AddConfirmation(forwarded.Uploads.GCEpoch, forwarded.Uploads.Objects, nil)
		push := push.Input{Commands: []gitproto.Command{forwarded.Command}, Pack: io.MultiReader(decoder.Buffered(), httpRequest.Body)}
		ctx := s.Budget.OpenAccount(httpRequest.Context(), request.Caller.Name, forwardedSubmitTimeout)
		defer budget.ReleaseMemory(ctx)
		var reply submitReply
		err = panics.Catch(func() (err error) {
			reply.Messages, err = s.runSubmit(ctx, request, push, options, false)
			return err
		})
		if errors.Is(err, evaluation.ErrSubmitFenced) {
			reply.IsDeclined, err = true, nil
		}
		if diskspace.IsFull(err) {
			s.submitDiskFullAt.Store(new(time.Now()))
		}
		if s.Background.GetContext().Err() != nil && api.GetCode(err) == api.CodeUnavailable {
			// The stop has ended a wait, and the sender can run the submit itself.
			err = state.RefuseWithoutQuorum(s.Background.GetContext().Err())
		}
		if err = evaluation.ConvertError(err); err != nil && !errors.As(err, &reply.Refusal) {
			s.Logger.Error("forwarded submit failed", "repository", request.Repository, "error", err)
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(writer).Encode(reply) // The caller treats a lost reply as an unknown outcome.
	})
}
