// Package access stores a repository's rules and commit statuses, and applies package policy to requests.
//
// A decision depends on the caller's account, which has their groups, and on the repository's settings, which each
// change of a rule rewrites. Both are in the read set of every write, so no write commits after a revocation.
package access

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// MaxRuleCount is the limit on the rules of one repository.
const MaxRuleCount = 2000

// Actions in the audit log.
const (
	ActionAddRule    = "add_rule"
	ActionRemoveRule = "remove_rule"
)

// Service reads and changes rules and statuses.
type Service struct {
	Evaluator *evaluation.Evaluator
}

// ListRules returns the repository's rules, oldest first.
func (s *Service) ListRules(ctx context.Context, request evaluation.Request) (list api.RuleList, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.RuleList, error) {
		return api.RuleList{Rules: slices.AppendSeq([]api.Rule{}, current.Keys.Rules().Scan(current.View))}, nil
	})
}

// AddRule stores body under a new id, and returns it.
func (s *Service) AddRule(ctx context.Context, request evaluation.Request, body api.Rule) (api.Rule, error) {
	rule, err := policy.Normalize(body)
	if err != nil {
		return api.Rule{}, err
	}
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleAdmin, body, func(current *evaluation.Session) (api.Rule, error) {
		for _, name := range slices.Concat(rule.Allow, rule.StatusAuthors) {
			if state.UserKey(name).GetVersion(current.View) == 0 && state.GroupKey(name).GetVersion(current.View) == 0 {
				return api.Rule{}, api.Refusef(api.CodeNotFound, "There is no user or group %.100q.", name)
			}
		}
		settings, _ := current.Keys.Settings().Get(current.Txn)
		if settings.RuleCount >= MaxRuleCount {
			return api.Rule{}, api.Refusef(api.CodeTooLarge, "Repository %s has reached the limit of %d rules.", request.Repository, MaxRuleCount)
		}
		settings.RuleCount++
		settings.LastRuleID++
		rule.ID = settings.LastRuleID
		current.Keys.Settings().Put(current.Txn, settings)
		current.Keys.Rule(rule.ID).Put(current.Txn, rule)
		return rule, auditRule(current, ActionAddRule, rule)
	})
}

// RemoveRule deletes the rule with the decimal id idText, and returns it.
func (s *Service) RemoveRule(ctx context.Context, request evaluation.Request, idText string) (api.Rule, error) {
	id, err := strconv.ParseUint(idText, 10, 64)
	if err != nil {
		return api.Rule{}, api.Refusef(api.CodeInvalid, "Rule id %.100q is not a number.", idText)
	}
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleAdmin, id, func(current *evaluation.Session) (api.Rule, error) {
		rule, exists := current.Keys.Rule(id).Get(current.Txn)
		if !exists {
			return api.Rule{}, api.Refusef(api.CodeNotFound, "Repository %s has no rule %d.", request.Repository, id)
		}
		settings, _ := current.Keys.Settings().Get(current.Txn)
		settings.RuleCount--
		current.Keys.Settings().Put(current.Txn, settings)
		current.Keys.Rule(id).Delete(current.Txn)
		return rule, auditRule(current, ActionRemoveRule, rule)
	})
}

// auditRule records the whole rule, so that an admin can add a removed one again.
func auditRule(current *evaluation.Session, action string, rule api.Rule) error {
	detail, err := json.Marshal(rule)
	current.AppendAudit(api.AuditEntry{Action: action, Detail: string(detail)})
	return err
}
