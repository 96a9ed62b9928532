package objectscrub

import (
	"causal.example/causal/internal/server/objectnotes"
)

// GetNotes exposes the schedule to the tests.
func (s *Scrubber) GetNotes() *objectnotes.File { return s.notes }
