package client

import (
	"context"
	"net/http"

	"causal.example/causal/api"
)

// PollSignIn asks once for the token of a device sign-in. It needs no credentials, and is safe to repeat.
func (c *Client) PollSignIn(ctx context.Context, request api.DeviceSignInRequest) (api.DeviceSignInReply, error) {
	return write[api.DeviceSignInReply](ctx, c, http.MethodPost, api.DeviceSignInPath, request)
}

// LinkIdentity sets the provider's account with which user signs in.
func (c *Client) LinkIdentity(ctx context.Context, user string, request api.LinkRequest) (api.User, error) {
	return write[api.User](ctx, c, http.MethodPut, formatUserPath(user, "/identity"), request)
}
