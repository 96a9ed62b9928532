package httpapi

import (
	"cmp"
	"io"
	"net/http"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// access is what a route requires of an authenticated caller.
type access int

const (
	// The first three require a role in the repository that the path names.
	accessRead access = iota + 1
	accessWrite
	accessAdmin
	// accessUser admits every user. The handler limits what each one sees.
	accessUser
	accessClusterAdmin
	// accessDelegated leaves authentication to the handler, for pages with a sign-in form and for device sign-ins.
	accessDelegated
)

var minimumRoles = map[access]state.Role{accessRead: state.RoleRead, accessWrite: state.RoleWrite, accessAdmin: state.RoleAdmin}

var crossOriginProtection http.CrossOriginProtection

// checkAccess authenticates and authorizes the caller.
func (h *Handler) checkAccess(call *exchange, required access) error {
	if required == accessDelegated {
		return nil
	}
	if err := h.authenticate(call); err != nil {
		return err
	}
	return h.authorize(call, required)
}

func (h *Handler) authenticate(call *exchange) (err error) {
	// A browser attaches remembered Basic credentials to requests from any site.
	if err := crossOriginProtection.Check(call.request); err != nil {
		return api.Refusef(api.CodeForbidden, "A page of another origin cannot change this server's state.")
	}
	userName, password, ok := call.request.BasicAuth()
	if !ok {
		return api.Refusef(api.CodeUnauthenticated, "Sign in with your user name, and your token as the password.")
	}
	call.caller, call.baseRevision, err = h.config.Accounts.Authenticate(call.ctx, userName, password)
	err = h.challenges.limitChallenges(call, userName, err)
	if err != nil {
		return err
	}
	encodedSender := cmp.Or(call.request.Header.Get(api.WorkingCopyHeader), api.GetEncodedSender(password))
	call.sender, err = api.ParseSender(encodedSender)
	if call.sender.NeedsPolicy && call.request.Header.Get(api.SenderPolicyHeader) == "" {
		call.sender, call.baseRevision = api.Sender{}, ""
	}
	return err
}

func (h *Handler) authorize(call *exchange, required access) error {
	switch required {
	case accessUser:
		return nil
	case accessClusterAdmin:
		return h.config.Accounts.AuthorizeClusterAdmin(call.ctx, call.caller)
	default:
		_, err := h.config.Accounts.Authorize(call.ctx, call.caller, call.repository, minimumRoles[required])
		return err
	}
}

// authorizedBody withholds the last bytes of a body unless its sender, who decides how long it takes, still has access.
type authorizedBody struct {
	source        io.Reader
	remainingSize int64
	authorize     func() error
}

// Read implements io.Reader.
func (b *authorizedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.source.Read(buffer)
	if b.remainingSize -= int64(byteCount); b.remainingSize <= 0 {
		if err := b.authorize(); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}
