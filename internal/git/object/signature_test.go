package object

import (
	"regexp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSignatureParserMatchesItsPattern(t *testing.T) {
	pattern := regexp.MustCompile(`^[^<>]* <[^<>]*> [ \t]*(0|[1-9][0-9]*) [+-][0-9]{4}$`)
	rapid.Check(t, func(t *rapid.T) {
		valid := []byte(rapid.StringMatching(`[a ]{0,2} <[a ]{0,2}> [ \t]?(0|10) [+-]0130`).Draw(t, "signature"))
		for index := range valid {
			for _, replacement := range []string{"", " ", "\t", "<", ">", "0", "1", "+", "a", "\xff", " <", "> "} {
				for removedCount := range 2 {
					signature := slices.Concat(valid[:index], []byte(replacement), valid[index+removedCount:])
					seconds, isMatch := cutSignatureTime(signature)
					if match := pattern.FindSubmatch(signature); isMatch != (match != nil) || isMatch && string(seconds) != string(match[1]) {
						t.Fatalf("%q gives %q, %v; the pattern gives %q", signature, seconds, isMatch, match)
					}
				}
			}
		}
	})
}
