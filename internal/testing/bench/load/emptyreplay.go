package load

import (
	"cmp"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// emptyReplay is a commit of the trunk that no reply names. A replica without a majority has merged a submit, the submit's
// repetition has landed through another replica, and the replay has then merged that provisional merge without changing a file.
type emptyReplay struct {
	id, submitted oid.ID
	commit        *object.Commit
}

// addEmptyReplays advances the branch over the empty replays in history, as soon as their first parents are its tip.
func (t *trunk) addEmptyReplays(history map[oid.ID]*object.Commit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, commit := range history {
		if len(commit.Parents) != 2 || !strings.Contains(commit.Message, replayMessage) {
			continue
		}
		if provisional := history[commit.Parents[1]]; provisional != nil && len(provisional.Parents) == 2 {
			t.replaysByParent[commit.Parents[0]] = emptyReplay{id, provisional.Parents[1], commit}
		}
	}
	t.placeSubmissionsLocked()
}

// skipEmptyReplaysLocked accepts a replay only if its submit has landed before, and it keeps the tip's tree.
func (t *trunk) skipEmptyReplaysLocked() {
	for {
		tip := t.branch.GetTip()
		replay, exists := t.replaysByParent[tip.ID]
		if !exists || !t.isPlaced[replay.submitted] || replay.commit.Tree != tip.Tree.ID {
			return
		}
		t.branch.Advance(Commit{replay.id, tip.Tree, replay.commit.Committer.Time})
	}
}

func (t *trunk) hasUnplacedSubmissions() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.unplaced) > 0
}

// fetchEmptyReplays reads the server's trunk for addEmptyReplays. It sends nothing unless a submit was uncertain.
func (m *mixedTraffic) fetchEmptyReplays(session *Session) error {
	if !m.trunk.mayConflictProvisionally("") {
		return nil
	}
	_, err := m.driver.Retry(session.Office, func(office int) error {
		endpoint, known := m.driver.Offices[office].Endpoint, m.trunk.branch.GetTip().ID
		tip, isStale, err := endpoint.FindTip(session.User, "refs/heads/"+api.DefaultBranch, api.DefaultBranch)
		if isStale || err != nil {
			return cmp.Or(err, error(ErrStale))
		}
		if tip == known {
			return nil
		}
		history, err := endpoint.FetchCommits(session.User, tip, known)
		m.trunk.addEmptyReplays(history)
		return err
	})
	return err
}
