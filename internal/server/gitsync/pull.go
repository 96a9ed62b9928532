package gitsync

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Paths on the peer port.
const (
	pathFindGit      = "/objects/v1/git/find"
	pathPack         = "/objects/v1/git/pack"
	pathReplicateGit = "/objects/v1/git/replicate"
)

// Replicator moves Git objects between replicas, and repairs and prunes the local store.
type Replicator struct {
	name        string
	directory   string
	state       *state.Store
	catalog     *Repositories
	ingester    *Ingester
	refs        *RefServer
	directories *objectdir.Monitor
	peers       *peerset.Set
	jobs        *background.Runner
	logger      *slog.Logger

	// CorruptPackCount counts the packs that have failed a scrub.
	CorruptPackCount atomic.Uint64
}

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
// already: if a prune drops them, the error is a refusal. haves are accepted commits that the peers probably have.
//
// As with ConfirmLFS, the result holds for the GC epoch read before the call.
func (r *Replicator) ReplicateGit(ctx context.Context, name string, wants, haves []oid.ID) error {
	defer budget.Pause(ctx)()
	repository, err := r.catalog.openGitRepository(name)
	if err != nil {
		return err
	}
	current := r.peers.GetCluster()
	if !current.HasQuorum {
		return peerset.ErrQuorumLost
	}
	if err := repository.confirmObjects(ctx, wants); err != nil {
		return refusePrunedObject(err)
	}
	ctx, cancel := r.peers.CancelOnQuorumLoss(ctx)
	defer cancel()
	request := gitRequest{Repository: name, Wants: wants, Haves: haves}
	if err = r.callMajority(ctx, current, current.CountVoters(r.name), pathReplicateGit, request); err == nil {
		return nil
	}
	// The peers also fail if a prune here has dropped wants, which says nothing about the majority.
	if localErr := repository.confirmObjects(ctx, wants); errors.Is(localErr, gitstore.ErrMissingObject) {
		return refusePrunedObject(localErr)
	}
	return err
}

func refusePrunedObject(err error) error {
	if !errors.Is(err, gitstore.ErrMissingObject) {
		return err
	}
	return api.Refusef(api.CodeMissingObject, "A garbage collection has deleted the objects of this push (%v). Nothing was changed.\nPush again.", err)
}

// callMajority calls path on the voting peers until their successes and voterCount add up to a majority.
func (r *Replicator) callMajority(ctx context.Context, current peerset.Cluster, voterCount int, path string, request gitRequest) error {
	replies := peerset.Broadcast(r.peers, current.ListVotingPeers(), func(address peer.Address) (struct{}, error) {
		return peerset.Call[struct{}](ctx, r.peers, address, path, request)
	})
	var failures error
	for voterCount < current.GetMajoritySize() {
		answer, ok := <-replies
		if !ok {
			return r.peers.NewUnavailableError(ctx, failures, "%d of %d voters stored the Git objects", voterCount, len(current.Voters))
		}
		if failures = errors.Join(failures, answer.Err); answer.Err == nil {
			voterCount++
		}
	}
	return nil
}

func (r *Replicator) handleReplicateGit(ctx context.Context, callerName string, request gitRequest) (struct{}, error) {
	repository, err := r.catalog.openGitRepository(request.Repository)
	if err != nil {
		return struct{}{}, err
	}
	peers := r.peers.GetCluster().Peers
	callerIndex := slices.IndexFunc(peers, func(address peer.Address) bool { return address.Name == callerName })
	if callerIndex < 0 {
		return struct{}{}, fmt.Errorf("replica %s is not a known member", callerName)
	}
	if _, err := r.ingester.listUnreceived(ctx, repository, request.Haves, false); err != nil {
		return struct{}{}, err
	}
	if err = r.pullDurably(ctx, repository, peers[callerIndex], request); errors.Is(err, gitstore.ErrMissingObject) {
		// A prune has dropped the pulled objects, and has ended.
		err = r.pullDurably(ctx, repository, peers[callerIndex], request)
	}
	return struct{}{}, err
}

// pullDurably fetches the wants of request from source, and confirms them.
func (r *Replicator) pullDurably(ctx context.Context, repository *gitRepository, source peer.Address, request gitRequest) error {
	err := r.runPull(ctx, repository, 1, func(ctx context.Context) error {
		haves := request.Haves
		if len(haves) == 0 || len(repository.listAbsent(haves)) > 0 {
			haves = r.listHaves(ctx, repository)
		}
		return r.pullPack(ctx, repository, source, request.Wants, haves)
	})
	if err != nil {
		return err
	}
	return repository.confirmObjects(ctx, request.Wants)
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
func (r *Replicator) runPull(ctx context.Context, repository *gitRepository, slotCount int64, pull func(context.Context) error) error {
	if repository.pullSlots.Acquire(ctx, slotCount) == nil {
		result := make(chan error, 1)
		r.jobs.Spawn(func() {
			defer repository.pullSlots.Release(slotCount)
			result <- pull(r.jobs.GetContext())
		})
		if err, ok := background.ReceiveBefore(ctx, result, nil); ok {
			return err
		}
	}
	return r.peers.NewUnavailableError(ctx, nil, "this replica is still fetching Git objects")
}

// pullFromPeers fetches those of wants that are absent, nearest peer first. The error is a
// *gitstore.MissingObjectError only if the leader and a voter of every majority lack one too, or with
// needsEveryMember, if all members do.
func (r *Replicator) pullFromPeers(ctx context.Context, repository *gitRepository, wants []oid.ID, needsEveryMember bool) error {
	if wants = repository.listAbsent(wants); len(wants) == 0 {
		return nil
	}
	current := r.peers.GetCluster()
	queryCtx, cancel := context.WithTimeout(ctx, peerset.QueryTimeout)
	defer cancel()
	request := gitRequest{Repository: repository.name, Wants: wants}
	replies := peerset.Broadcast(r.peers, current.Peers, func(address peer.Address) ([]oid.ID, error) {
		return peerset.Call[[]oid.ID](queryCtx, r.peers, address, pathFindGit, request)
	})
	var pullErr error
	var timeout <-chan time.Time
	answers := peerset.Answers{r.name: nil}
	isConclusive := func() bool { return answers.HasAnswered(current.Leader) && answers.CoversEveryMajority(current) }
	for found, ok := background.ReceiveBefore(ctx, replies, timeout); ok; found, ok = background.ReceiveBefore(ctx, replies, timeout) {
		if answers[found.Address.Name] = found.Err; found.Err == nil && len(found.Output) > 0 {
			pullErr = errors.Join(pullErr, r.runPull(ctx, repository, pullSlotCount, func(ctx context.Context) error {
				// A pull that has just ended may have unblocked the packs with these objects.
				if absent, err := r.ingester.listUnreceived(ctx, repository, found.Output, false); len(absent) == 0 {
					return err
				}
				return r.pullPack(ctx, repository, found.Address, found.Output, r.listHaves(ctx, repository))
			}))
		}
		if wants = repository.listAbsent(wants); len(wants) == 0 {
			return nil
		}
		if diskspace.IsFull(pullErr) && len(repository.listAbsent(found.Output)) == len(wants) {
			repository.substitute.Store(new(found.Address))
			return pullErr
		}
		if isConclusive() && (!needsEveryMember || !answers.AwaitsReachable(r.peers.GetStatus())) {
			timeout = time.After(peerset.StragglerTimeout)
		}
	}
	if diskspace.IsFull(pullErr) {
		return pullErr
	}
	if r.ingester.outbox.lacksSpace(repository.name) {
		return errOutboxDiskFull
	}
	if !isConclusive() || pullErr != nil || ctx.Err() != nil {
		return r.peers.NewUnavailableError(ctx, pullErr, "no reachable replica supplied Git object %s", wants[0])
	}
	if silentNames := answers.ListSilent(current.Status); needsEveryMember && len(silentNames) > 0 {
		return &peerset.SilentHolderError{Object: "Git object " + wants[0].String(), SilentNames: silentNames}
	}
	return &gitstore.MissingObjectError{ID: wants[0]}
}

// handleFindGit returns those of the wants that this replica has.
func (r *Replicator) handleFindGit(ctx context.Context, _ string, request gitRequest) ([]oid.ID, error) {
	repository, err := r.catalog.openGitRepository(request.Repository)
	if err != nil {
		return nil, err
	}
	if _, err := r.ingester.listUnreceived(ctx, repository, request.Wants, false); err != nil {
		return nil, err
	}
	present := slices.DeleteFunc(request.Wants, func(id oid.ID) bool { return !repository.HasObject(id) })
	if len(present) == 0 && r.ingester.outbox.lacksSpace(request.Repository) {
		return nil, errOutboxDiskFull // The outbox may have them.
	}
	return present, nil
}

// listHaves returns tips that the local store has. They only make a pack smaller.
func (r *Replicator) listHaves(ctx context.Context, repository *gitRepository) []oid.ID {
	var haves []oid.ID
	if list, _, err := r.refs.refreshRefs(ctx, repository); err == nil {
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
func (r *Replicator) pullPack(ctx context.Context, repository *gitRepository, source peer.Address, wants, haves []oid.ID) error {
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
	pack, err := r.peers.Transfer(source, request)
	if err != nil {
		return err
	}
	defer pack.Close()
	if err := ReceivePack(ctx, repository.Repository, pack); err != nil {
		return fmt.Errorf("pack from replica %s: %w", source.Name, err)
	}
	r.ingester.advanceOutbox()
	if absent = repository.listAbsent(absent); len(absent) > 0 {
		return fmt.Errorf("pack from replica %s lacks object %s", source.Name, absent[0])
	}
	repository.lastPulled.Store(&wants)
	return nil
}

func (r *Replicator) handlePack(writer http.ResponseWriter, httpRequest *http.Request) {
	var request gitRequest
	if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, peer.MaxCallBytes)).Decode(&request); err != nil {
		http.Error(writer, "decode pack request: "+err.Error(), http.StatusBadRequest)
		return
	}
	repository, err := r.catalog.openGitRepository(request.Repository)
	if err == nil {
		err = repository.WritePack(httpRequest.Context(), request.Wants, request.Haves, writer)
	}
	if err != nil && httpRequest.Context().Err() == nil {
		r.logger.Warn("cannot send a pack", "repository", request.Repository, "replica", peer.GetCallerName(httpRequest), "error", err)
		panic(http.ErrAbortHandler) // The status line may have been sent.
	}
}
