package guard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/conversion"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
)

// plainExtensionPattern matches a file name extension that needs no escaping in an attributes file.
var plainExtensionPattern = regexp.MustCompile(`^\.\w+$`)

// RefuseCorruptions refuses a submit of binary files that Git converts as text, among changes and the user's unpushed commits.
// Staging leaves the working file intact, so it also shows what a commit has lost.
func RefuseCorruptions(ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, changes []snapshot.Change) error {
	paths, lines, err := findCorruptions(ctx, repo, options, changes, " "+corruptionConsequence)
	if err != nil || len(paths) == 0 {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits, lines)
}

// MarkCorruptions corrects the reports of the files that RefuseCorruptions refuses. changes are all uncommitted ones.
func MarkCorruptions(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, changes []snapshot.Change, reports []filestate.FileReport) error {
	if repo.GetOperationInProgress() != "" {
		return nil // No submit is possible yet.
	}
	paths, lines, err := findCorruptions(ctx, repo, commandline.SubmitOptions{}, changes, "")
	if err != nil || len(paths) == 0 {
		return err
	}
	isCorrupted := pathspec.MatchFiles(paths)
	for index := range reports {
		if isCorrupted(reports[index].Path) {
			reports[index].IsSafeToPush = false
		}
	}
	notice.NotifyInfo(reporter, lines)
	return nil
}

// findCorruptions returns the files of RefuseCorruptions, and their explanation, in which consequence follows the fact.
func findCorruptions(
	ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, changes []snapshot.Change, consequence string,
) ([]string, advice.Message, error) {
	paths := sliceutil.MapSlice(changes, GetChangedPath)
	if head := repo.Head; head != repo.SharedBase && !head.IsZero() {
		differences, err := snapshot.ListOwnDifferences(ctx, repo, head)
		if err != nil {
			return nil, nil, err
		}
		paths = append(paths, trees.ListPaths(differences)...)
	}
	paths = sliceutil.ListDistinct(paths)
	corruptions, err := snapshot.FindCorruptions(ctx, repo, paths)
	if err != nil {
		return nil, nil, err
	}
	if len(corruptions) > 0 {
		return slices.Collect(maps.Keys(corruptions)), explainCorruptions(corruptions, options, repo.GetRelativePath, consequence), nil
	}
	isUnstaged := map[string]bool{}
	for _, change := range changes {
		isUnstaged[change.Path] = change.IsUnstaged
	}
	paths, err = snapshot.ListConvertedFiles(repo, slices.DeleteFunc(paths, func(path string) bool { return isUnstaged[path] }))
	if err != nil || len(paths) == 0 {
		return nil, nil, err
	}
	return paths, advice.Message{
		"Git converted the binary content of " + refusal.SummarizePaths(paths) + " as text when it was staged." + consequence,
		advice.NewRemedy("Stage its exact bytes, and submit again", buildRestageCommand(paths, nil, options, repo.GetRelativePath)),
	}, nil
}

// RefuseOversizedFiles refuses changes whose commit no server would accept, before Git spends minutes on storing them.
func RefuseOversizedFiles(ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, changes []snapshot.Change) error {
	paths, err := snapshot.ListOversizedFiles(ctx, repo, sliceutil.MapSlice(changes, GetChangedPath))
	if err != nil || len(paths) == 0 {
		return err
	}
	lines := sliceutil.MapSlice(paths, func(filePath string) string {
		return refusal.FormatAttributesAdvice(refusal.GetOwnAttributesPath(filePath), lfsfiles.FormatAttributesPattern(filePath)+" "+lfsfiles.LFSAttributes)
	})
	attributesPaths := sliceutil.ListDistinct(sliceutil.MapSlice(paths, refusal.GetOwnAttributesPath))
	return advice.Refuse(refusal.CodeLocalEdits,
		fmt.Sprintf("A file above %d MiB must be in Git LFS: %s. %s", object.MaxBlobSize>>20, refusal.SummarizePaths(paths), corruptionConsequence),
		lines, advice.NewRemedy("Then submit again", buildRestageCommand(paths, attributesPaths, options, repo.GetRelativePath)))
}

const corruptionConsequence = "Nothing was committed or pushed."

// buildRestageCommand returns the command that repeats a submit with the exact bytes of paths, and with attributesPaths.
func buildRestageCommand(paths, attributesPaths []string, options commandline.SubmitOptions, getRelativePath func(string) string) advice.Script {
	if options.Message == "" || len(options.Paths) > 0 {
		options.Paths = sliceutil.ListDistinct(slices.Concat(options.Paths, sliceutil.MapSlice(slices.Concat(attributesPaths, paths), getRelativePath)))
	}
	options.Message = cmp.Or(options.Message, "Stop converting binary files")
	// Git does not read a staged or committed file again after a change of its attributes. --renormalize takes only tracked files.
	return slices.Concat(advice.Run("git add --sparse --").WithPathspecs(paths...),
		advice.Run("git add --sparse --renormalize --").WithPathspecs(paths...), options.BuildCommitCommand())
}

func explainCorruptions(corruptions map[string]conversion.Corruption, options commandline.SubmitOptions, getRelativePath func(string) string, consequence string) advice.Message {
	paths := slices.Sorted(maps.Keys(corruptions))
	var causes, lines, attributesPaths []string
	for _, filePath := range paths {
		corruption := corruptions[filePath]
		attributesPath, pattern := refusal.GetOwnAttributesPath(filePath), lfsfiles.FormatAttributesPattern(filePath)
		if extension := path.Ext(filePath); corruption.Override == conversion.AutomaticText && plainExtensionPattern.MatchString(extension) {
			pattern = "*" + extension
		}
		causes, attributesPaths = append(causes, corruption.Attributes), append(attributesPaths, attributesPath)
		lines = append(lines, refusal.FormatAttributesAdvice(attributesPath, pattern+" "+corruption.Override))
	}
	causes, lines, attributesPaths = sliceutil.ListDistinct(causes), sliceutil.ListDistinct(lines), sliceutil.ListDistinct(attributesPaths)
	return advice.Message{
		"Git would corrupt the binary content of " + refusal.SummarizePaths(paths) + ", because of the attribute " + strings.Join(causes, " or ") + "." + consequence,
		lines, advice.NewRemedy("Then submit again", buildRestageCommand(paths, attributesPaths, options, getRelativePath)),
	}
}
