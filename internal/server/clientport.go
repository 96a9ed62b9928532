package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/httpapi"
	"causal.example/causal/internal/server/maintenance"
	"causal.example/causal/internal/server/outage"
	"causal.example/causal/internal/server/signin"
	"causal.example/causal/internal/storage/diskspace"
)

const (
	// drainTimeout is how long a stopping replica lets running requests finish.
	drainTimeout = 5 * time.Second
	// quorumProbeTimeout bounds the read barrier of /readyz?quorum.
	quorumProbeTimeout = 3 * time.Second
	// minFreeBytes is the free space below which the replica reports itself
	// unhealthy. Its log is preallocated, so locks may work for a while longer.
	minFreeBytes = 32 << 20
)

func (r *replica) listenToClients() error {
	metrics := r.metrics
	observer := newClusterObserver(r.network, r.node.GetStatus)
	handler := httpapi.New(httpapi.Config{
		Outages: r.startOutageMonitor(), Budget: r.budget, Network: r.network,
		Database: r.database, Accounts: r.accounts, Objects: r.objects, Repo: r.repo, Node: r.node, Logger: r.logger,
		Maintenance:      maintenance.New(maintenance.Config{Database: r.database, Objects: r.objects, Network: r.network, GetStatus: r.node.GetStatus}),
		ListReplicas:     newURLDirectory(r.network, observer, r.settings.HTTP.PublicURL).listReplicas,
		FeedHistoryBytes: divideMemory(r.settings.GetMemoryLimit()).feedHistory,
		Provider:         signin.New(r.settings.OIDC, r.settings.HTTP.PublicURL, r.logger),
		GetClusterStatus: observer.getClusterStatus,
		Metrics:          metrics.newHandler(),
		ObserveRequest:   metrics.observeRequest,

		NewReplyByteCounter: metrics.newReplyByteCounter,
	})
	metrics.registerReplica(r, handler)
	metrics.registerLimits(handler.ListLimitStatistics)
	server := httpapi.NewServer(r.addHealthChecks(handler), r.logger)
	r.addStop(func() error {
		handler.Close()
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			r.logger.Warn("closing connections whose requests did not finish", "timeout", drainTimeout)
		}
		return server.Close()
	})

	serve := server.Serve
	if r.settings.HTTP.IsTLSEnabled() {
		certificates, err := openCertificateSource(r.settings.HTTP.CertificateFile, r.settings.HTTP.KeyFile)
		if err != nil {
			return err
		}
		r.certificates = certificates
		ctx, cancel := context.WithCancel(context.Background())
		server.RegisterOnShutdown(cancel)
		go certificates.runReloadLoop(ctx, r.logger)
		server.TLSConfig = certificates.newTLSConfig()
		serve = func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }
	}
	listener, err := net.Listen("tcp", r.settings.HTTP.Listen)
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	go func() {
		if err := serve(listener); !errors.Is(err, http.ErrServerClosed) {
			r.fail(fmt.Errorf("serve clients: %w", err))
		}
	}()
	r.logger.Info("listening", "clients", listener.Addr().String(), "tls", r.settings.HTTP.IsTLSEnabled(), "peers", r.network.GetAddress().HostPort)
	return nil
}

func (r *replica) startOutageMonitor() *outage.Monitor {
	monitor := outage.NewMonitor(func() outage.Sample {
		// The time is read last, so that a sample from before a pause has no sequence from after it.
		sequence, hasQuorum := r.database.GetSequence(), r.node.GetStatus().HasQuorum
		return outage.Sample{Sequence: sequence, HasQuorum: hasQuorum, Time: time.Now()}
	})
	go monitor.Run(r.newPartContext())
	return monitor
}

// addHealthChecks serves the only two anonymous paths in front of next.
func (r *replica) addHealthChecks(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var problem string
		switch request.URL.Path {
		case "/healthz":
			problem = r.checkHealth()
			if r.node.GetStatus().Degradation.Cause != "" {
				writer.Header().Set(api.DegradedHeader, "true")
			}
		case "/readyz":
			problem = r.checkReadiness(request.Context(), request.URL.Query().Has("quorum"))
		default:
			next.ServeHTTP(writer, request)
			return
		}
		if problem != "" {
			http.Error(writer, problem, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
}

// checkHealth describes a failure that needs an operator, or returns "". It
// leaves out the details, since the caller is anonymous.
func (r *replica) checkHealth() string {
	switch err := r.node.GetStatus().Err; {
	case errors.Is(err, consensus.ErrRemoved) && r.repo.Provisional.CountProvisionalPushes() > 0:
		return "this replica was removed, and has provisional pushes that it cannot replay; its log lists them"
	case diskspace.IsFull(err):
		return "this replica's disk is full; it takes writes again by itself once the disk has room"
	case err != nil:
		return "this replica has stopped taking writes; its log has the cause"
	}
	if freeBytes, err := r.directory.GetFreeBytes(); err != nil || freeBytes < minFreeBytes {
		return "this replica's disk is full or unreadable"
	}
	return ""
}

// checkReadiness says why clients should use another replica, or returns "". A
// cut-off replica is ready, unless needsQuorum: its office depends on it for reads.
func (r *replica) checkReadiness(ctx context.Context, needsQuorum bool) string {
	if problem := r.checkHealth(); problem != "" {
		return problem
	}
	switch status := r.node.GetStatus(); {
	case r.certificates != nil && r.certificates.isExpired():
		return "this replica's TLS certificate expired at " + r.certificates.getExpiry().Format(time.RFC3339) + ": replace http.certificate_file"
	case status.WaitReason != "" && (needsQuorum || !status.IsCaughtUp):
		return status.WaitReason
	case status.IsDiskUnconfirmed:
		return "after a reboot or a copy, this replica waits for every other voter to check its disk"
	case !status.IsCaughtUp:
		return "this replica is catching up"
	case status.IsStalled:
		return "this replica's storage has stalled"
	case needsQuorum && status.Degradation.Cause != "":
		return "this replica is degraded: " + status.Degradation.Description
	case r.objects.Directories.HasDetachedObjectDirectory():
		return "an object directory of this replica was unmounted or replaced: mount it and restart the replica"
	case r.objects.LFS.IsFillingStore(ctx):
		return "this replica is filling its new LFS store"
	case needsQuorum && r.objects.Directories.HasOldObjectDirectory():
		return "this replica is refilling an object directory that is older than its log"
	}
	if needsQuorum {
		ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
		defer cancel()
		// The first voter of a new or restored cluster passes the barrier alone, but takes no write until others join.
		if r.node.ReadBarrier(ctx) != nil || !r.node.GetStatus().HasQuorum {
			return "this replica cannot reach a majority"
		}
	}
	return ""
}
