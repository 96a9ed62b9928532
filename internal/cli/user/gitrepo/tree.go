package gitrepo

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// JoinPath returns the path of name in directory, which is "" for the root.
func JoinPath(directory, name string) string {
	if directory == "" {
		return name
	}
	return directory + "/" + name
}

// ParseRawDiff decodes Git's raw diff format with NUL separators.
func ParseRawDiff(output string) ([]trees.Difference, error) {
	var differences []trees.Difference
	for record := range slices.Chunk(gitcli.SplitFields(output), 2) {
		// The header is ":oldMode newMode oldID newID status".
		header := strings.Fields(strings.TrimPrefix(record[0], ":"))
		if len(record) != 2 || len(header) != 5 {
			return nil, fmt.Errorf("invalid record %q in a raw diff", record)
		}
		oldFile, oldError := ParseFile(record[1], header[0], header[2])
		newFile, newError := ParseFile(record[1], header[1], header[3])
		if err := cmp.Or(oldError, newError); err != nil {
			return nil, err
		}
		differences = append(differences, trees.Difference{Old: oldFile, New: newFile})
	}
	return differences, nil
}

// ParseFile decodes an octal mode and a hexadecimal id, as Git prints them.
func ParseFile(path, modeText, idText string) (trees.File, error) {
	mode, modeError := strconv.ParseUint(modeText, 8, 32)
	id, idError := oid.Parse(idText)
	return trees.File{Path: path, Mode: object.Mode(mode), ID: id}, cmp.Or(modeError, idError)
}

// GetParent returns the directory of filePath, or "" for the root.
func GetParent(filePath string) string {
	return filePath[:max(0, strings.LastIndexByte(filePath, '/'))]
}
