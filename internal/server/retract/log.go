package retract

import (
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// maxLoggedPathCount bounds one record of the retract log, and so one message of a webhook.
const maxLoggedPathCount = 200

// logEdits appends edits to the retract log, if a webhook selects that.
func (r retractor) logEdits(edits api.VoidedEdits) {
	if settings, _ := r.Keys.Settings().Get(r.Txn); !settings.LogsRetracts {
		return
	}
	record := state.RetractRecord{Time: time.Now(), Actor: r.Request.Caller.Name, Reason: strings.TrimSpace(r.reason), Voided: edits}
	for record.Voided.Paths = range slices.Chunk(edits.Paths, maxLoggedPathCount) {
		r.Keys.RetractLog().Append(r.Txn, record)
	}
}
