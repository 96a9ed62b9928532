package evaluation

import (
	"time"

	"causal.example/causal/api"
)

// Actions in the audit log for a push that takes commits off a ref.
const (
	ActionDeleteRef   = "delete_ref"
	ActionForceUpdate = "force_update"
)

// Actions in the audit log.
const (
	ActionForceRelease = "force_release"
	ActionRetract      = "retract"
	ActionPurge        = "purge"
	ActionOverwrite    = "overwrite"
	ActionImport       = "import"
	ActionSetPatterns  = "set_scope_patterns"
	ActionArchiveScope = "archive_scope"
	ActionReopenScope  = "reopen_scope"
)

// AppendAudit adds entry to the repository's audit log, with the current time and the caller as its actor.
func (s *Session) AppendAudit(entry api.AuditEntry) {
	entry.Time, entry.Actor = time.Now(), s.Request.Caller.Name
	s.Txn.AppendAudit(s.Request.Repository, entry)
}
