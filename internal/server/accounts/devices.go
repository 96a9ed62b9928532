package accounts

import (
	"context"
	"encoding/base32"
	"regexp"
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// A device sign-in has the steps of RFC 8628, between the client and this server. The user code and the token both
// derive from the client's device code, so an anonymous request stores nothing, any replica answers a poll, and
// a poll whose reply is lost can be repeated. The user code has 80 bits: whoever sees it must not find a matching device code.
// The server has no list of pending codes, so only the code's checksum can reveal a typing error.

const (
	deviceApprovalLifetime                   = 10 * time.Minute
	maxApprovalsPerUser                      = 10
	minDeviceCodeLength, maxDeviceCodeLength = 26, 128
	userCodeLength, checksumLength           = 20, 4
	secretLength                             = 26
)

var userCodePattern = regexp.MustCompile(`^[A-Z2-7]{20}$`)

func deriveText(purpose, deviceCode string) string {
	hash := hashSecret(purpose + " " + deviceCode)
	return base32.StdEncoding.EncodeToString(hash[:])
}

// appendChecksum returns the user code that starts with the first 80 bits of text.
func appendChecksum(text string) string {
	text = text[:userCodeLength-checksumLength]
	return text + deriveText("checksum", text)[:checksumLength]
}

// parseUserCode accepts any letter case and separators, and the digits that look like letters of the alphabet.
func parseUserCode(text string) (string, error) {
	code := strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Dash, r) }), "")
	code = strings.NewReplacer("0", "O", "1", "I", "8", "B").Replace(strings.ToUpper(code))
	if !userCodePattern.MatchString(code) {
		return "", api.Refusef(api.CodeInvalid, "Code %.40q is not the %d letters and digits that \"git causal login\" prints.", text, userCodeLength)
	}
	if code != appendChecksum(code) {
		return "", api.Refusef(api.CodeInvalid, "Code %.40q has a typing error. Compare it with the one in your terminal.", text)
	}
	return code, nil
}

// ApproveDevice lets the client that shows userCode get one token of the caller. It also deletes all expired approvals.
func (s *Service) ApproveDevice(ctx context.Context, caller state.Caller, userCode string) error {
	code, err := parseUserCode(userCode)
	if err != nil {
		return err
	}
	_, err = s.database.Update(ctx, func(txn *state.Txn) error {
		if err := caller.RefuseReadOnly(txn); err != nil {
			return err
		}
		if existing, isApproved := findApproval(txn, code); isApproved && existing.User != caller.Name {
			return api.Refusef(api.CodeConflict, "Another user has confirmed this code. Run \"git causal login\" again.")
		} else if isApproved {
			return nil
		}
		ownCount := 0
		for approval := range state.DeviceApprovals.Scan(txn.GetView()) {
			if time.Now().After(approval.ExpiresAt) {
				state.DeviceApprovalKey(approval.UserCode).Require(txn)
				state.DeviceApprovalKey(approval.UserCode).Delete(txn)
			} else if approval.User == caller.Name {
				ownCount++
			}
		}
		if ownCount >= maxApprovalsPerUser {
			return api.Refusef(api.CodeTooLarge, "User %s has reached the limit of %d codes in %v.", caller.Name, maxApprovalsPerUser, deviceApprovalLifetime)
		}
		state.DeviceApprovalKey(code).Put(txn, state.DeviceApproval{
			UserCode: code, User: caller.Name, ApproverTokenID: caller.TokenID, ExpiresAt: getCurrentTime().Add(deviceApprovalLifetime),
		})
		return nil
	})
	return err
}

func findApproval(reader state.Reader, userCode string) (state.DeviceApproval, bool) {
	approval, exists := state.DeviceApprovalKey(userCode).Get(reader)
	return approval, exists && !time.Now().After(approval.ExpiresAt)
}

// PollDevice returns the user code of request, and its token once this replica has the approval.
func (s *Service) PollDevice(ctx context.Context, request api.DeviceSignInRequest) (reply api.DeviceSignInReply, err error) {
	if length := len(request.DeviceCode); length < minDeviceCodeLength || length > maxDeviceCodeLength {
		return reply, api.Refusef(api.CodeInvalid, "device_code has %d bytes, expected %d to %d.", length, minDeviceCodeLength, maxDeviceCodeLength)
	}
	if err := validateLabel(request.Label); err != nil {
		return reply, err
	}
	code := appendChecksum(deriveText("user code", request.DeviceCode))
	reply.UserCode = strings.Join([]string{code[:4], code[4:8], code[8:12], code[12:16], code[16:]}, "-")
	isApproved := false
	if err := s.database.Read(func(view *state.View) error {
		_, isApproved = findApproval(view, code)
		return nil
	}); err != nil || !isApproved {
		return reply, err
	}
	secret := secretPrefix + deriveText("token", request.DeviceCode)[:secretLength]
	var token state.Token
	if _, err := s.database.Update(ctx, func(txn *state.Txn) (err error) {
		approval, isApproved := findApproval(txn, code)
		if !isApproved {
			return api.Refusef(api.CodeConflict, "The confirmation of code %s has expired.", reply.UserCode)
		}
		if reply.User = approval.User; approval.IssuedTokenID != "" {
			_, token, err = state.Caller{Name: approval.User, TokenID: approval.IssuedTokenID}.GetUserAndToken(txn)
			return err
		}
		token, _ = generateToken(api.CreateTokenRequest{Label: request.Label, IsReadOnly: request.IsReadOnly})
		token.Hash, approval.IssuedTokenID = hashSecret(secret), token.ID
		state.DeviceApprovalKey(code).Put(txn, approval)
		token, err = addOwnToken(txn, state.Caller{Name: approval.User, TokenID: approval.ApproverTokenID}, token)
		return err
	}); err != nil {
		return api.DeviceSignInReply{}, err
	}
	s.logger.Info("device signed in", "user", reply.User, "token_id", token.ID)
	reply.Token = describeToken(token)
	reply.Token.Secret = secret
	return reply, nil
}
