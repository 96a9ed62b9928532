package explain

import (
	"fmt"

	"causal.example/causal/api"
)

// maxCuredPathCount bounds the paths in the command of RefuseNonPointers. The next push names the others.
const maxCuredPathCount = 50

// RefuseNonPointers refuses a push in which paths have the LFS filter, and content that it would not write.
func RefuseNonPointers(paths []string) *api.Refusal {
	subject := FormatName(paths[0])
	if len(paths) > 1 {
		subject = fmt.Sprintf("Each of %d files, such as %s,", len(paths), subject)
	}
	pathspecs := QuotePathspecs(paths[:min(len(paths), maxCuredPathCount)]...)
	// The clean filter keeps any spelling of a pointer, so "git lfs checkout" first replaces it with its content.
	return newFileRefusal(api.CodeNotLFSPointer, paths[0], "", nil,
		subject+" has filter=lfs in .gitattributes, but was not committed as Git LFS writes it. Nothing was changed.",
		"Every clone would show it as modified. The program that committed it may lack Git LFS.",
		"The next command commits the working file, so first set aside any uncommitted edit that must not be published.",
		"Commit it through Git LFS, then push again:  git lfs install --local --skip-repo && git lfs checkout && "+
			"git add --renormalize -- "+pathspecs+` && git commit -m "Store files with Git LFS" -- `+pathspecs)
}
