package signin

import (
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/storage/state"
)

// convertClaims applies the configuration to verified claims. An absent GroupsClaim means no groups, as providers omit an empty one.
func (c *Config) convertClaims(values map[string]any) (accounts.Claims, error) {
	claims := accounts.Claims{Identity: state.Identity{Issuer: c.Issuer}, TokenLifetime: c.getTokenLifetime(), Memberships: map[string]bool{}}
	claims.Identity.Subject, _ = values["sub"].(string)
	claims.UserName, _ = values[c.UserNameClaim].(string)
	if len(c.Groups) == 0 {
		return claims, nil
	}
	var groups []any
	switch value := values[c.GroupsClaim].(type) {
	case []any:
		groups = value
	case string:
		groups = []any{value}
	case nil:
		// Core 5.6.2. Microsoft Entra sends such a reference for a user with over 200 groups.
		if references, _ := values["_claim_names"].(map[string]any); references[c.GroupsClaim] != nil {
			return claims, api.Refusef(api.CodeForbidden,
				"The identity provider sent a reference in place of claim %q. Ask an admin to limit that claim to this application's groups.", c.GroupsClaim)
		}
	default:
		return claims, api.Refusef(api.CodeForbidden, "Claim %q is neither a list nor a string. Ask an admin to correct oidc.groups_claim.", c.GroupsClaim)
	}
	for claimValue, groupName := range c.Groups {
		groupName = strings.ToLower(groupName)
		claims.Memberships[groupName] = claims.Memberships[groupName] || slices.Contains(groups, any(claimValue))
	}
	return claims, nil
}
