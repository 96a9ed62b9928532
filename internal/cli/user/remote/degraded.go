package remote

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/atomicfile"
)

const (
	// degradedMarkerName is an empty file. Its modification time is when the remote's own replica was last found degraded.
	degradedMarkerName = "degraded-replica"
	// degradedMarkerLifetime is how long commands then start at the next replica. A starved replica is slow even to refuse.
	degradedMarkerLifetime = 30 * time.Second
	// recoveryProbeTimeout is how long such a command first waits for its own replica to report that it has recovered.
	// It covers a connection within an office.
	recoveryProbeTimeout = 25 * time.Millisecond
)

// TrackDegradation makes r remember in the clone, for later commands, that its own replica is degraded.
func (r *Remote) TrackDegradation(gitDirectory string) {
	r.degradedMarkerPath = filepath.Join(gitDirectory, "causal", degradedMarkerName)
}

// recordDegradation takes the result of a round trip. response is nil after an error. A replica can be too starved to say that it is degraded.
func (r *Remote) recordDegradation(request *http.Request, response *http.Response) {
	isDegraded := errors.Is(context.Cause(request.Context()), client.ErrProbeFailed) ||
		response != nil && response.Header.Get(api.DegradedHeader) == "true"
	if r.degradedMarkerPath != "" && isDegraded && strings.HasPrefix(request.URL.String(), r.ReplicaURLs[0]+"/") {
		_ = atomicfile.WriteFile(r.degradedMarkerPath, nil, 0o666) // Without the marker, the next command asks the replica again.
	}
}

// getFirstReplicaIndex returns the index in ReplicaURLs at which a command starts. It asks a marked replica whether it
// has recovered, because the next one is farther away and may have become degraded meanwhile.
func (r *Remote) getFirstReplicaIndex(ctx context.Context, httpClient *http.Client) int {
	marker, err := os.Stat(r.degradedMarkerPath)
	if err != nil || time.Since(marker.ModTime()).Abs() > degradedMarkerLifetime || len(r.ReplicaURLs) == 1 {
		return 0
	}
	if !isHealthy(ctx, httpClient, r.ReplicaURLs[0]) {
		return 1
	}
	_ = os.Remove(r.degradedMarkerPath) // With the marker, the next command probes again.
	return 0
}

// isHealthy reports whether the replica answers within recoveryProbeTimeout that it is not degraded.
func isHealthy(ctx context.Context, httpClient *http.Client, replicaURL string) bool {
	ctx, cancel := context.WithTimeout(ctx, recoveryProbeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, replicaURL+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := httpClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK && response.Header.Get(api.DegradedHeader) != "true"
}
