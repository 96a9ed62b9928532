package state

import "time"

// Identity is the stored form of api.Identity.
type Identity struct {
	Issuer  string `cbor:"1,keyasint"`
	Subject string `cbor:"2,keyasint"`
}

// UserName names the record with the name of the one user whose User.Identity is i.
func (i Identity) UserName() Key[string] {
	return Key[string]{joinKey(tableIdentity, i.Issuer, i.Subject)}
}

// DeviceApproval records that a user has confirmed the code of a device sign-in.
type DeviceApproval struct {
	UserCode string `cbor:"1,keyasint"`
	User     string `cbor:"2,keyasint"`
	// ApproverTokenID is the session or token that confirmed the code.
	ApproverTokenID string    `cbor:"3,keyasint"`
	ExpiresAt       time.Time `cbor:"4,keyasint"`
	// IssuedTokenID is set once the device has asked for its token.
	IssuedTokenID string `cbor:"5,keyasint,omitempty"`
}

// DeviceApprovals is the range of all approvals, expired ones too.
var DeviceApprovals = newRange[DeviceApproval](joinKey(tableDeviceApproval))

// DeviceApprovalKey names the approval of userCode.
func DeviceApprovalKey(userCode string) Key[DeviceApproval] {
	return Key[DeviceApproval]{joinKey(tableDeviceApproval, userCode)}
}
