package chain

import (
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/sets"
)

// ViolationSet collects at most one Violation per file. The zero value is empty.
type ViolationSet struct {
	Violations   []Violation
	RefusedFiles sets.Ordered[FileID]
}

// AddViolation records the first violation of each file.
func (s *ViolationSet) AddViolation(branch *BranchPlan, key filekey.Key, violation Violation) {
	if s.RefusedFiles.Add(FileID{branch.Scope, key}) {
		violation.Branch, violation.Scope = branch.Branch, branch.Scope
		s.Violations = append(s.Violations, violation)
	}
}
