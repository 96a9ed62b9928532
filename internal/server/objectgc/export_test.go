package objectgc

import (
	"causal.example/causal/internal/server/objectnotes"
)

// GetNotes exposes the schedule to the tests.
func (c *Collector) GetNotes() *objectnotes.File { return c.notes }
