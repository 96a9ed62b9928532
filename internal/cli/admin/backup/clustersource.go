package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/timing"
)

// repairDelay is the time that a replica gets to replace a corrupt copy, at which it has aborted a download.
const repairDelay = 2 * time.Second

// clusterSource reads objects through a replica's client port.
type clusterSource struct {
	server *client.Client
	// hasFailedPack makes the next request for a pack have the replica verify its own first.
	hasFailedPack bool
}

func (s *clusterSource) writePack(ctx context.Context, wants, haves []oid.ID, output io.Writer) error {
	request := api.PackRequest{Wants: oid.FormatEach(wants), Haves: oid.FormatEach(haves), VerifiesPacks: s.hasFailedPack}
	s.hasFailedPack = false
	pack, err := s.server.OpenBackupPack(ctx, request)
	if err != nil {
		return err
	}
	defer pack.Close()
	_, err = io.Copy(output, pack)
	return err
}

func (s *clusterSource) handlePackFailure(ctx context.Context, cause error) error {
	s.hasFailedPack = true
	return s.checkReplica(ctx, cause)
}

func (s *clusterSource) writeLFSObject(ctx context.Context, object blobstore.Object, output io.Writer) error {
	return s.server.DownloadObject(ctx, client.Object{OID: object.ID.String(), Size: object.Size}, output)
}

func (s *clusterSource) handleLFSFailure(ctx context.Context, cause error) error {
	return s.checkReplica(ctx, cause)
}

// checkReplica waits for as long as cause suggests, and fails unless the replica then answers with a majority.
func (s *clusterSource) checkReplica(ctx context.Context, cause error) error {
	delay := api.GetRetryDelay(cause)
	if _, isAborted := errors.AsType[*client.TransportError](cause); isAborted || !client.IsRetryable(cause) {
		delay = repairDelay
	}
	timing.Sleep(ctx, delay)
	_, isStale, err := s.server.GetRepository(ctx)
	if err == nil && isStale {
		err = errors.New("the replica has lost its majority")
	}
	if err != nil {
		return fmt.Errorf("%w; repeat the backup, through any replica, to resume", err)
	}
	return nil
}
