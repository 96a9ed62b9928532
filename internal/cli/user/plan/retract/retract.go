// Package retract decides what "git causal retract" asks the server to void. It does no I/O.
package retract

import (
	"cmp"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
)

// Options are the arguments of the command.
type Options struct {
	// Paths are files or directories. Paths, Branch and User each narrow the selection.
	Paths        []string
	Branch, User string
	// Revision, which may be abbreviated, is the oldest link of one file to void. It defaults to the head.
	Revision string
	// Scope defaults to the current branch's if there are Paths and no Branch, and otherwise to all.
	Scope    string
	Reason   string
	IsDryRun bool
}

// SelectPaths returns the paths of selectors from the root, and whether options may name one file and nothing else.
func SelectPaths(selectors []pathspec.Selector, options Options) (paths []string, isOneFile bool, err error) {
	for _, selector := range selectors {
		if selector.Kind == pathspec.KindGlob {
			return nil, false, advice.Refuse(refusal.CodeUsage,
				explain.FormatName(selector.Path)+" is a pattern. Name files or directories.")
		}
		paths = append(paths, cmp.Or(selector.Path, "."))
	}
	hasFilter := options.Branch != "" || options.User != ""
	isOneFile = !hasFilter && len(selectors) == 1 && selectors[0].IsSingleFile()
	switch {
	case !hasFilter && len(paths) == 0:
		err = advice.Refuse(refusal.CodeUsage, "Name a file, a directory, --branch or --user.")
	case options.Revision != "" && !isOneFile:
		err = advice.Refuse(refusal.CodeUsage, "The option --revision needs one file, and no --branch or --user.")
	}
	return paths, isOneFile, err
}

// PlanFile returns the request that voids the trailing links of chain, that of path. attemptedHead is the head of an
// earlier attempt whose outcome is unknown, or "". isDone reports that it took effect, so a repetition voids no further link.
func PlanFile(chain api.Chain, path string, options Options, attemptedHead string) (request api.RetractRequest, isDone bool, err error) {
	request, err = buildRequest(chain, path, options)
	if isPreview := err == nil && options.IsDryRun; !isPreview && request.Revision == "" && isRetractedFrom(chain, attemptedHead) {
		return request, true, nil
	}
	return request, false, err
}

// isRetractedFrom reports whether chain has revision, and it and all later links are void.
func isRetractedFrom(chain api.Chain, revision string) bool {
	index := slices.IndexFunc(chain.Links, func(link api.Link) bool { return link.Revision == revision })
	return index >= 0 && !slices.ContainsFunc(chain.Links[index:], func(link api.Link) bool { return !link.Void })
}

func buildRequest(chain api.Chain, path string, options Options) (api.RetractRequest, error) {
	request := api.RetractRequest{Scope: chain.Scope, Path: path, Reason: options.Reason, DryRun: options.IsDryRun}
	matchCount := 0
	for _, link := range chain.Links {
		if link.Void {
			continue
		}
		request.ExpectedHead = link.Revision
		if options.Revision != "" && strings.HasPrefix(link.Revision, strings.ToLower(options.Revision)) {
			request.Revision = cmp.Or(request.Revision, link.Revision)
			matchCount++
		}
	}
	if options.Revision != "" && matchCount != 1 {
		return request, advice.Refuse(refusal.CodeUsage, explain.FormatName(options.Revision)+" does not name exactly one edit of "+explain.FormatName(path)+".",
			advice.NewRemedy("List its edits", advice.Run("git causal log", path)))
	}
	return request, nil
}
