package explain

import (
	"cmp"
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// RefuseSubmoduleLock refuses a lock on submodule, or on a path inside it.
// directory is the path of submodule from where the user runs the next command.
func RefuseSubmoduleLock(filePath, submodule, directory string) *api.Refusal {
	innerComponents := strings.Split(filePath, "/")[strings.Count(submodule, "/")+1:]
	innerPath := cmp.Or(strings.Join(innerComponents, "/"), ".")
	return newFileRefusal(api.CodeInvalid, filePath, "", nil,
		fmt.Sprintf("%s belongs to the submodule %s, so a lock in this repository would protect nothing.",
			FormatName(filePath), FormatName(submodule)),
		advice.NewRemedy("Lock it in the submodule's repository", advice.Run("git -C", directory).With("causal lock", innerPath)))
}

// RefuseInvalidNameLock refuses a lock on a path that no push can create, because name has problem.
func RefuseInvalidNameLock(filePath, name, problem string) *api.Refusal {
	return newFileRefusal(api.CodeInvalid, filePath, "", nil,
		fmt.Sprintf("No push can create %s, so a lock would protect nothing: %q %s.", FormatName(filePath), name, problem),
		"Give a path relative to the repository's root, with names that Git and Windows allow.")
}

// RefuseSecondSpelling refuses a lock or an edit of filePath. holder is that of otherPath, or empty.
func RefuseSecondSpelling(filePath, otherPath, holder string) *api.Refusal {
	advice := "Use the existing spelling, or another name."
	if holder != "" {
		advice = fmt.Sprintf("%s holds the second. Wait for that lock's release, or use another name.", holder)
	}
	return newFileRefusal(api.CodeKeyClash, filePath, "", nil,
		fmt.Sprintf("%s and %s clash: they are one file on Windows and macOS.", FormatName(filePath), FormatName(otherPath)), advice)
}

// RefuseDirectoryLock refuses a lock whose path is a directory, which would lock none of its files.
func RefuseDirectoryLock(directory, branch string) *api.Refusal {
	return newFileRefusal(api.CodeInvalid, directory, branch, nil,
		fmt.Sprintf("%s is a directory on branch %s, and a lock is for one file.",
			FormatName(directory), FormatName(branch)),
		advice.NewRemedy("Update your working copy, and lock its files", advice.Run("git pull"), advice.Run("git causal lock", directory)))
}

// AddUpstreamAdvice extends the refusal of a stock Git LFS request whose branch is
// behind. Git LFS names the upstream, which after "git switch -c x origin/main" is
// main, so the user's real branch may well have the edit.
func AddUpstreamAdvice(refusal *api.Refusal) {
	if refusal.Code != api.CodeBehind || refusal.MissingLink == nil || refusal.MissingLink.Branch == refusal.Branch {
		return
	}
	advice.Append(refusal, advice.NewRemedy("If you are not on "+FormatName(refusal.Branch)+", Git LFS has named your branch's upstream. Correct that",
		advice.Run("git branch --unset-upstream")))
}
