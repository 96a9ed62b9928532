package model_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	attributesPath = ".gitattributes"
	// scenePath is text that the users make lockable and mergeable again.
	scenePath = "Town.unity"
	// codePath is text that is always mergeable.
	codePath = "game.cpp"

	binaryPrefix = "\x00\n"
	// sectionCount is the number of regions of a text file that merge without a conflict.
	sectionCount = 3
)

// set holds edit ids, asset names or paths.
type set map[string]bool

func (s set) add(other set) { maps.Copy(s, other) }

func (s set) subtract(others ...set) set {
	difference := maps.Clone(s)
	for _, other := range others {
		maps.DeleteFunc(difference, func(key string, _ bool) bool { return other[key] })
	}
	return difference
}

func (s set) listSorted() []string { return slices.Sorted(maps.Keys(s)) }

// version is what a file's bytes say about themselves.
type version struct {
	// asset identifies the file across moves.
	asset string
	// edits are the ids of all the edits that the bytes descend from.
	edits set
	// isCorrupt reports binary content that no user wrote.
	isCorrupt bool
}

// snapshot is the files of a commit or a working tree, by path.
type snapshot map[string]version

// groupEdits returns the edits of each asset.
func (s snapshot) groupEdits() map[string]set {
	groups := map[string]set{}
	for _, file := range s {
		if groups[file.asset] == nil {
			groups[file.asset] = set{}
		}
		groups[file.asset].add(file.edits)
	}
	delete(groups, "")
	return groups
}

func (s snapshot) listEdits() set {
	edits := set{}
	for _, file := range s {
		edits.add(file.edits)
	}
	return edits
}

func (s snapshot) listPaths(asset string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(path string) bool { return s[path].asset != asset })
}

func isBinaryPath(filePath string) bool {
	return slices.Contains([]string{".uasset", ".bin"}, path.Ext(filePath))
}

func isBinaryAsset(asset string) bool { return asset != scenePath && asset != codePath }

// contentStore creates file contents and recognizes them.
type contentStore struct {
	// byDigest maps the SHA-256 of every content that a user wrote to that content.
	byDigest map[string]string
}

func computeDigest(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

// createContent returns the first version of a new asset, which is named after its path.
func (c contentStore) createContent(path, edit string) string {
	if isBinaryPath(path) {
		return c.addEdit(binaryPrefix+"asset "+path+"\n", edit, 0)
	}
	content := "asset " + path + "\n"
	for index := range sectionCount {
		content += fmt.Sprintf("section %[1]d\nbody %[1]d\nend %[1]d\n", index)
	}
	return c.addEdit(content, edit, 0)
}

// addEdit returns content with one more line: at the end if it is binary, else in section.
func (c contentStore) addEdit(content, edit string, section int) string {
	line := "edit " + edit + "\n"
	if strings.HasPrefix(content, binaryPrefix) {
		content += line
	} else {
		end := fmt.Sprintf("end %d\n", section)
		content = strings.Replace(content, end, line+end, 1)
	}
	c.byDigest[computeDigest(content)] = content
	return content
}

var (
	pointerPattern  = regexp.MustCompile(`^version https://git-lfs\S+\noid sha256:(\w+)\nsize \d+\n$`)
	conflictPattern = regexp.MustCompile(`(?m)^[<=>|]{7}.*\n`)
)

// parseBlob is parseContent for a Git blob, which may be an LFS pointer.
func (c contentStore) parseBlob(path, blob string) version {
	if match := pointerPattern.FindStringSubmatch(blob); match != nil {
		blob = c.byDigest[match[1]]
	}
	return c.parseContent(path, blob)
}

func (c contentStore) parseContent(path, content string) version {
	parsed := version{edits: set{}, isCorrupt: isBinaryPath(path) && c.byDigest[computeDigest(content)] == ""}
	for line := range strings.Lines(content) {
		switch kind, name, _ := strings.Cut(strings.TrimSpace(line), " "); kind {
		case "asset":
			parsed.asset = name
		case "edit":
			parsed.edits[name] = true
		}
	}
	return parsed
}

// resolveConflicts keeps the lines of both sides, each once.
func resolveConflicts(content string) string {
	var resolved strings.Builder
	isSeen := set{}
	for line := range strings.Lines(conflictPattern.ReplaceAllString(content, "")) {
		if !isSeen[line] {
			resolved.WriteString(line)
		}
		isSeen[line] = true
	}
	return resolved.String()
}
