package api

import (
	"cmp"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

const (
	// WorkingCopyHeader names the working copy that sends a request. Its value is Sender.Encode.
	WorkingCopyHeader = "Causal-Working-Copy"
	// OwnCredentialsHeader marks a Git LFS client that adds Authorization to each request, so that a batch reply need not have it.
	OwnCredentialsHeader = "Causal-Own-Credentials"
	// SenderPolicyHeader marks a clone whose credential helper names the sender. Its value says how
	// to answer a Git LFS lock or unlock request that has no sender, and so has other credentials.
	SenderPolicyHeader = "Causal-Sender-Policy"
	// SenderPolicyChallenge asks for a 401, after which Git LFS tries its next source of credentials.
	SenderPolicyChallenge = "challenge"
	// SenderPolicyRefuse asks for a 403.
	SenderPolicyRefuse = "refuse"
	// MaxDescriptionLength is the length in bytes at which a working copy's description is cut.
	MaxDescriptionLength = 256
)

var workingCopyIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// WorkingCopy identifies one of a user's working copies. The zero value names none.
type WorkingCopy struct {
	ID string `json:"id"`
	// Description tells the user where it is, such as "host:directory".
	Description string `json:"description,omitempty"`
}

// IsOtherThan reports whether w and other both name a working copy, and not the same one.
func (w WorkingCopy) IsOtherThan(other WorkingCopy) bool {
	return w.ID != "" && other.ID != "" && w.ID != other.ID
}

// Sender is what a client says about the working copy that sends a request.
type Sender struct {
	WorkingCopy
	// Branch is the checked-out branch, if it has been pushed. Git LFS names its upstream instead.
	Branch string
	// Upstream is the ref that Git LFS names in a lock request. Version 3.3 omits it when it looks a path up.
	// During a rebase it is that of the rebased branch.
	Upstream string
	// NewBranch is the checked-out branch if nothing connects it to a pushed branch of its name, or "HEAD" if there is none.
	NewBranch string
	// BranchesAtBase is RegisterBranchRequest.BranchesAtBase of NewBranch.
	BranchesAtBase string
	// RenewsLocks gives the holder who repeats a lock request a new lock id, so that
	// a release of the old id, which the working copy has queued, misses the lock.
	RenewsLocks bool
	// NeedsPolicy voids the sender and the password's base revision in a request without
	// SenderPolicyHeader, which is from another clone that replays a stored password.
	NeedsPolicy bool
	// UnixMicroseconds is the working copy's time when it made the request, or 0. It is compared only with
	// that of the same working copy's releases, for a lock request without LockRequest.SeenVersion.
	UnixMicroseconds int64
	// ReplicaMicroseconds is a Status.UnixMicroseconds from just before the request, or 0. It is compared with the
	// time of other working copies' releases.
	ReplicaMicroseconds int64
}

// Encode returns the sender as a URL query.
func (s Sender) Encode() string {
	values := url.Values{"id": {s.ID}, "description": {truncateDescription(s.Description)}}
	if s.Branch != "" {
		values.Set("branch", s.Branch)
	}
	if s.Upstream != "" {
		values.Set("upstream", s.Upstream)
	}
	if s.NewBranch != "" {
		values.Set("new", s.NewBranch)
	}
	if s.BranchesAtBase != "" {
		values.Set("at_base", s.BranchesAtBase)
	}
	if s.RenewsLocks {
		values.Set("renew", "true")
	}
	if s.NeedsPolicy {
		values.Set("policy", "true")
	}
	if s.UnixMicroseconds != 0 {
		values.Set("time", strconv.FormatInt(s.UnixMicroseconds, 10))
	}
	if s.ReplicaMicroseconds != 0 {
		values.Set("replica_time", strconv.FormatInt(s.ReplicaMicroseconds, 10))
	}
	return values.Encode()
}

// ParseSender is the inverse of Sender.Encode. Empty text gives the zero Sender.
func ParseSender(text string) (Sender, error) {
	if text == "" {
		return Sender{}, nil
	}
	values, err := url.ParseQuery(text)
	if err != nil || !workingCopyIDPattern.MatchString(values.Get("id")) {
		return Sender{}, Refusef(CodeInvalid,
			"The working copy %.100q must be a URL query whose id has 1 to 64 letters, digits, - or _.", text)
	}
	unixMicroseconds, err := strconv.ParseInt(cmp.Or(values.Get("time"), "0"), 10, 64)
	if err != nil {
		return Sender{}, Refusef(CodeInvalid, "The working copy's time %.100q must be a number of microseconds.", values.Get("time"))
	}
	replicaMicroseconds, err := strconv.ParseInt(cmp.Or(values.Get("replica_time"), "0"), 10, 64)
	if err != nil {
		return Sender{}, Refusef(CodeInvalid, "The working copy's replica_time %.100q must be a number of microseconds.", values.Get("replica_time"))
	}
	workingCopy := WorkingCopy{ID: values.Get("id"), Description: truncateDescription(values.Get("description"))}
	return Sender{
		WorkingCopy: workingCopy, Branch: values.Get("branch"), Upstream: values.Get("upstream"), UnixMicroseconds: unixMicroseconds,
		NewBranch: values.Get("new"), BranchesAtBase: values.Get("at_base"), ReplicaMicroseconds: replicaMicroseconds,
		RenewsLocks: values.Get("renew") == "true", NeedsPolicy: values.Get("policy") == "true",
	}, nil
}

func truncateDescription(description string) string {
	return strings.ToValidUTF8(description[:min(len(description), MaxDescriptionLength)], "")
}

// JoinPasswordWithSender is JoinPassword for a client that cannot set WorkingCopyHeader.
func JoinPasswordWithSender(token, baseRevision string, sender Sender) string {
	return token + ":" + baseRevision + ":" + sender.Encode()
}

// GetEncodedSender returns the sender that password carries, or "".
func GetEncodedSender(password string) string {
	_, rest, _ := strings.Cut(password, ":")
	_, encoded, _ := strings.Cut(rest, ":")
	return encoded
}
