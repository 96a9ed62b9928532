package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

// auditReplicas reads everything from every replica, once all have a majority and no provisional push.
func (w *Workload) auditReplicas(ctx context.Context) error {
	for index, replica := range w.replicas {
		if err := load.WaitUntil(ctx, settleTimeout, func() error { return w.checkSettled(ctx, index) }); err != nil {
			return fmt.Errorf("replica %s did not recover within %v: %w", replica.name, settleTimeout, err)
		}
	}
	var files []fileKey
	for key := range w.usedFiles.Range {
		files = append(files, key.(fileKey))
	}
	return load.RunConcurrently(ctx, len(w.replicas), len(w.replicas), func(ctx context.Context, index int) error {
		if err := w.auditReplica(ctx, index, files); err != nil {
			return fmt.Errorf("replica %s: %w", w.replicas[index].name, err)
		}
		return nil
	})
}

// verifyCluster fails if the cluster's own verification finds a problem. A pending restore is one.
func (w *Workload) verifyCluster(ctx context.Context) error {
	report, err := w.admin.clients[0].Verify(ctx, api.VerifyRequest{})
	if err == nil && len(report.Problems) > 0 {
		return fmt.Errorf("the cluster's own verification reports: %s", strings.Join(report.Problems, "; "))
	}
	return err
}

func (w *Workload) checkSettled(ctx context.Context, replicaIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if _, _, err := w.readPage(ctx, replicaIndex, "/readyz?quorum"); err != nil {
		return err
	}
	count, err := w.CountProvisionalPushes(ctx, replicaIndex)
	if count > 0 {
		return fmt.Errorf("%d provisional pushes are not replayed", count)
	}
	return err
}

// CountProvisionalPushes returns a replica's metric causal_provisional_pushes.
func (w *Workload) CountProvisionalPushes(ctx context.Context, replicaIndex int) (count int, err error) {
	value, err := w.readMetric(ctx, replicaIndex, "causal_provisional_pushes")
	return int(value), err
}

// newAuditSession returns a session that stays at one replica.
func (w *Workload) newAuditSession(replicaIndex int, scope string) *session {
	s := w.newPersistentSession(w.admin, scope, replicaIndex)
	s.maxAttemptCount = 1
	return s
}

// readCurrent repeats read until the replica answers it with a majority.
func readCurrent(ctx context.Context, read func() *history.Operation) (operation *history.Operation, err error) {
	err = load.WaitUntil(ctx, settleTimeout, func() error {
		if operation = read(); operation.IsUndecided() || operation.IsStale {
			return fmt.Errorf("%s got no current answer: %s %s", operation.Kind, operation.Code, operation.Message)
		}
		return nil
	})
	return operation, err
}

func (w *Workload) auditReplica(ctx context.Context, replicaIndex int, files []fileKey) error {
	audit := &history.Audit{Start: w.GetTime(), Replica: w.replicas[replicaIndex].name}
	var mutex sync.Mutex
	var revisions []string
	err := load.RunConcurrently(ctx, len(files), concurrency, func(ctx context.Context, index int) error {
		s, path := w.newAuditSession(replicaIndex, files[index].scope), files[index].path
		chain, err := readCurrent(ctx, func() *history.Operation { return s.readChain(ctx, path) })
		if err != nil {
			return err
		}
		for _, link := range chain.Files[0].Links {
			if _, err := readCurrent(ctx, func() *history.Operation { return s.attempt(ctx, s.newDownloadRequest(path, link.Content)) }); err != nil {
				return err
			}
			mutex.Lock()
			revisions = append(revisions, link.Revision)
			mutex.Unlock()
		}
		return nil
	})
	if err != nil {
		return err
	}
	s := w.newAuditSession(replicaIndex, api.DefaultScope)
	diverged, _, err := s.getClient().ListDiverged(ctx, "")
	if err != nil {
		return err
	}
	for _, ref := range diverged {
		audit.Diverged = append(audit.Diverged, ref.Revision)
	}
	if audit.Log, err = s.readAuditLog(ctx); err != nil {
		return err
	}
	git, err := s.createGitRepository(ctx, "audit-"+w.newID())
	if err != nil {
		return err
	}
	// A replica may prepare a large pack in silence.
	if err := auditCommits(ctx, git.WithSetting("http.lowSpeedLimit", "0"), audit, revisions); err != nil {
		return err
	}
	w.Add(history.Entry{Audit: audit})
	return nil
}

func (s *session) readAuditLog(ctx context.Context) (entries []api.AuditEntry, err error) {
	for before := uint64(0); ; before = entries[len(entries)-1].Sequence {
		page, _, err := s.getClient().ListAudit(ctx, before, 0)
		if err != nil || len(page) == 0 {
			return entries, err
		}
		entries = append(entries, page...)
	}
}

// auditCommits fetches every ref, and then by id those of revisions that no ref
// reaches. Git checks the validity and connectivity of all that it receives.
func auditCommits(ctx context.Context, git gitcli.Runner, audit *history.Audit, revisions []string) (err error) {
	if err := git.Run(ctx, "fetch", "--quiet", "origin", "+refs/*:refs/*"); err != nil {
		return err
	}
	var refLines []string
	for output, arguments := range map[*[]string][]string{
		&refLines:            {"for-each-ref", "--format=%(refname) %(objectname)"},
		&audit.Reachable:     {"rev-list", "--all"},
		&audit.TrunkSubjects: {"log", "--no-merges", "--format=%s", "refs/heads/" + api.DefaultBranch, "refs/heads/" + secondScope},
	} {
		text, err := git.Read(ctx, arguments...)
		if err != nil {
			return err
		}
		*output = strings.Split(text, "\n")
	}
	audit.Refs = make(map[string]string)
	for _, line := range refLines {
		name, tip, _ := strings.Cut(line, " ")
		audit.Refs[name] = tip
	}
	slices.Sort(audit.Reachable)
	audit.Retained = slices.DeleteFunc(revisions, func(revision string) bool {
		_, isReachable := slices.BinarySearch(audit.Reachable, revision)
		return isReachable
	})
	if len(audit.Retained) == 0 {
		return nil
	}
	return git.WithInput(strings.Join(audit.Retained, "\n")+"\n").Run(ctx, "fetch", "--quiet", "--stdin", "origin")
}
