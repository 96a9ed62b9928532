package remote

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
)

const (
	// degradedMarkerName is an empty file. Its modification time is when the remote's own replica last said that it is degraded.
	degradedMarkerName = "degraded-replica"
	// degradedMarkerLifetime is how long commands then start at the next replica. A starved replica is slow even to refuse.
	degradedMarkerLifetime = 30 * time.Second
)

// TrackDegradation makes r remember in the clone, for later commands, that its own replica is degraded.
func (r *Remote) TrackDegradation(gitDirectory string) {
	r.degradedMarkerPath = filepath.Join(gitDirectory, "causal", degradedMarkerName)
}

func (r *Remote) recordDegradation(request *http.Request, response *http.Response) {
	if r.degradedMarkerPath != "" && response.Header.Get(api.DegradedHeader) == "true" && strings.HasPrefix(request.URL.String(), r.ReplicaURLs[0]+"/") {
		_ = atomicfile.WriteFile(r.degradedMarkerPath, nil, 0o666) // Without the marker, the next command asks the replica again.
	}
}

// getFirstReplicaIndex returns the index in ReplicaURLs at which a command starts.
func (r *Remote) getFirstReplicaIndex() int {
	marker, err := os.Stat(r.degradedMarkerPath)
	if err != nil || time.Since(marker.ModTime()).Abs() > degradedMarkerLifetime {
		return 0
	}
	return 1 % len(r.ReplicaURLs)
}
