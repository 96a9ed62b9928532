package api

import (
	"net/url"
	"strings"
)

const (
	// PushHintHeader shortens the ref advertisement that precedes a push. Its value is PushHint.Encode.
	PushHintHeader = "Causal-Push"
	// MaxPushHintBaseCount is the limit on PushHint.Bases.
	MaxPushHintBaseCount = 32
)

// PushHint describes a push of one ref.
type PushHint struct {
	// Ref is the full name of the ref on the server.
	Ref string
	// Bases are the newest ancestors of the pushed commit that the server is known to have.
	Bases []string
}

// Encode returns the hint as a URL query.
func (h PushHint) Encode() string { return url.Values{"ref": {h.Ref}, "base": h.Bases}.Encode() }

// ParsePushHint is the inverse of PushHint.Encode.
func ParsePushHint(text string) (PushHint, error) {
	values, err := url.ParseQuery(text)
	hint := PushHint{Ref: values.Get("ref"), Bases: values["base"]}
	if err != nil || !strings.HasPrefix(hint.Ref, "refs/") || len(hint.Bases) > MaxPushHintBaseCount {
		return PushHint{}, Refusef(CodeInvalid,
			"The header %s is %.100q; expected a URL query with a full ref and up to %d bases.",
			PushHintHeader, text, MaxPushHintBaseCount)
	}
	return hint, nil
}
