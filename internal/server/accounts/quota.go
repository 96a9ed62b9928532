package accounts

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// SetQuota replaces a user's quota. Locks above a lowered quota stay.
func (s *Service) SetQuota(ctx context.Context, caller state.Caller, userName string, quota api.Quota) (api.User, error) {
	const maxValue = 1 << 40
	if min(quota.LockCount, quota.LockPathBytes, quota.WatchCount, quota.RequestsPerSecond, quota.RefCount) < 0 ||
		max(quota.LockCount, quota.LockPathBytes, quota.WatchCount, quota.RequestsPerSecond, quota.RefCount) > maxValue {
		return api.User{}, api.Refusef(api.CodeInvalid, "Each value of a quota is from 1 to %d, or 0 for the default.", int64(maxValue))
	}
	return s.editUser(ctx, caller, userName, "quota changed", caller.AuthorizeClusterAdmin, func(_ *state.Txn, user *state.User) error {
		user.Quota = state.Quota(quota)
		return nil
	})
}
