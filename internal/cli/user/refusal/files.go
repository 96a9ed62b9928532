package refusal

import (
	"errors"
	"slices"

	"causal.example/causal/api"
)

// ListRefusedFiles returns one refusal per file in err.
func ListRefusedFiles(err error) []*api.Refusal {
	refusal, ok := errors.AsType[*api.Refusal](err)
	switch {
	case !ok || refusal.Path == "":
		return nil
	case len(refusal.Files) == 0:
		return []*api.Refusal{refusal}
	}
	return refusal.Files
}

// IsRefusedOnlyAs reports whether err refuses files, all for one of codes.
func IsRefusedOnlyAs(err error, codes ...api.Code) bool {
	files := ListRefusedFiles(err)
	return len(files) > 0 && !slices.ContainsFunc(files, func(file *api.Refusal) bool { return !slices.Contains(codes, file.Code) })
}

// ListRefusedPaths returns the paths of the files that the refusal err names.
func ListRefusedPaths(err error) []string {
	var paths []string
	for _, file := range ListRefusedFiles(err) {
		paths = append(paths, file.Path)
	}
	return paths
}
