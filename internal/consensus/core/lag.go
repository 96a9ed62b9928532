package core

import "time"

const (
	// A replica lags once it is more than lagTimeout behind getReferenceIndex, and until it is
	// at most lagRecoveryTimeout behind. The gap between the two prevents flapping.
	lagTimeout         = 5 * time.Second
	lagRecoveryTimeout = time.Second
	// maxTaskDuration is how long an apply or a log write may take when no voter is ahead of this one.
	maxTaskDuration = 20 * time.Second
	// LargeEnvelopeBytes is exceeded only by an envelope with one large command, which delays the entries
	// after it. It extends lagTimeout by its transfer time at largeEnvelopeBytesPerSecond.
	LargeEnvelopeBytes          = 2 * maxBatchBytes
	largeEnvelopeBytesPerSecond = 4 << 20
	maxLagExtension             = 16 * time.Second
)

// lagSample records when this replica learned that a peer had applied index.
type lagSample struct {
	index     uint64
	learnedAt time.Duration
}

// lagState decides whether a replica that reaches a majority is too far behind it to take requests. It
// measures time, which covers a snapshot, a long log and a stalled state machine alike.
type lagState struct {
	isLagging bool
	// samples is sorted, and holds only indexes that this replica has not applied.
	samples []lagSample
	// largeEnvelopeDueAt is when the last large envelope from the leader should have arrived.
	largeEnvelopeDueAt time.Duration
}

// ReportLargeEnvelope reports that the replica called senderName has begun to send an envelope of
// byteCount bytes, which exceeds LargeEnvelopeBytes.
func (c *Core) ReportLargeEnvelope(senderName string, byteCount int) {
	if senderName == c.getMemberName(c.leaderID) {
		transferTime := time.Duration(byteCount) * time.Second / largeEnvelopeBytesPerSecond
		c.lag.largeEnvelopeDueAt = max(c.lag.largeEnvelopeDueAt, c.now+transferTime)
	}
}

func (c *Core) updateLag() {
	lag := &c.lag
	if !c.quorum.isAvailable {
		// A replica that has missed entries must not report a quorum and then withdraw it.
		*lag = lagState{isLagging: true}
		return
	}
	c.updateLagSamples()
	wasLagging := lag.isLagging
	if lag.isLagging = len(lag.samples) > 0; lag.isLagging {
		learnedAt, timeout := lag.samples[0].learnedAt, lagRecoveryTimeout
		if !wasLagging {
			timeout = lagTimeout + min(max(lag.largeEnvelopeDueAt-learnedAt, 0), maxLagExtension)
		}
		lag.isLagging = c.now-learnedAt > timeout
	}
	lag.isLagging = lag.isLagging || c.getTaskDuration() > maxTaskDuration
	if lag.isLagging != wasLagging {
		c.logger.Info("lag changed", "is_lagging", lag.isLagging, "applied_index", c.log.applied.index)
	}
}

func (c *Core) updateLagSamples() {
	lag, sample := &c.lag, lagSample{index: c.getReferenceIndex(), learnedAt: c.now}
	count := len(lag.samples)
	if count == 0 && lag.isLagging {
		// This is the first sample after an outage, so the leader may have applied the index long ago.
		sample.learnedAt = distantPast
	}
	if sample.index > c.log.applied.index && (count == 0 || sample.index > lag.samples[count-1].index) {
		lag.samples = append(lag.samples, sample)
	}
	for len(lag.samples) > 0 && lag.samples[0].index <= c.log.applied.index {
		lag.samples = lag.samples[1:]
	}
	// Of the samples that prevent a recovery, only the last matters. This bounds their number.
	for lag.isLagging && len(lag.samples) > 1 && c.now-lag.samples[1].learnedAt > lagRecoveryTimeout {
		lag.samples = lag.samples[1:]
	}
}

// getReferenceIndex returns the applied index that the leader last reported. At the leader and during an
// election it returns the highest that another voter did.
func (c *Core) getReferenceIndex() (index uint64) {
	for _, member := range c.knownTable.GetMembers() {
		isReference := isVoter(member) && (c.leaderID == 0 || c.isLeader() || c.leaderID == member.Id)
		if peer := c.getPeer(member.Name); peer != nil && isReference && !peer.isForked {
			index = max(index, peer.ping.GetAppliedIndex())
		}
	}
	return index
}

// getTaskDuration returns the age of the running apply or log write, whichever is older, or 0.
func (c *Core) getTaskDuration() (duration time.Duration) {
	if c.applier.running != nil {
		duration = c.now - c.applier.startedAt
	}
	if c.writer.running != nil {
		duration = max(duration, c.now-c.writer.running.startedAt)
	}
	return duration
}

// getContributingAt returns when a voter was last reachable from this leader, provided that it could
// acknowledge a new entry soon. One that needs a snapshot or a long part of the committed log cannot.
func (c *Core) getContributingAt(memberID uint64) time.Duration {
	isFarBehind := func(storedIndex uint64) bool {
		commit := min(c.writer.commit, c.log.getDurableIndex())
		return storedIndex < c.log.archive.baseIndex || storedIndex < commit &&
			c.log.getByteCountAfter(storedIndex)-c.log.getByteCountAfter(commit) > compactionFactor*c.compaction.retainedBytes
	}
	// A ping can be older than an acknowledgement, and a new leader has only the pings.
	if peer := c.getPeerByID(memberID); peer != nil && isFarBehind(peer.ping.GetLastIndex()) && isFarBehind(c.getProgress(memberID).Match) {
		return distantPast
	}
	return c.getReachableAt(memberID)
}
