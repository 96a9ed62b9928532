// Package refusal builds the errors with which a command stops and tells the user how to continue.
package refusal

import (
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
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

// AddCommonRemedy puts remedy, which covers all of a refusal's files, before the remedies of each. It leaves any other error as it is.
func AddCommonRemedy(err error, remedy api.Remedy) error {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && len(refusal.Files) > 1 {
		advice.SetMessage(refusal, slices.Insert(advice.GetMessage(refusal), 1, any(remedy)))
	}
	return err
}
