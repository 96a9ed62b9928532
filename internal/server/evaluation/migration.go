package evaluation

import (
	"context"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/storage/state"
)

const (
	// MigrationInterval is how often the leader looks for a repository to migrate, and a request for the end of that.
	MigrationInterval = 200 * time.Millisecond
	// MigrationTimeout bounds a request's wait for the migration. git-lfs abandons a request after 30 s.
	MigrationTimeout = 15 * time.Second
)

var errNotMigrated error = api.Refusef(api.CodeUnavailable,
	"The server is still migrating the repository's chains after an upgrade or a restore. Nothing was changed.\n"+
		"Repeat the command in a minute.")

// IsMigrated reports whether view has no scope of repository that awaits the migration.
func (s *replicaData) IsMigrated(view *state.View, repository string) bool {
	if sequence, isKnown := s.migratedSequences.Load(repository); isKnown && view.GetSequence() >= sequence.(uint64) {
		return true
	}
	hasScope := false
	for scope := range state.RepositoryKeys(repository).Scopes().Scan(view) {
		if hasScope = true; !scope.RecordsMoves || !scope.GroupsSidecars {
			return false
		}
	}
	// A replica that is catching up may not have the old scopes yet.
	if hasScope {
		s.migratedSequences.LoadOrStore(repository, view.GetSequence())
	}
	return true
}

// RequireMigration returns errNotMigrated if the session could decide a request from links without their
// moves. Without a majority nothing is decided, and reads and provisional pushes must continue. A read must not
// complete a pending recovery either.
func (s *Session) RequireMigration() error {
	if s.MayReadLinks || s.IsMigrated(s.View, s.Request.Repository) ||
		s.Txn == nil && (!s.GetStatus().HasQuorum || s.GetStatus().IsRecoveryPending) {
		s.MayReadLinks = true
		return nil
	}
	return errNotMigrated
}

// WaitForMigration returns when repository is migrated, or else after MigrationTimeout.
func (s *Evaluator) WaitForMigration(ctx context.Context, repository string) {
	isDone := func() (isDone bool) {
		err := s.Database.Read(func(view *state.View) error {
			isDone = s.IsMigrated(view, repository)
			return nil
		})
		return isDone || err != nil // The request's own read reports the error.
	}
	if isDone() {
		return
	}
	if s.CompleteRecovery(ctx) != nil {
		return // The request is refused with errNotMigrated.
	}
	defer budget.Pause(ctx)()
	ctx, cancel := context.WithTimeout(ctx, MigrationTimeout)
	defer cancel()
	for ticks := time.Tick(MigrationInterval); ctx.Err() == nil && !isDone(); {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
