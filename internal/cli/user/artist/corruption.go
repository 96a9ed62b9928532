package artist

import (
	"cmp"
	"context"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/conversion"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitattr"
)

// plainExtensionPattern matches a file name extension that needs no escaping in an attributes file.
var plainExtensionPattern = regexp.MustCompile(`^\.\w+$`)

// refuseCorruptions refuses a submit of binary files that Git converts as text, among changes and the user's unpushed commits.
// Staging leaves the working file intact, so it also shows what a commit has lost.
func (s *Session) refuseCorruptions(ctx context.Context, options SubmitOptions, changes []snapshot.Change) error {
	paths := mapSlice(changes, getChangedPath)
	if head := s.repo.Head; head != s.repo.SharedBase && !head.IsZero() {
		differences, err := snapshot.ListOwnDifferences(ctx, s.repo, head)
		if err != nil {
			return err
		}
		for _, difference := range differences {
			paths = append(paths, difference.New.Path)
		}
	}
	paths = listDistinct(paths)
	corruptions, err := snapshot.FindCorruptions(ctx, s.repo, paths)
	if err != nil {
		return err
	}
	if len(corruptions) > 0 {
		return explainCorruptions(corruptions, options, s.repo.GetRelativePath)
	}
	isUnstaged := map[string]bool{}
	for _, change := range changes {
		isUnstaged[change.Path] = change.IsUnstaged
	}
	paths, err = snapshot.ListConvertedFiles(ctx, s.repo, slices.DeleteFunc(paths, func(path string) bool { return isUnstaged[path] }))
	if err != nil || len(paths) == 0 {
		return err
	}
	return refuse(CodeLocalEdits, "Git converted line ends in the binary content of "+summarizePaths(paths)+" when it was staged. "+corruptionConsequence,
		"Stage its exact bytes, and submit again:  "+formatRestageCommand(paths, nil, options, s.repo.GetRelativePath))
}

const corruptionConsequence = "Nothing was committed or pushed."

// formatRestageCommand returns the command that repeats a submit with the exact bytes of paths, and with attributesPaths.
func formatRestageCommand(paths, attributesPaths []string, options SubmitOptions, getRelativePath func(string) string) string {
	if options.Message == "" || len(options.Paths) > 0 {
		options.Paths = listDistinct(slices.Concat(options.Paths, mapSlice(slices.Concat(attributesPaths, paths), getRelativePath)))
	}
	options.Message = cmp.Or(options.Message, "Stop converting binary files")
	// Git does not read a staged or committed file again after a change of its attributes. --renormalize takes only tracked files.
	pathspecs := explain.QuotePathspecs(paths...)
	return "git add --sparse -- " + pathspecs + " && git add --sparse --renormalize -- " + pathspecs + " && " + options.formatCommitCommand()
}

func explainCorruptions(corruptions map[string]conversion.Corruption, options SubmitOptions, getRelativePath func(string) string) error {
	paths := slices.Sorted(maps.Keys(corruptions))
	var causes, advice, attributesPaths []string
	for _, filePath := range paths {
		corruption := corruptions[filePath]
		attributesPath, pattern := getOwnAttributesPath(filePath), lfsfiles.FormatAttributesPattern(filePath)
		if extension := path.Ext(filePath); corruption.Override == conversion.AutomaticText && plainExtensionPattern.MatchString(extension) {
			pattern = "*" + extension
		}
		causes, attributesPaths = append(causes, corruption.Attributes), append(attributesPaths, attributesPath)
		advice = append(advice, formatAttributesAdvice(attributesPath, pattern+" "+corruption.Override))
	}
	causes, advice, attributesPaths = listDistinct(causes), listDistinct(advice), listDistinct(attributesPaths)
	return refuse(CodeLocalEdits, slices.Concat(
		[]string{"Git would corrupt the binary content of " + summarizePaths(paths) + ", because of the attribute " +
			strings.Join(causes, " or ") + ". " + corruptionConsequence},
		advice,
		[]string{"Then submit again:  " + formatRestageCommand(paths, attributesPaths, options, getRelativePath)},
	)...)
}

// getOwnAttributesPath returns the attributes file in the directory of filePath. Its last line outranks all other committed rules.
func getOwnAttributesPath(filePath string) string {
	return path.Join(path.Dir(filePath), gitattr.FileName)
}

func formatAttributesAdvice(attributesPath, line string) string {
	return "Add this line at the end of " + explain.FormatName(attributesPath) + ":  " + explain.FormatName(line)
}

func listDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
