package api

import "cmp"

// Quota limits what one user takes of the replicas. It is the body of PUT /api/v1/users/{user}/quota, in which
// an absent or zero field selects the value of DefaultQuota.
type Quota struct {
	// LockCount and LockPathBytes limit the user's live locks in all repositories, and the total length of their paths.
	// They also limit, separately, the user's entries in wait queues.
	LockCount     int64 `json:"locks,omitempty"`
	LockPathBytes int64 `json:"lock_path_bytes,omitempty"`
	// WatchCount limits the user's open streams of the feed at one replica.
	WatchCount int64 `json:"watches,omitempty"`
	// RequestsPerSecond limits the user's requests to take, await, check, list or watch locks at one replica.
	RequestsPerSecond int64 `json:"requests_per_second,omitempty"`
	// RefCount limits the branches and tags that the user was the last to push. Each counts once per started 128 bytes of its name.
	RefCount int64 `json:"refs,omitempty"`
}

// DefaultQuota permits the largest lock request, which has 200,000 paths in 32 MiB, and the largest push of refs.
var DefaultQuota = Quota{LockCount: 250_000, LockPathBytes: 40 << 20, WatchCount: 100, RequestsPerSecond: 1000, RefCount: 250_000}

// FillDefaults returns q with the value of DefaultQuota in each zero field.
func (q Quota) FillDefaults() Quota {
	return Quota{
		LockCount: cmp.Or(q.LockCount, DefaultQuota.LockCount), LockPathBytes: cmp.Or(q.LockPathBytes, DefaultQuota.LockPathBytes),
		WatchCount: cmp.Or(q.WatchCount, DefaultQuota.WatchCount), RequestsPerSecond: cmp.Or(q.RequestsPerSecond, DefaultQuota.RequestsPerSecond),
		RefCount: cmp.Or(q.RefCount, DefaultQuota.RefCount),
	}
}

// QuotaUsage is one user's quota and how much of it is taken.
type QuotaUsage struct {
	User  string `json:"user"`
	Quota Quota  `json:"quota"`
	// Usage has the watches, and the requests of the last whole second, at the replica that answers.
	Usage Quota `json:"usage"`
}

// GetHighestShare returns the largest ratio of a field of Usage to the same field of Quota.
func (u QuotaUsage) GetHighestShare() float64 {
	return max(
		float64(u.Usage.LockCount)/float64(u.Quota.LockCount), float64(u.Usage.LockPathBytes)/float64(u.Quota.LockPathBytes),
		float64(u.Usage.WatchCount)/float64(u.Quota.WatchCount), float64(u.Usage.RequestsPerSecond)/float64(u.Quota.RequestsPerSecond),
		float64(u.Usage.RefCount)/float64(u.Quota.RefCount))
}

// QuotaList is the reply to GET /api/v1/quotas. The users who are nearest to a limit come first.
type QuotaList struct {
	Users []QuotaUsage `json:"users"`
}
