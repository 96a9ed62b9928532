package chain

import (
	"errors"

	"causal.example/causal/internal/oid"
)

// Attributes caches the attribute rules of one commit. It is safe for concurrent use.
type Attributes struct{}

// NewAttributes returns an empty cache for commit, the TrunkTip of DefaultScope (oid.Zero if there is none).
func NewAttributes(commit oid.ID) *Attributes { return &Attributes{} }

// CheckLock answers a lock request or a status query.
func (r Rules) CheckLock(query LockQuery) (LockCheck, error) { return LockCheck{}, errors.ErrUnsupported }

// GetPosition returns the index of the link that commit is at, or OffChain.
func (r Rules) GetPosition(file FileID, commit oid.ID) (int, error) { return 0, errors.ErrUnsupported }

// EvaluatePush returns the plan of push, or a *Refusal.
func (r Rules) EvaluatePush(push Push) (*Plan, error) { return nil, errors.ErrUnsupported }

// PlanImport accepts all history of push.Updates. It returns a *Refusal only for a cause that concerns a branch.
func (r Rules) PlanImport(push Push) (*ImportPlan, error) { return nil, errors.ErrUnsupported }

// EvaluateRetract returns the new record and the voided links, or a *Refusal. The result depends on the trunk's tip.
func (r Rules) EvaluateRetract(retract Retract) (FileUpdate, error) { return FileUpdate{}, errors.ErrUnsupported }

// ChooseScope returns the scope that branch is in or would join at tip (which may be oid.Zero), or a *Refusal. The scope may not exist yet.
func (r Rules) ChooseScope(branch string, tip oid.ID, requestedScope string) (string, error) { return "", errors.ErrUnsupported }

// IsAccepted reports whether commit is in any scope.
func (r Rules) IsAccepted(commit oid.ID) (bool, error) { return false, errors.ErrUnsupported }

// ValidateScopeName returns an error that explains why name cannot name a scope.
func ValidateScopeName(name string) error { return errors.ErrUnsupported }
