package webui

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/browse"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/query"
)

func (s *site) showRepositories(v *visit) error {
	list, isStale, err := s.Accounts.ListRepositories(v.ctx, v.identity.Caller)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	return v.render("repositories", "Repositories", list.Repositories)
}

type unlandedRow struct {
	editRow
	Trunk string
	Lock  *api.Lock
}

func (s *site) showUnlandedHeads(v *visit) error {
	var content struct {
		Search searchForm
		Rows   []*unlandedRow
		Pager  pager
	}
	content.Search = parseSearch(v.request.Form)
	matcher, searchErr := content.Search.newMatcher(time.Now())
	pageNumber, pageErr := v.getPageNumber(maxPageNumber)
	if err := cmp.Or(searchErr, pageErr); err != nil {
		return err
	}
	heads, isStale, err := s.Repo.Queries.ListUnlandedHeads(v.ctx, v.identity)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	heads = slices.DeleteFunc(heads, func(head query.UnlandedHead) bool {
		return !matcher.matchFile(head.Key, head.Head.Author, head.Head.Branch, head.Scope, head.Head.Time)
	})
	heads, content.Pager = selectPage(v, pageNumber, heads, len(heads))
	var edits []*editRow
	for _, head := range heads {
		row := &unlandedRow{editRow{Link: *head.Head, Scope: head.Scope}, head.Trunk, head.Lock}
		content.Rows, edits = append(content.Rows, row), append(edits, &row.editRow)
	}
	if err := cmp.Or(s.describeEdits(v, edits), s.offerRetracts(v, edits)); err != nil {
		return err
	}
	return v.render("unlanded", "Unlanded edits", content)
}

func (s *site) showContendedFiles(v *visit) error {
	contention, isStale, err := s.Repo.Locks.GetContention(v.ctx, v.identity)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	return v.render("contended", "Contended files", contention)
}

func (s *site) showDivergedRefs(v *visit) error {
	list, isStale, err := s.Repo.Provisional.ListDiverged(v.ctx, v.identity, "")
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	slices.SortStableFunc(list.Refs, func(left, right api.DivergedRef) int { return right.Time.Compare(left.Time) })
	return renderTable(v, "diverged", "Diverged refs", list.Refs)
}

func (s *site) showAuditLog(v *visit) error {
	beforeSequence, beforeErr := strconv.ParseUint(cmp.Or(v.getField("before"), "0"), 10, 64)
	skippedCount, skipErr := strconv.ParseUint(cmp.Or(v.getField("skip"), "0"), 10, 30)
	if cmp.Or(beforeErr, skipErr) != nil {
		return api.Refusef(api.CodeInvalid, "Parameters before and skip must be non-negative integers.")
	}
	search := parseSearch(v.request.Form)
	filter := browse.AuditFilter{
		Words: browse.ParseWords(search.Text), User: search.User, Action: strings.Join(strings.Fields(strings.ToLower(search.Action)), "_"),
	}
	cursor := browse.AuditCursor{BeforeSequence: beforeSequence, SkipCount: int(skippedCount)}
	log, isStale, err := s.Browse.SearchAudit(v.ctx, v.getBrowseRequest(), filter, cursor, rowsPerPage)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	content := struct {
		Search    searchForm
		Entries   []api.AuditEntry
		OlderLink string
	}{Search: search, Entries: log.Entries}
	if next := log.Next; next != nil {
		content.OlderLink = "audit" + v.formatVariantLink("before", strconv.FormatUint(next.BeforeSequence, 10), "skip", strconv.Itoa(next.SkipCount))
	}
	return v.render("audit", "Audit log", content)
}

func (s *site) showReplicas(v *visit) error {
	status := s.GetClusterStatus(v.ctx)
	v.page.IsStale = !status.HasQuorum && status.Err == nil
	content := replicasContent{Status: status, Backlogs: map[string]backlogCell{}}
	for name, backlog := range s.ListBacklogs(v.ctx) {
		content.Backlogs[name] = describeBacklog(backlog)
	}
	return v.render("replicas", "Replicas", content)
}

type replicasContent struct {
	consensus.Status
	// Backlogs lacks the members that did not answer.
	Backlogs map[string]backlogCell
}

type backlogCell struct {
	Text string
	// IsCopying is false for the few seconds of objects that follow any push.
	IsCopying bool
}

func describeBacklog(backlog lfssync.Backlog) backlogCell {
	const maxSeconds, minCopyingSeconds = 100 * 365 * 86400, 60
	size, seconds := humanize.Bytes(uint64(backlog.ByteCount)), backlog.EstimateSeconds()
	switch {
	case backlog.ByteCount == 0:
		return backlogCell{Text: "None"}
	case seconds > maxSeconds:
		return backlogCell{Text: size + ", no progress yet", IsCopying: true}
	}
	remaining := humanize.RelTime(time.Unix(0, 0), time.Unix(int64(math.Ceil(seconds)), 0), "left", "")
	return backlogCell{Text: size + ", " + remaining, IsCopying: seconds >= minCopyingSeconds}
}
