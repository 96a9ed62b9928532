package explain

import (
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// RefuseLostLFSObject refuses a push that makes path point to an object of which every copy is lost.
func RefuseLostLFSObject(path, objectID string) *api.Refusal {
	return newFileRefusal(api.CodeMissingObject, path, "", nil,
		fmt.Sprintf("%s points to LFS object %s, and the server has lost every copy of it.", FormatName(path), objectID),
		advice.NewRemedy("Upload it from a clone that has it, then push again", advice.Run("git lfs push --object-id origin", objectID)),
		"If no clone has it, amend the commit that has that version.")
}
