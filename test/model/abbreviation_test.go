package model_test

import "regexp"

var moreOptionPattern = regexp.MustCompile(`--more=([0-9a-f]{12})`)

// expandCommand replaces each --more option in command with the arguments that git-causal has stored for it.
// A user who runs an abbreviated command chooses all of its paths.
func (s shell) expandCommand(command string) string {
	return moreOptionPattern.ReplaceAllStringFunc(command, func(option string) string {
		id := moreOptionPattern.FindStringSubmatch(option)[1]
		return s.mustRun(`find "$HOME" -path '*/git-causal/arguments/` + id + `' -exec cat {} +`)
	})
}
