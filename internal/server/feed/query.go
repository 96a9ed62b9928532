package feed

import (
	"cmp"
	"strconv"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// Query selects the records of one scope that changed after Cursor. The caller
// has checked that the user may read Repository.
type Query struct {
	Repository string
	// Scope defaults to api.DefaultScope.
	Scope string
	// Prefix is the start of a file key.
	Prefix filekey.Key
	// Cursor is empty to select the live locks.
	Cursor string
}

// filter is the part of a Query that identifies a topic.
type filter struct {
	scopeID
	prefix filekey.Key
}

type scopeID struct{ repository, scope string }

func (q Query) parse() (filter, cursor, error) {
	position, err := parseCursor(q.Cursor)
	return filter{scopeID{q.Repository, cmp.Or(q.Scope, api.DefaultScope)}, q.Prefix}, position, err
}

func (f filter) matchesFile(id state.FileID) bool {
	return id.Scope == f.scope && strings.HasPrefix(string(id.Key), string(f.prefix))
}

// checkScope accepts the default scope even before the first push creates it.
func (f filter) checkScope(view *state.View) error {
	if _, exists := state.RepositoryKeys(f.repository).Scope(f.scope).Get(view); !exists && f.scope != api.DefaultScope {
		return api.Refusef(api.CodeNotFound, "Repository %s has no scope %.200q.", f.repository, f.scope)
	}
	return nil
}

// cursor is a position in the history of a cluster. Epochs start at 1, so the
// zero cursor, like one from before a restore, is in no current history.
type cursor struct{ epoch, sequence uint64 }

func getCursor(view *state.View) cursor { return cursor{view.GetEpoch(), view.GetSequence()} }

func parseCursor(text string) (cursor, error) {
	if text == "" {
		return cursor{}, nil
	}
	epochText, sequenceText, _ := strings.Cut(text, "-")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	if epochErr != nil || sequenceErr != nil {
		return cursor{}, api.Refusef(api.CodeInvalid, "Cursor %.80q is not one that this server issued. Omit it to start from the live locks.", text)
	}
	return cursor{epoch, sequence}, nil
}

func (c cursor) String() string {
	return strconv.FormatUint(c.epoch, 10) + "-" + strconv.FormatUint(c.sequence, 10)
}

func (c cursor) isAfter(other cursor) bool {
	return cmp.Or(cmp.Compare(c.epoch, other.epoch), cmp.Compare(c.sequence, other.sequence)) > 0
}

// leadsTo reports whether c is in the history that ends at current. If not, c is
// absent, or from before a restore or from another cluster.
func (c cursor) leadsTo(current cursor) bool {
	return c.epoch == current.epoch && c.sequence <= current.sequence
}
