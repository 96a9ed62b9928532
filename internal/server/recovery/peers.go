package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
)

const (
	logStatusPath    = "/recovery/v1/log-status"
	logStatusTimeout = 5 * time.Second
)

// LogStatus is what a running replica says about its log.
type LogStatus struct {
	ClusterID uint64
	// LastIndex and LastTerm are 0 if the log is empty.
	LastIndex, LastTerm uint64
	// HasLeader is true while the replica follows a leader that has a majority.
	HasLeader bool
	// IsCaughtUp is true if the replica's log takes part in its cluster.
	IsCaughtUp bool
	// IsStateLost is true while the replica has a log but no state. It must fetch one before a recovery can start from it.
	IsStateLost bool
}

// PeerReport is one member's LogStatus, or the reason why it gave none.
type PeerReport struct {
	consensus.Member
	LogStatus
	Err error
}

// IsRefused reports a running member whose member table, which may be empty, does not list this replica.
func (r PeerReport) IsRefused() bool {
	reply, isReply := errors.AsType[*peer.RemoteError](r.Err)
	return isReply && reply.StatusCode == http.StatusForbidden
}

// HasRemovedCaller reports a running member whose cluster has removed this replica.
func (r PeerReport) HasRemovedCaller() bool {
	reply, isReply := errors.AsType[*peer.RemoteError](r.Err)
	return isReply && reply.StatusCode == http.StatusGone
}

// ServeLogStatus lets Run on another member compare that member's log with this replica's.
func ServeLogStatus(network *peer.Network, getStatus func() consensus.Status) {
	peer.HandleCall(network, logStatusPath, func(context.Context, string, struct{}) (LogStatus, error) {
		status := getStatus()
		if status.IsStateLost {
			return LogStatus{ClusterID: status.ClusterID, LastIndex: status.LastIndex, LastTerm: status.LastTerm, IsStateLost: true}, nil
		}
		return LogStatus{
			ClusterID: status.ClusterID, LastIndex: status.LastIndex, LastTerm: status.LastTerm,
			HasLeader: status.HasQuorum && status.Leader != "", IsCaughtUp: status.IsCaughtUp && status.Err == nil,
		}, nil
	})
}

// askPeers returns a report for each of members except this replica.
func askPeers(ctx context.Context, network *peer.Network, members []consensus.Member) []PeerReport {
	ctx, cancel := context.WithTimeout(ctx, logStatusTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(members), func(member consensus.Member) bool {
		return member.Name == network.GetName()
	})
	reports := make([]PeerReport, len(others))
	var calls sync.WaitGroup
	for index, member := range others {
		calls.Go(func() {
			report := &reports[index]
			report.Member = member
			address := peer.Address{Name: member.Name, HostPort: member.Address}
			report.Err = network.Call(ctx, address, logStatusPath, struct{}{}, &report.LogStatus)
		})
	}
	calls.Wait()
	return reports
}

// hasMajority reports whether the members in reports have a leader, or are enough to elect one without this replica.
func hasMajority(survivor *consensus.Survivor, reports []PeerReport) bool {
	voterCount, caughtUpCount := 0, 0
	for _, member := range survivor.ListMembers() {
		if member.Role == consensus.RoleVoter {
			voterCount++
		}
	}
	for _, report := range reports {
		if report.HasLeader {
			return true
		}
		isSameCluster := report.ClusterID == survivor.Table.GetClusterId()
		if report.Role == consensus.RoleVoter && report.IsCaughtUp && isSameCluster {
			caughtUpCount++
		}
	}
	return caughtUpCount > voterCount/2
}

// checkPeers fails if reports show that no recovery is needed, or that survivor, called name, is not the best replica for it.
func checkPeers(survivor *consensus.Survivor, name string, reports []PeerReport) error {
	if hasMajority(survivor, reports) {
		return errors.New("the other replicas have a majority, so there is nothing to recover: " +
			"start this replica, which rejoins or logs why it cannot")
	}
	// A peer that was down meanwhile knows only of the removal.
	wasAddedAgain := slices.Contains(survivor.Table.GetRemovedNames(), name) &&
		slices.ContainsFunc(survivor.ListMembers(), func(member consensus.Member) bool { return member.Name == name })
	best := PeerReport{LogStatus: LogStatus{LastIndex: survivor.LastIndex, LastTerm: survivor.LastTerm}}
	for _, report := range reports {
		switch {
		case report.HasRemovedCaller() && !wasAddedAgain:
			return fmt.Errorf("nothing was changed, because this replica was removed from the cluster of replica %s, which has a later log: "+
				"if that cluster has lost its majority, run this command there", report.Name)
		case report.LastIndex == 0 || survivor.HasReplaced(report.ClusterID):
		case report.Role == consensus.RoleCache: // Run refuses it, so its later log must not block every other replica.
		case survivor.Table == nil:
			if report.LastIndex >= best.LastIndex {
				best = report
			}
		case report.ClusterID != survivor.Table.ClusterId:
			return fmt.Errorf("replica %s belongs to another cluster: "+
				"if it was recovered or restored, start this replica instead", report.Name)
		case cmp.Or(cmp.Compare(report.LastTerm, best.LastTerm), cmp.Compare(report.LastIndex, best.LastIndex)) > 0:
			best = report
		}
	}
	if best.IsStateLost {
		return fmt.Errorf("replica %s has a later log, up to entry %d of term %d, but no state: start this replica again, "+
			"wait until %[1]s has fetched its state, stop %[1]s, and run this command there. If no replica's state fits that log, "+
			"its entries cannot be recovered: stop %[1]s, move its data directory aside, and repeat this command here",
			best.Name, best.LastIndex, best.LastTerm)
	}
	if best.Name != "" {
		return fmt.Errorf("replica %s has a later log, up to entry %d of term %d: "+
			"start this replica again, stop %[1]s, and run this command there", best.Name, best.LastIndex, best.LastTerm)
	}
	return nil
}

// checkLostVoters fails if the new cluster could work beside the old one, unless lostNames has every voter that did not
// answer. With the same voters at the same addresses it cannot, since two majorities share a machine.
func checkLostVoters(previous []consensus.Member, report Report, lostNames []string) error {
	if maps.Equal(getVoterAddresses(previous), getVoterAddresses(report.Members)) {
		return nil
	}
	var silentNames []string
	for _, member := range report.Peers {
		if member.Role == consensus.RoleVoter && member.Err != nil {
			silentNames = append(silentNames, member.Name)
		}
	}
	if !slices.ContainsFunc(silentNames, func(name string) bool { return !slices.Contains(lostNames, name) }) {
		return nil
	}
	return fmt.Errorf("nothing was changed, because the logs of these voters are unknown: %s. If they are only cut off, "+
		"both clusters would grant the same locks, and one would lose its pushes: start this replica again and wait for the link. "+
		"If their disks are gone, or their machines are off for good, add --lost %[1]s", strings.Join(silentNames, ","))
}

func getVoterAddresses(members []consensus.Member) map[string]string {
	addresses := map[string]string{}
	for _, member := range members {
		if member.Role == consensus.RoleVoter {
			addresses[member.Name] = member.Address
		}
	}
	return addresses
}
