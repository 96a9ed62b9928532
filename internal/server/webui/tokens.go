package webui

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/accounts"
)

const (
	tokensPath = accountRoot + "tokens"
	// DevicePath is the page that confirms the code of "git causal login".
	DevicePath = accountRoot + "device"
)

func (s *site) showTokens(v *visit) error { return s.renderTokens(v, api.Token{}) }

// renderTokens lists the caller's unexpired tokens, newest first, below the secret of created if that is set.
func (s *site) renderTokens(v *visit, created api.Token) error {
	user, isStale, err := s.Accounts.GetUser(v.ctx, v.identity.Caller, v.page.User)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	tokens := slices.DeleteFunc(user.Tokens, func(token api.Token) bool { return !token.ExpiresAt.IsZero() && token.ExpiresAt.Before(time.Now()) })
	slices.Reverse(tokens)
	return v.render("tokens", "Your tokens", struct {
		Tokens    []api.Token
		Created   api.Token
		CurrentID string
	}{tokens, created, v.identity.Caller.TokenID})
}

func (s *site) createToken(v *visit) error {
	request := api.CreateTokenRequest{Label: v.getTrimmedField("label"), IsReadOnly: v.getField("access") != "write"}
	if text := v.getTrimmedField("days"); text != "" {
		dayCount, err := strconv.Atoi(text)
		if err != nil || dayCount < 1 || dayCount > accounts.MaxOwnTokenDays {
			return api.Refusef(api.CodeInvalid, "The lifetime is %.20q days, expected 1 to %d.", text, accounts.MaxOwnTokenDays)
		}
		request.ExpiresAt = time.Now().Add(time.Duration(dayCount) * 24 * time.Hour)
	}
	created, err := s.Accounts.CreateOwnToken(v.ctx, v.identity.Caller, request)
	if err != nil {
		return err
	}
	return s.renderTokens(v, created)
}

func (s *site) revokeToken(v *visit) error {
	if _, err := s.Accounts.RevokeToken(v.ctx, v.identity.Caller, v.page.User, v.getField("id")); err != nil {
		return err
	}
	v.setNotice("revoked")
	http.Redirect(v.writer, v.request, v.page.PathPrefix+tokensPath, http.StatusSeeOther)
	return nil
}

func confirmDevice(v *visit) error {
	return v.render("device", "Sign in on a computer", v.getField("code"))
}

func (s *site) approveDevice(v *visit) error {
	if err := s.Accounts.ApproveDevice(v.ctx, v.identity.Caller, v.getField("code")); err != nil {
		return err
	}
	v.setNotice("approved")
	http.Redirect(v.writer, v.request, v.page.PathPrefix+Root, http.StatusSeeOther)
	return nil
}
