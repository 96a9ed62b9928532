// Package lockrequest decides which files a lock request names. It does no I/O of its own.
package lockrequest

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
)

// Argument is a path argument, with what the base revision has of it.
type Argument struct {
	// Text is the argument as the user typed it.
	Text string
	// FilePath is the one file that it names, or "" for a directory or a glob.
	FilePath string
	// IsPushed reports that the base revision has FilePath.
	IsPushed bool
	// VisitPushedFiles calls visit for each file of the base revision that a directory or a glob matches.
	VisitPushedFiles func(visit func(filePath string) error) error
}

// AddArguments returns request with the files of arguments. If request has none yet, each argument must match a file.
//
// A directory or a glob selects only pushed files, of which the server skips the mergeable ones: a file that was
// never pushed needs no lock. A named file that the base revision lacks is reserved, whatever its attributes.
func AddArguments(request api.LockRequest, arguments []Argument) (api.LockRequest, error) {
	needsMatches := len(request.Paths) == 0
	isListed := make(map[filekey.Key]bool, len(request.Paths))
	for _, filePath := range request.Paths {
		isListed[filekey.FromPath(filePath)] = true
	}
	for _, argument := range arguments {
		matchCount := 0
		addFile := func(filePath string) error {
			matchCount++
			if key := filekey.FromPath(filePath); !isListed[key] {
				isListed[key], request.Paths = true, append(request.Paths, filePath)
			}
			if len(request.Paths) > api.MaxBatchSize {
				return api.Refusef(api.CodeTooLarge, "That is more than %d files, the limit for one lock request. Name smaller directories.", api.MaxBatchSize)
			}
			return nil
		}
		var err error
		if argument.FilePath == "" {
			request.SkipMergeable = true
			err = argument.VisitPushedFiles(addFile)
		} else if err = addFile(argument.FilePath); !argument.IsPushed {
			request.ReservedPaths = append(request.ReservedPaths, argument.FilePath)
		}
		if err != nil {
			return request, err
		}
		if matchCount == 0 && needsMatches {
			return request, advice.Refuse(refusal.CodeUsage, explain.FormatName(argument.Text)+" matches no pushed file. A new file needs no lock.")
		}
	}
	return request, nil
}

// SkipNewTextFiles returns the request that leaves it to the server's attributes whether the reserved files that
// isTextOnDisk accepts are locked. A shell's glob names them too, and a lock would make them unmergeable for good.
func SkipNewTextFiles(request api.LockRequest, isTextOnDisk func(filePath string) bool) api.LockRequest {
	reserved := slices.DeleteFunc(slices.Clone(request.ReservedPaths), isTextOnDisk)
	request.SkipMergeable = request.SkipMergeable || len(reserved) < len(request.ReservedPaths)
	request.ReservedPaths = reserved
	return request
}
