package core

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// waitRemedy ends every Status.WaitReason.
const waitRemedy = `Start the voters that are down. If their disks are gone for good, ` +
	`an admin rebuilds the cluster from a surviving replica with "causald recover"`

// waitReasonLogInterval repeats the error, so that the end of the log has it throughout the outage.
const waitReasonLogInterval = 30 * time.Second

// updateWaitReason logs why the cluster cannot elect a leader with the disks that answer.
func (c *Core) updateWaitReason() {
	reason := c.findWaitReason()
	if reason != "" && (reason != c.waitReason || c.now-c.waitReasonLoggedAt >= waitReasonLogInterval) {
		c.waitReasonLoggedAt = c.now
		c.logger.Error("the cluster waits, because it might otherwise lose acknowledged writes", "reason", reason)
	}
	c.waitReason = reason
}

func (c *Core) findWaitReason() string {
	if c.quorum.isAvailable || c.now < startupTimeout || c.knownTable.GetIsContested() {
		return ""
	}
	pings := c.getVoterPings()
	if hasActiveLeader(pings) {
		return ""
	}
	var silentNames, causes []string
	for _, member := range c.knownTable.GetMembers() {
		if pings[member.Id].GetIsUncheckedCopy() {
			causes = append(causes, "voter "+member.Name+" waits for every other voter to check its disk (its log says how to go on)")
		}
		if !isVoter(member) || member.Id == c.id || pings[member.Id] != nil {
			continue
		}
		silentNames = append(silentNames, member.Name)
		if peer := c.getPeer(member.Name); peer != nil && peer.isForeign {
			causes = append(causes, "voter "+member.Name+" belongs to another cluster "+
				"(if it was restored from a backup, empty the data directories that are older than the restore)")
		} else if member.Name == c.name || c.isReachable(peer, quorumTimeout) {
			causes = append(causes, "voter "+member.Name+" has lost its log")
		}
	}
	if c.disk.isUncheckedCopy() {
		causes = append(causes, c.describeUncheckedLog(silentNames))
	}
	if len(causes) == 0 {
		return ""
	}
	return strings.Join(causes, "; ") + ". " + waitRemedy
}

// describeUncheckedLog says why this replica's log takes no part. silentNames are the voters that do not answer.
func (c *Core) describeUncheckedLog(silentNames []string) string {
	if c.hasLostCommittedWrites() {
		return fmt.Sprintf("the log of %s was rolled back, and it is the only voter in that log (start it with its latest data "+
			`directory, or start any read replica, stop %[1]s and run "causald recover" there)`, c.name)
	}
	if len(getVoterIDs(c.knownTable)) == 1 {
		for _, peer := range c.peers {
			if c.isAwaitedBySoleVoter(peer) {
				silentNames = append(silentNames, peer.name+" (a member, or listed in peer.seeds)")
			}
		}
	}
	awaited := cmp.Or(strings.Join(silentNames, " and "), "the other voters")
	if c.disk.hasLostWrites {
		return fmt.Sprintf("the log of %s was rolled back, and only %s may have what it lost", c.name, awaited)
	}
	return fmt.Sprintf("after a reboot or a copy the log of %s may be old, and only %s could confirm it "+
		`(if its disk was certainly not rolled back, stop %[1]s, run "causald confirm-disk" there, and start it)`, c.name, awaited)
}
