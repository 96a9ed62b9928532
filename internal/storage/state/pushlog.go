package state

import (
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// PushRecord is the stored form of api.PushLogEntry.
type PushRecord struct {
	Time   time.Time    `cbor:"1,keyasint"`
	User   string       `cbor:"2,keyasint"`
	Kind   api.PushKind `cbor:"3,keyasint"`
	Ref    string       `cbor:"4,keyasint"`
	Before oid.ID       `cbor:"5,keyasint"`
	After  oid.ID       `cbor:"6,keyasint"`
}

// PushLog has every committed ref update.
func (r RepositoryKeys) PushLog() EventLog[PushRecord] {
	return EventLog[PushRecord]{tablePushLog, string(r)}
}

// ForgetPushes undoes each append of t to a PushLog.
func (t *Txn) ForgetPushes() {
	t.appends = slices.DeleteFunc(t.appends, func(appended operation) bool { return appended.key[0] == tablePushLog })
}
