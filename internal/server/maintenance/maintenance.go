// Package maintenance runs an administrator's verification or garbage
// collection on every replica of a cluster, and combines the results.
//
// Both run while the cluster serves requests. A replica that does not answer is
// reported, and does not keep the others from finishing.
package maintenance

import (
	"context"
	"fmt"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/objectgc"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/state"
)

// Paths on the peer port. v1 is the version of the protocol.
const (
	pathVerify        = "/maintenance/v1/verify"
	pathCollect       = "/maintenance/v1/collect"
	pathRecordAwaited = "/maintenance/v1/record-awaited"
)

// Config holds the parts of a replica that a Service uses.
type Config struct {
	Database  *state.Database
	Objects   *objectsync.Service
	Network   *peer.Network
	GetStatus func() consensus.Status
}

// Service coordinates maintenance for its replica's clients, and takes part in
// that of other replicas.
type Service struct{ config Config }

// New returns a service that answers peers.
func New(config Config) *Service {
	s := &Service{config: config}
	peer.HandleCall(config.Network, pathVerify, s.verifyReplica)
	peer.HandleCall(config.Network, pathCollect, s.collectReplica)
	peer.HandleCall(config.Network, pathRecordAwaited, s.recordReplicaLFS)
	return s
}

// FormatClusterIDs returns the value of api.ClusterIDsHeader.
func (s *Service) FormatClusterIDs() (text string) {
	status := s.config.GetStatus()
	for _, id := range status.ReplacedClusterIDs {
		text += fmt.Sprintf("%016x ", id)
	}
	return text + fmt.Sprintf("%016x", status.ClusterID)
}

// callMembers runs handler on all members, and returns their outputs in name order. describeFailure makes the output of
// a member whose call failed. The cache replicas run after the others, because a cache's collection asks what the voters have deleted.
func callMembers[Input, Output any](
	ctx context.Context, s *Service, path string, input Input,
	handler func(context.Context, string, Input) (Output, error), describeFailure func(name string, err error) Output,
) []Output {
	status := s.config.GetStatus()
	outputs := make([]Output, len(status.Members))
	callMember := func(member consensus.MemberStatus, output *Output) error {
		if member.Name != status.Name {
			return s.config.Network.Call(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, path, input, output)
		}
		return panics.Catch(func() (err error) {
			*output, err = handler(ctx, status.Name, input)
			return err
		})
	}
	for _, isCachePhase := range []bool{false, true} {
		var calls sync.WaitGroup
		for index, member := range status.Members {
			if (member.Role == consensus.RoleCache) == isCachePhase {
				calls.Go(func() {
					if err := callMember(member, &outputs[index]); err != nil {
						outputs[index] = describeFailure(member.Name, err)
					}
				})
			}
		}
		calls.Wait()
	}
	return outputs
}

// CollectGarbage has each replica delete its unreferenced objects.
func (s *Service) CollectGarbage(ctx context.Context, request api.GCRequest) (api.GCReport, error) {
	if err := s.config.Database.ReadBarrier(ctx); err != nil {
		return api.GCReport{}, err
	}
	return api.GCReport{Replicas: callMembers(ctx, s, pathCollect, request, s.collectReplica, func(name string, err error) api.ReplicaCollection {
		return api.ReplicaCollection{Name: name, Error: err.Error()}
	})}, nil
}

func (s *Service) collectReplica(ctx context.Context, _ string, request api.GCRequest) (api.ReplicaCollection, error) {
	gracePeriod := objectgc.DefaultGracePeriod
	if request.GraceSeconds != nil {
		gracePeriod = time.Duration(*request.GraceSeconds) * time.Second
	}
	report, err := s.config.Objects.Collector.CollectGarbage(ctx, gracePeriod)
	if err != nil {
		report.Error = err.Error()
	}
	return report, nil
}
