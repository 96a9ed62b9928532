package api

// DeviceSignInPath is the anonymous route that takes a DeviceSignInRequest.
const DeviceSignInPath = "/api/v1/sign-in"

// DeviceSignInRequest asks for a token. The client repeats it, at any replica, until the reply has one.
type DeviceSignInRequest struct {
	// DeviceCode is a secret of 26 to 128 random characters that the client generates for one sign-in.
	DeviceCode string `json:"device_code"`
	Label      string `json:"label,omitempty"`
	IsReadOnly bool   `json:"is_read_only,omitempty"`
}

// DeviceSignInReply is the reply to DeviceSignInRequest.
type DeviceSignInReply struct {
	// UserCode is what the user confirms at VerificationURL. That page also takes it as the parameter "code".
	UserCode        string `json:"user_code"`
	VerificationURL string `json:"verification_url"`
	// User and Token are set after the confirmation.
	User  string `json:"user,omitempty"`
	Token Token  `json:"token,omitzero"`
}

// Identity is an account at an OpenID Connect provider.
type Identity struct {
	Issuer  string `json:"issuer"`
	Subject string `json:"subject"`
}

// LinkRequest is the body of PUT /api/v1/users/{user}/identity.
type LinkRequest struct {
	// Subject is the claim "sub" at the replica's provider. An empty one removes the link.
	Subject string `json:"subject"`
	// Enables lets an offboarded user sign in again. Without it such a user is refused.
	Enables bool `json:"enable,omitempty"`
	// KeepsLink refuses the request if the user has another subject at the same provider.
	KeepsLink bool `json:"keep_link,omitempty"`
}
