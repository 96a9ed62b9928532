// Package refusal builds the errors with which a command stops and tells the user how to continue.
package refusal

import (
	"errors"
	"strings"

	"causal.example/causal/api"
)

// Causes of a refusal that the client decides by itself.
const (
	// CodeUsage means that the arguments or the working copy do not suit the command.
	CodeUsage api.Code = "usage"
	// CodeLocalEdits means that the command would endanger work that is not on the server.
	CodeLocalEdits api.Code = "local_edits"
	// CodeMergeConflict means that the user must choose between two versions.
	CodeMergeConflict api.Code = "merge_conflict"
)

// Refuse returns a refusal whose message has one line per argument.
func Refuse(code api.Code, lines ...string) *api.Refusal {
	return &api.Refusal{Code: code, Message: strings.Join(lines, "\n")}
}

// AddCommonCure puts the one command that cures all of a refusal's files before
// the commands for each. It leaves any other error as it is.
func AddCommonCure(err error, cure string) error {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && len(refusal.Files) > 1 {
		firstLine, rest, _ := strings.Cut(refusal.Message, "\n")
		refusal.Message = firstLine + "\n" + cure + "\n" + rest
	}
	return err
}
