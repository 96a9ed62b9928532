package explain

import (
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// maxCuredPathCount bounds the paths in the command of RefuseNonPointers. The next push names the others.
const maxCuredPathCount = 50

// RefuseNonPointers refuses a push in which paths have the LFS filter, and content that it would not write.
func RefuseNonPointers(paths []string) *api.Refusal {
	subject := FormatName(paths[0])
	if len(paths) > 1 {
		subject = fmt.Sprintf("Each of %d files, such as %s,", len(paths), subject)
	}
	namedPaths := paths[:min(len(paths), maxCuredPathCount)]
	// Git converts only working files, so a stash holds any uncommitted edit meanwhile. The first conversion makes
	// the index differ from HEAD: without that, no stash might be made, and an older one would be restored.
	remedy := advice.NewRemedy("Commit it through Git LFS, then push again",
		advice.Run("git lfs install --local --skip-repo"),
		advice.Run("git lfs checkout"), // The clean filter keeps any spelling of a pointer.
		advice.Run("git add --renormalize --").WithPathspecs(namedPaths...),
		advice.Run("git stash push --").WithPathspecs(namedPaths...),
		advice.Run("git add --renormalize --").WithPathspecs(namedPaths...),
		advice.Run("git commit -m", "Store files with Git LFS").With("--").WithPathspecs(namedPaths...),
		advice.Run("git restore --source=stash --").WithPathspecs(namedPaths...),
		advice.Run("git stash drop"))
	return newFileRefusal(api.CodeNotLFSPointer, paths[0], "", nil,
		subject+" has filter=lfs in .gitattributes, but was not committed as Git LFS writes it. Nothing was changed.",
		"Every clone would show it as modified. The program that committed it may lack Git LFS.", remedy)
}
