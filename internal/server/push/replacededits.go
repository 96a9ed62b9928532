package push

import (
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/server/evaluation"
)

// maxReplacements bounds the record of one user. The audit log has every overwrite.
const maxReplacements = 20

// recordReplacements appends each of replacements to the record of its author, whose next command reads it.
func recordReplacements(current *evaluation.Session, replacements []chain.Replacement) {
	for _, replacement := range replacements {
		key := current.Keys.Replacements(replacement.Author)
		key.Require(current.Txn)
		recorded, _ := key.Get(current.Txn)
		recorded = append(slices.Clip(recorded), api.Replacement{
			Revision: replacement.Revision.String(), ReplacedBy: current.Request.Caller.Name, Branch: replacement.TargetBranch, Time: time.Now().UTC(),
			SourceBranch: replacement.Branch, Path: api.EncodePath(replacement.Paths[0]), FileCount: len(replacement.Paths),
		})
		key.Put(current.Txn, recorded[max(0, len(recorded)-maxReplacements):])
	}
}
