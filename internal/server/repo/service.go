// Package repo connects the use cases of a repository, each of which is a package beside it.
package repo

import (
	"context"
	"log/slog"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/access"
	"causal.example/causal/internal/server/advertise"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/expiry"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/server/migration"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/purge"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/query"
	"causal.example/causal/internal/server/quota"
	"causal.example/causal/internal/server/receive"
	"causal.example/causal/internal/server/retract"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/server/submit"
	"causal.example/causal/internal/server/webhook"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// Config lists what the Services are built on.
type Config struct {
	Database *state.Database
	Objects  *objectsync.Service
	// GetStatus describes this replica and its peers.
	GetStatus func() consensus.Status
	// Network carries submits to the leader.
	Network *peer.Network
	// Budget limits the submits that peers forward.
	Budget *budget.Budget
	// JournalDirectory holds provisional pushes and abandoned grants. It must outlive the state and the log.
	JournalDirectory string
	Logger           *slog.Logger
}

// Services serve all repositories of one replica.
type Services struct {
	Evaluator   *evaluation.Evaluator
	Locks       *locks.Service
	Withdrawals *withdrawal.Service
	Scopes      *scopes.Service
	Receiver    *receive.Service
	Pushes      *push.Service
	Submits     *submit.Service
	Provisional *provisional.Service
	Pauses      *branchpause.Pauses
	Advertiser  *advertise.Service
	Retracts    *retract.Service
	Queries     *query.Service
	Purges      *purge.Service
	Access      *access.Service
	Webhooks    *webhook.Service

	background *background.Runner
}

// New returns running Services.
func New(config Config) (*Services, error) {
	journal, err := pushjournal.Open(config.JournalDirectory)
	if err != nil {
		return nil, err
	}
	s := connectServices(config, journal)
	s.Withdrawals.Start(config.JournalDirectory)
	s.Locks.Start()
	s.Pauses.Start()
	s.Provisional.Start()
	s.Submits.Start()
	s.Webhooks.Start()
	s.Purges.Eraser.Start(s.background)
	(&expiry.Service{Database: config.Database, Background: s.background, GetStatus: config.GetStatus}).Start()
	(&migration.Service{
		Database: config.Database, Evaluator: s.Evaluator, Background: s.background, GetStatus: config.GetStatus, Logger: config.Logger,
	}).Start()
	return s, nil
}

func connectServices(config Config, journal *pushjournal.Journal) *Services {
	database, objects, getStatus, logger := config.Database, config.Objects, config.GetStatus, config.Logger
	evaluator, runner := evaluation.New(database, objects, getStatus), background.NewRunner(consensus.WithBackground(context.Background()), logger)
	s := &Services{Evaluator: evaluator, background: runner}
	s.Pauses = &branchpause.Pauses{Network: config.Network, GetStatus: getStatus}
	s.Withdrawals = &withdrawal.Service{Database: database, Evaluator: evaluator, Background: runner, GetStatus: getStatus, Logger: logger}
	s.Locks = &locks.Service{
		Database: database, Evaluator: evaluator, Objects: objects, Withdrawals: s.Withdrawals, Background: runner,
		Reservations: &quota.Reservations{Database: database}, Network: config.Network, Budget: config.Budget,
		GetStatus: getStatus, Logger: logger, Timeout: locks.DefaultTimeout,
	}
	s.Access = &access.Service{Evaluator: evaluator}
	s.Webhooks = &webhook.Service{Evaluator: evaluator, Background: runner, Logger: logger}
	s.Scopes = &scopes.Service{Evaluator: evaluator}
	s.Queries = &query.Service{Evaluator: evaluator, Withdrawals: s.Withdrawals}
	s.Retracts = &retract.Service{Evaluator: evaluator, Queries: s.Queries, Withdrawals: s.Withdrawals, Pauses: s.Pauses}
	s.Purges = &purge.Service{
		Evaluator: evaluator, LFS: objects.LFS, Eraser: purge.NewEraser(database, objects.LFS, journal, config.Network),
		Network: config.Network, GetStatus: getStatus, Logger: logger,
	}
	s.Pushes = &push.Service{Database: database, Evaluator: evaluator, Objects: objects, GetStatus: getStatus}
	s.Provisional = &provisional.Service{
		Database: database, Evaluator: evaluator, Objects: objects, Pushes: s.Pushes, Pauses: s.Pauses,
		Background: runner, Journal: journal, GetStatus: getStatus, Logger: logger,
	}
	s.Submits = &submit.Service{
		Database: database, Evaluator: evaluator, Objects: objects, Pushes: s.Pushes, Provisional: s.Provisional, Pauses: s.Pauses,
		Background: runner, Network: config.Network, Budget: config.Budget, GetStatus: getStatus, Logger: logger,
		ForwardTimeout: submit.DefaultForwardTimeout,
	}
	s.Receiver = &receive.Service{
		Database: database, Evaluator: evaluator, Objects: objects, Pushes: s.Pushes, Submits: s.Submits,
		Provisional: s.Provisional, Pauses: s.Pauses, Queries: s.Queries, Logger: logger,
	}
	s.Advertiser = &advertise.Service{Database: database, Evaluator: evaluator, Objects: objects, Provisional: s.Provisional, GetStatus: getStatus}
	return s
}

// Close stops the background work.
func (s *Services) Close() { s.background.Close() }
