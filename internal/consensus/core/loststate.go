package core

import "fmt"

// A replica whose state is lost keeps its log, its member id and its vote, since a majority may depend on them. It stores
// entries and applies only their member tables. It answers no client, compacts nothing and sends no snapshot. If it
// wins an election, as the longest log must, it hands over once another voter has its entries.

var errStateLost = fmt.Errorf("%w: its state was lost or corrupt, and it is fetching a peer's. "+
	"If no replica has the state, an admin restores a backup", ErrNoQuorum)

// MayAdoptState reports whether the state is lost, and this log could be opened with a peer's state as of index.
func (c *Core) MayAdoptState(index uint64) bool {
	return c.haltReason == nil && c.applier.isStateLost && c.applier.acceptedSnapshot == nil &&
		c.log.baseIndex <= index && index <= c.log.applied.index
}
