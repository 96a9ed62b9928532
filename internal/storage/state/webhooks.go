package state

import (
	"time"

	"causal.example/causal/api"
)

// Webhook is a receiver of events. It is never rewritten, so its version precedes exactly the events that it gets.
// Each addition or removal must also write Settings.
type Webhook struct {
	ID     uint64             `cbor:"1,keyasint"`
	URL    string             `cbor:"2,keyasint"`
	Secret string             `cbor:"3,keyasint"`
	Events []api.WebhookEvent `cbor:"4,keyasint"`
}

// WebhookProgress is the state of a Webhook's delivery. The fields without a comment are those of api.Webhook.
type WebhookProgress struct {
	// Epoch is the newest one that the receiver knows of.
	Epoch uint64 `cbor:"1,keyasint"`
	// Cursors has the last acknowledged position in the log of each of api.WebhookEvents, or zero.
	Cursors       [3]LogPosition `cbor:"2,keyasint"`
	DeliveredAt   time.Time      `cbor:"3,keyasint,omitzero"`
	FailingSince  time.Time      `cbor:"4,keyasint,omitzero"`
	LastError     string         `cbor:"5,keyasint,omitempty"`
	GapReportedAt time.Time      `cbor:"6,keyasint,omitzero"`
}

// Webhook names one webhook.
func (r RepositoryKeys) Webhook(id uint64) Key[Webhook] {
	return Key[Webhook]{r.Webhooks().start + encodeNumber(id)}
}

// Webhooks is the range of the repository's webhooks, oldest first.
func (r RepositoryKeys) Webhooks() Range[Webhook] {
	return newRange[Webhook](joinKey(tableWebhook, string(r), "hook"))
}

// WebhookProgress names the progress of the webhook with this id.
func (r RepositoryKeys) WebhookProgress(id uint64) Key[WebhookProgress] {
	return Key[WebhookProgress]{joinKey(tableWebhook, string(r), "progress") + encodeNumber(id)}
}

// LockRecord is the stored form of api.LockChange.
type LockRecord struct {
	Action             api.LockAction
	Time               time.Time
	Actor, Scope, Path string
	Lock               *Lock
}

// MarshalBinary implements encoding.BinaryMarshaler. As for a File, a new field goes at the end.
func (r LockRecord) MarshalBinary() ([]byte, error) {
	fields := make(recordWriter, 0, usualValueSize)
	for _, text := range []string{string(r.Action), r.Actor, r.Scope, r.Path} {
		fields.writeString(text)
	}
	fields.writeTime(r.Time)
	fields.writeLock(r.Lock)
	return fields, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *LockRecord) UnmarshalBinary(encoded []byte) error {
	fields := recordReader{encoded: encoded, text: string(encoded)}
	*r = LockRecord{
		Action: api.LockAction(fields.readString()), Actor: fields.readString(), Scope: fields.readString(), Path: fields.readString(),
		Time: fields.readTime(), Lock: fields.readLock(),
	}
	return fields.err
}

// RenderLock returns the API form of the record's lock.
func (r LockRecord) RenderLock() api.Lock {
	return *(&File{Path: r.Path, Lock: r.Lock}).RenderLock(r.Scope)
}

// RetractRecord has the voided edits of one revision, or some of their paths.
type RetractRecord struct {
	Time   time.Time       `cbor:"1,keyasint"`
	Actor  string          `cbor:"2,keyasint"`
	Reason string          `cbor:"3,keyasint,omitempty"`
	Voided api.VoidedEdits `cbor:"4,keyasint"`
}

// LockLog has the grants and releases since Repository.LogsLocks was set.
func (r RepositoryKeys) LockLog() EventLog[LockRecord] {
	return EventLog[LockRecord]{tableLockLog, string(r)}
}

// RetractLog has the retracts since Repository.LogsRetracts was set.
func (r RepositoryKeys) RetractLog() EventLog[RetractRecord] {
	return EventLog[RetractRecord]{tableRetractLog, string(r)}
}

// LogLockChange appends the lock of file to its repository's LockLog, if a webhook selects that.
// It adds the settings to the read set, so no change after the addition of a webhook is missing.
func (t *Txn) LogLockChange(id FileID, file *File, action api.LockAction, actor string) {
	keys := RepositoryKeys(id.Repository)
	if t.getSettings(keys).LogsLocks {
		keys.LockLog().Append(t, LockRecord{Action: action, Time: time.Now(), Actor: actor, Scope: id.Scope, Path: file.Path, Lock: file.Lock})
	}
}

// getSettings is Settings().Get. It allocates no key if an authorization has read the settings, as one of the first slots.
func (t *Txn) getSettings(keys RepositoryKeys) Repository {
	for index := range min(len(t.slots), usualKeyCount) {
		if known := &t.slots[index]; known.key[0] == tableRepository && known.isRequired && known.key[1:len(known.key)-1] == string(keys) {
			settings, _ := decodeItem[Repository](t, known.key, t.read(index))
			return settings
		}
	}
	settings, _ := keys.Settings().Get(t)
	return settings
}
