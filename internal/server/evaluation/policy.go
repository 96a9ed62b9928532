package evaluation

import (
	"slices"

	"causal.example/causal/internal/server/access/policy"
)

// cachedPolicy has the rules of a repository whose settings have the version settingsVersion.
type cachedPolicy struct {
	policy          *policy.Policy
	settingsVersion uint64
}

// GetPolicy returns the repository's rules, or nil if it has none. It adds nothing to
// the read set: each change of a rule rewrites the settings, which CheckRole has added.
func (s *Session) GetPolicy() *policy.Policy {
	key := s.Keys.Settings()
	settings, _ := key.Get(s.View)
	if settings.RuleCount == 0 {
		return nil
	}
	version := key.GetVersion(s.View)
	if cached, exists := s.policies.Load(s.Request.Repository); exists && cached.(cachedPolicy).settingsVersion == version {
		return cached.(cachedPolicy).policy
	}
	rules := slices.Collect(s.Keys.Rules().Scan(s.View))
	compiled := policy.Compile(rules)
	if len(rules) == settings.RuleCount { // A storage error ends the scan early, and fails only this request.
		s.policies.Store(s.Request.Repository, cachedPolicy{compiled, version})
	}
	return compiled
}
