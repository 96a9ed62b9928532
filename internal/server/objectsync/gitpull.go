package objectsync

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
)

// pullSlotCount is the number of concurrent pulls for large pushes to one
// repository. A repair takes all slots: it is often after the same bytes.
const pullSlotCount = 8

// maxRequestIDCount keeps the wants and the haves of a repair within peer.MaxCallBytes.
const maxRequestIDCount = 500_000

// gitRequest asks for what Wants reach and Haves do not.
type gitRequest struct {
	Repository string   `json:"repository"`
	Wants      []oid.ID `json:"wants"`
	Haves      []oid.ID `json:"haves,omitempty"`
}

// ReplicateGit returns once this replica and a majority of the voters have
// wants, with all that they reach, durably. The local store must have them
// already. haves are accepted commits that the peers probably have.
//
// As with ConfirmLFS, the result holds for the GC epoch read before the call.
func (s *Service) ReplicateGit(ctx context.Context, name string, wants, haves []oid.ID) error {
	defer budget.Pause(ctx)()
	repository, err := s.openGitRepository(name)
	if err != nil {
		return err
	}
	current := s.getCluster()
	if !current.HasQuorum {
		return errQuorumLost
	}
	if err := repository.confirmObjects(ctx, wants); err != nil {
		return err
	}
	ctx, cancel := s.cancelOnQuorumLoss(ctx)
	defer cancel()
	request := gitRequest{Repository: name, Wants: wants, Haves: haves}
	return s.callMajority(ctx, current, current.countVoters(s.config.Name), pathReplicateGit, request)
}

// callMajority calls path on the voting peers until their successes and voterCount add up to a majority.
func (s *Service) callMajority(ctx context.Context, current cluster, voterCount int, path string, request gitRequest) error {
	replies := broadcast(s, current.listVotingPeers(), func(address peer.Address) (struct{}, error) {
		return callPeer[struct{}](ctx, s, address, path, request)
	})
	var failures error
	for voterCount < current.getMajoritySize() {
		answer, ok := <-replies
		if !ok {
			return s.newUnavailableError(ctx, failures, "%d of %d voters stored the Git objects", voterCount, len(current.voters))
		}
		if failures = errors.Join(failures, answer.err); answer.err == nil {
			voterCount++
		}
	}
	return nil
}

func (s *Service) handleReplicateGit(ctx context.Context, callerName string, request gitRequest) (struct{}, error) {
	repository, err := s.openGitRepository(request.Repository)
	if err != nil {
		return struct{}{}, err
	}
	peers := s.getCluster().peers
	callerIndex := slices.IndexFunc(peers, func(address peer.Address) bool { return address.Name == callerName })
	if callerIndex < 0 {
		return struct{}{}, fmt.Errorf("replica %s is not a known member", callerName)
	}
	if _, err := s.listUnreceived(ctx, repository, request.Haves, false); err != nil {
		return struct{}{}, err
	}
	err = s.runPull(ctx, repository, 1, func(ctx context.Context) error {
		haves := request.Haves
		if len(haves) == 0 || len(repository.listAbsent(haves)) > 0 {
			haves = s.listHaves(ctx, repository)
		}
		return s.pullPack(ctx, repository, peers[callerIndex], request.Wants, haves)
	})
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, repository.confirmObjects(ctx, request.Wants)
}

// confirmObjects checks that ids are present and makes them durable. It waits for
// a running prune, which may have raised the GC epoch before the push read it.
func (r *gitRepository) confirmObjects(ctx context.Context, ids []oid.ID) error {
	if err := r.pruneSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	r.pruneSlot.Release(1)
	if absent := r.listAbsent(ids); len(absent) > 0 {
		return &gitstore.MissingObjectError{ID: absent[0]}
	}
	return r.Flush()
}

// runPull runs pull once slotCount slots are free. A pull that has begun outlives
// ctx, so that requests with short deadlines cannot keep restarting a long one.
func (s *Service) runPull(ctx context.Context, repository *gitRepository, slotCount int64, pull func(context.Context) error) error {
	if repository.pullSlots.Acquire(ctx, slotCount) == nil {
		result := make(chan error, 1)
		s.spawn(func() {
			defer repository.pullSlots.Release(slotCount)
			result <- pull(s.ctx)
		})
		if err, ok := receiveBefore(ctx, result, nil); ok {
			return err
		}
	}
	return s.newUnavailableError(ctx, nil, "this replica is still fetching Git objects")
}

// pullFromPeers fetches those of wants that are absent, nearest peer first. The error is a
// *gitstore.MissingObjectError only if the leader and a voter of every majority lack one too, or with
// needsEveryMember, if all members do.
func (s *Service) pullFromPeers(ctx context.Context, repository *gitRepository, wants []oid.ID, needsEveryMember bool) error {
	if wants = repository.listAbsent(wants); len(wants) == 0 {
		return nil
	}
	current := s.getCluster()
	queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request := gitRequest{Repository: repository.name, Wants: wants}
	replies := broadcast(s, current.peers, func(address peer.Address) ([]oid.ID, error) {
		return callPeer[[]oid.ID](queryCtx, s, address, pathFindGit, request)
	})
	var pullErr error
	var timeout <-chan time.Time
	answers := answerSet{s.config.Name: nil}
	isConclusive := func() bool { return answers.hasAnswered(current.Leader) && answers.coversEveryMajority(current) }
	for found, ok := receiveBefore(ctx, replies, timeout); ok; found, ok = receiveBefore(ctx, replies, timeout) {
		if answers[found.address.Name] = found.err; found.err == nil && len(found.output) > 0 {
			pullErr = errors.Join(pullErr, s.runPull(ctx, repository, pullSlotCount, func(ctx context.Context) error {
				// A pull that has just ended may have unblocked the packs with these objects.
				if absent, err := s.listUnreceived(ctx, repository, found.output, false); len(absent) == 0 {
					return err
				}
				return s.pullPack(ctx, repository, found.address, found.output, s.listHaves(ctx, repository))
			}))
		}
		if wants = repository.listAbsent(wants); len(wants) == 0 {
			return nil
		}
		if diskspace.IsFull(pullErr) && len(repository.listAbsent(found.output)) == len(wants) {
			repository.substitute.Store(new(found.address))
			return pullErr
		}
		if isConclusive() && (!needsEveryMember || !answers.awaitsReachable(s.getStatus())) {
			timeout = time.After(stragglerTimeout)
		}
	}
	if diskspace.IsFull(pullErr) {
		return pullErr
	}
	if s.outbox.lacksSpace(repository.name) {
		return errOutboxDiskFull
	}
	if !isConclusive() || pullErr != nil || ctx.Err() != nil {
		return s.newUnavailableError(ctx, pullErr, "no reachable replica supplied Git object %s", wants[0])
	}
	if silentNames := answers.listSilent(current.Status); needsEveryMember && len(silentNames) > 0 {
		return &silentHolderError{"Git object " + wants[0].String(), silentNames}
	}
	return &gitstore.MissingObjectError{ID: wants[0]}
}

// handleFindGit returns those of the wants that this replica has.
func (s *Service) handleFindGit(ctx context.Context, _ string, request gitRequest) ([]oid.ID, error) {
	repository, err := s.openGitRepository(request.Repository)
	if err != nil {
		return nil, err
	}
	if _, err := s.listUnreceived(ctx, repository, request.Wants, false); err != nil {
		return nil, err
	}
	present := slices.DeleteFunc(request.Wants, func(id oid.ID) bool { return !repository.HasObject(id) })
	if len(present) == 0 && s.outbox.lacksSpace(request.Repository) {
		return nil, errOutboxDiskFull // The outbox may have them.
	}
	return present, nil
}

// listHaves returns tips that the local store has. They only make a pack smaller.
func (s *Service) listHaves(ctx context.Context, repository *gitRepository) []oid.ID {
	var haves []oid.ID
	if list, _, err := s.refreshRefs(ctx, repository); err == nil {
		for ref := range list.All() {
			haves = append(haves, ref.ID)
		}
	}
	if pulled := repository.lastPulled.Load(); pulled != nil {
		haves = append(haves, *pulled...)
	}
	return slices.DeleteFunc(removeDuplicates(haves[:min(len(haves), maxRequestIDCount)]), func(id oid.ID) bool { return !repository.HasObject(id) })
}

// pullPack fetches the absent wants from source, which has them all.
func (s *Service) pullPack(ctx context.Context, repository *gitRepository, source peer.Address, wants, haves []oid.ID) error {
	absent := repository.listAbsent(wants)
	if len(absent) == 0 {
		return nil
	}
	encoded, err := json.Marshal(gitRequest{Repository: repository.name, Wants: absent, Haves: haves})
	if err != nil {
		return err
	}
	request, err := peer.NewRequest(ctx, http.MethodPost, pathPack, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	pack, err := s.transfer(source, request)
	if err != nil {
		return err
	}
	defer pack.Close()
	if err := ReceivePack(ctx, repository.Repository, pack); err != nil {
		return fmt.Errorf("pack from replica %s: %w", source.Name, err)
	}
	s.advanceOutbox()
	if absent = repository.listAbsent(absent); len(absent) > 0 {
		return fmt.Errorf("pack from replica %s lacks object %s", source.Name, absent[0])
	}
	repository.lastPulled.Store(&wants)
	return nil
}

func (s *Service) handlePack(writer http.ResponseWriter, httpRequest *http.Request) {
	var request gitRequest
	if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, peer.MaxCallBytes)).Decode(&request); err != nil {
		http.Error(writer, "decode pack request: "+err.Error(), http.StatusBadRequest)
		return
	}
	repository, err := s.openGitRepository(request.Repository)
	if err == nil {
		err = repository.WritePack(httpRequest.Context(), request.Wants, request.Haves, writer)
	}
	if err != nil && httpRequest.Context().Err() == nil {
		s.logger.Warn("cannot send a pack", "repository", request.Repository, "replica", peer.GetCallerName(httpRequest), "error", err)
		panic(http.ErrAbortHandler) // The status line may have been sent.
	}
}
