package gitsync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/timing"
)

const (
	pathListPacks = "/objects/v1/git/pack-names"
	pathPackFile  = "/objects/v1/git/pack-files/"
	// A broken download resumes every packResumeDelay, until it has made no progress for packResumeTimeout.
	packResumeDelay   = time.Second
	packResumeTimeout = time.Minute
)

// copyPacksIfEmpty fills an empty repository with the pack files of a voter, and makes the roots that it then
// has the base of the next pull. It only saves time: that pull fetches whatever is still absent.
func (r *Replicator) copyPacksIfEmpty(ctx context.Context, repository *gitRepository, roots []oid.ID) {
	if source, isFound := choosePackSource(r.peers.GetCluster()); isFound && repository.IsEmpty() {
		err := r.runPull(ctx, repository, pullSlotCount, func(ctx context.Context) error {
			if !repository.IsEmpty() {
				return nil
			}
			names, err := peerset.Call[[]string](ctx, r.peers, source, pathListPacks, repository.name)
			if err != nil {
				return err
			}
			return repository.CopyPacks(ctx, names, func(fileName string, output io.Writer) error {
				path := pathPackFile + url.PathEscape(repository.name) + "/" + url.PathEscape(fileName)
				return r.downloadFile(ctx, source, path, output)
			})
		})
		if err != nil {
			r.logger.Info("pulling the Git objects that were not copied", "repository", repository.name, "reason", err)
		}
	}
	present := slices.DeleteFunc(slices.Clone(roots), func(id oid.ID) bool { return !repository.HasObject(id) })
	repository.lastPulled.Store(&present)
}

// choosePackSource returns a reachable voter. It avoids the leader, which is sending the snapshot.
func choosePackSource(c peerset.Cluster) (source peer.Address, isFound bool) {
	for _, member := range c.Members {
		isUsable := member.Name != c.Name && c.Voters[member.Name] && member.IsReachable && !member.IsLearner
		if isUsable && (!isFound || source.Name == c.Leader) {
			source, isFound = peer.Address{Name: member.Name, HostPort: member.Address}, true
		}
	}
	return source, isFound
}

// downloadFile writes the immutable file at path to output, and resumes after a failure of the link.
func (r *Replicator) downloadFile(ctx context.Context, source peer.Address, path string, output io.Writer) error {
	offset, progressAt := int64(0), time.Now()
	for {
		count, err := r.downloadRange(ctx, source, path, offset, output)
		if count > 0 {
			offset, progressAt = offset+count, time.Now()
		}
		_, isRefused := errors.AsType[*peer.RemoteError](err)
		isFinal := err == nil || isRefused || time.Since(progressAt) > packResumeTimeout
		if isFinal || !timing.Sleep(ctx, packResumeDelay) {
			return err
		}
	}
}

func (r *Replicator) downloadRange(
	ctx context.Context, source peer.Address, path string, offset int64, output io.Writer,
) (int64, error) {
	request, err := peer.NewRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	body, err := r.peers.Transfer(source, request)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	return io.Copy(output, body)
}

func (r *Replicator) handleListPacks(_ context.Context, _ string, name string) ([]string, error) {
	repository, err := r.catalog.openGitRepository(name)
	if err != nil {
		return nil, err
	}
	return repository.ExportPacks()
}

func (r *Replicator) handlePackFile(writer http.ResponseWriter, request *http.Request) {
	repository, err := r.catalog.openGitRepository(request.PathValue("repository"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	file, err := repository.OpenPackFile(request.PathValue("file"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	http.ServeContent(writer, request, "", time.Time{}, file)
}
