package webui

import "causal.example/causal/internal/storage/state"

// CanAdminister reports whether the user has the admin role in the page's repository.
func (p page) CanAdminister() bool { return p.role == state.RoleAdmin }

func (s *site) showWebhooks(v *visit) error {
	list, isStale, err := s.Repo.Webhooks.List(v.ctx, v.identity)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	return v.render("webhooks", "Webhooks", list.Webhooks)
}
