package webui

import (
	"cmp"
	"slices"
	"strconv"

	"causal.example/causal/api"
)

func (s *site) showRepositories(v *visit) error {
	list, isStale, err := s.Accounts.ListRepositories(v.ctx, v.identity.Caller)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	return v.render("repositories", "Repositories", list.Repositories)
}

func (s *site) showUnlandedHeads(v *visit) error {
	heads, isStale, err := s.Repo.ListUnlandedHeads(v.ctx, v.identity)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	return renderTable(v, "unlanded", "Unlanded heads", heads)
}

func (s *site) showContendedFiles(v *visit) error {
	contention, isStale, err := s.Repo.GetContention(v.ctx, v.identity)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	return v.render("contended", "Contended files", contention)
}

func (s *site) showDivergedRefs(v *visit) error {
	list, isStale, err := s.Repo.ListDiverged(v.ctx, v.identity, "")
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	slices.SortStableFunc(list.Refs, func(left, right api.DivergedRef) int { return right.Time.Compare(left.Time) })
	return renderTable(v, "diverged", "Diverged refs", list.Refs)
}

// showAuditLog pages by sequence number, and within one command by a row count:
// an offboarding can write thousands of entries under one sequence number.
// A position past the end shows the oldest entries.
func (s *site) showAuditLog(v *visit) error {
	beforeSequence, beforeErr := strconv.ParseUint(cmp.Or(v.getField("before"), "0"), 10, 64)
	skippedCount, skipErr := strconv.ParseUint(cmp.Or(v.getField("skip"), "0"), 10, 30)
	if cmp.Or(beforeErr, skipErr) != nil {
		return api.Refusef(api.CodeInvalid, "Parameters before and skip must be non-negative integers.")
	}
	log, isStale, err := s.Repo.ListAudit(v.ctx, v.identity, beforeSequence, int(skippedCount)+rowsPerPage+1)
	if err != nil {
		return err
	}
	start := int(skippedCount)
	if start >= len(log.Entries) {
		log, isStale, err = s.Repo.ListOldestAudit(v.ctx, v.identity, rowsPerPage)
		if err != nil {
			return err
		}
		start = 0
	}
	v.page.IsStale = isStale
	end := start + rowsPerPage
	content := struct {
		Entries   []api.AuditEntry
		OlderLink string
	}{Entries: log.Entries[start:min(end, len(log.Entries))]}
	if end < len(log.Entries) {
		sequence := log.Entries[end].Sequence
		shownCount := end - slices.IndexFunc(log.Entries, func(entry api.AuditEntry) bool { return entry.Sequence == sequence })
		content.OlderLink = formatLink("audit", "before", strconv.FormatUint(sequence+1, 10), "skip", strconv.Itoa(shownCount))
	}
	return v.render("audit", "Audit log", content)
}

func (s *site) showReplicas(v *visit) error {
	status := s.GetClusterStatus(v.ctx)
	v.page.IsStale = !status.HasQuorum && status.Err == nil
	return v.render("replicas", "Replicas", status)
}
