package core

import (
	"fmt"
	"strings"
)

// waitRemedy ends every Status.WaitReason.
const waitRemedy = `Start the voters that are down. If their disks are gone for good, ` +
	`an admin rebuilds the cluster from a surviving replica with "causald recover"`

// updateWaitReason logs each new reason why the cluster cannot elect a leader with the disks that answer.
func (c *Core) updateWaitReason() {
	reason := c.findWaitReason()
	if reason != c.waitReason && reason != "" {
		c.logger.Error("the cluster waits, because it might otherwise lose acknowledged writes", "reason", reason)
	}
	c.waitReason = reason
}

func (c *Core) findWaitReason() string {
	if c.quorum.isAvailable || c.now < startupTimeout {
		return ""
	}
	pings := c.getVoterPings()
	if hasActiveLeader(pings) {
		return ""
	}
	var silentNames, causes []string
	for _, member := range c.knownTable.GetMembers() {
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
	if c.disk.isCopy && !c.disk.isChecked && len(silentNames) > 0 {
		causes = append(causes, fmt.Sprintf("the log of %s is a copy that may be old, and only %s could confirm it",
			c.name, strings.Join(silentNames, " and ")))
	}
	if len(causes) == 0 {
		return ""
	}
	return strings.Join(causes, "; ") + ". " + waitRemedy
}
