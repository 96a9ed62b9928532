package model_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/evidence/evidencetest"
)

const (
	attributesPath = ".gitattributes"
	// scenePath is text that the users make lockable and mergeable again.
	scenePath = "Town.unity"
	// codePath is text that is always mergeable.
	codePath = "game.cpp"

	packageExtension = ".uasset"
	// textureExtension is that of the files that have a sidecar with a GUID.
	textureExtension = ".png"
	sidecarSuffix    = ".meta"
	// pairedSuffix ends the id of an edit that also adds a setting to the sidecar.
	pairedSuffix = "&setting"

	binaryPrefix = "\x00\n"
	// sectionCount is the number of regions of a text file that merge without a conflict.
	sectionCount = 3
)

// set holds edit ids, asset names, commit ids or paths.
type set map[string]bool

func (s set) add(other set) { maps.Copy(s, other) }

func (s set) subtract(others ...set) set {
	difference := set{}
	for key := range s {
		if !slices.ContainsFunc(others, func(other set) bool { return other[key] }) {
			difference[key] = true
		}
	}
	return difference
}

func (s set) intersect(other set) set { return s.subtract(s.subtract(other)) }

func (s set) listSorted() []string { return slices.Sorted(maps.Keys(s)) }

// version is what a file's bytes say about themselves. The zero value is an absent file.
type version struct {
	digest string
	// asset identifies the file across moves, and ends with its extension. It is empty for a sidecar.
	asset string
	// edits are the ids of all the edits that the bytes descend from.
	edits set
	// redirectTarget is the path that a redirector names.
	redirectTarget string
	// guid is set for a sidecar.
	guid string
	// settings are, for a sidecar, the ids of the edits of its asset that have changed it too.
	settings set
	// hasSeveralGUIDs reports a sidecar whose conflict was resolved by keeping both sides.
	hasSeveralGUIDs bool
	// otherGUID is then the GUID before guid.
	otherGUID string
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

func (s snapshot) listAssets() []string { return slices.Sorted(maps.Keys(s.groupEdits())) }

func (s snapshot) listPaths(asset string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(path string) bool { return s[path].asset != asset })
}

// listChangedPaths returns the paths whose bytes differ in other, or that only one snapshot has.
func (s snapshot) listChangedPaths(other snapshot) set {
	changed := set{}
	for _, files := range []snapshot{s, other} {
		for path := range files {
			if s[path].digest != other[path].digest {
				changed[path] = true
			}
		}
	}
	return changed
}

// isSidecarSeparated reports a texture whose sidecars are not exactly those beside its files, or have other
// settings than the edits of those files made.
func (s snapshot) isSidecarSeparated(asset string) bool {
	for filePath, file := range s {
		if file.asset == asset && s[filePath+sidecarSuffix].guid != computeGUID(asset) {
			return path.Ext(asset) == textureExtension
		}
		if file.asset == asset && !maps.Equal(file.listPairedEdits(), s[filePath+sidecarSuffix].settings) {
			return true
		}
		hasGUID := file.guid == computeGUID(asset) || file.otherGUID == computeGUID(asset)
		if hasGUID && s[strings.TrimSuffix(filePath, sidecarSuffix)].asset != asset {
			return true
		}
	}
	return false
}

func (v version) listPairedEdits() set {
	paired := maps.Clone(v.edits)
	maps.DeleteFunc(paired, func(edit string, _ bool) bool { return !strings.HasSuffix(edit, pairedSuffix) })
	return paired
}

// getOwnerPath returns the path of the file whose lock covers filePath.
func getOwnerPath(filePath string) string { return strings.TrimSuffix(filePath, sidecarSuffix) }

// isBinaryPath also accepts the name of an asset.
func isBinaryPath(filePath string) bool {
	return slices.Contains([]string{packageExtension, textureExtension, ".bin"}, path.Ext(filePath))
}

func getStem(filePath string) string {
	return strings.TrimSuffix(path.Base(filePath), path.Ext(filePath))
}

// contentStore creates file contents and recognizes them.
type contentStore struct {
	// byDigest maps the SHA-256 of every content that a user wrote to that content.
	byDigest map[string]string
}

func computeDigest(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func computeGUID(asset string) string { return computeDigest(asset)[:32] }

func formatSidecar(asset string) string {
	return "fileFormatVersion: 2\nguid: " + computeGUID(asset) + "\n"
}

// createContent returns the first version of a new asset. The name table of every Unreal package
// mentions the redirector class, which must not pass for evidence of a move.
func (c contentStore) createContent(asset, edit string) string {
	header := "asset " + asset + "\n"
	switch {
	case path.Ext(asset) == packageExtension:
		header = string(evidencetest.BuildAsset([]string{"ObjectRedirector"}, []byte("\n"+header)))
	case isBinaryPath(asset):
		header = binaryPrefix + header
	default:
		// The asset's name in each line keeps Git from taking two text files for a rename.
		for index := range sectionCount {
			header += fmt.Sprintf("section %[1]d of %[2]s\nbody %[1]d of %[2]s\nend %[1]d\n", index, asset)
		}
	}
	return c.addEdit(header, edit, 0)
}

// createRedirector returns an Unreal package that redirects to targetPath.
func (c contentStore) createRedirector(asset, edit, targetPath string) string {
	payload := fmt.Sprintf("\nasset %s\nredirect %s\n", asset, targetPath)
	targetPackage := "/Game/" + strings.TrimSuffix(targetPath, packageExtension)
	return c.addEdit(string(evidencetest.BuildRedirector(targetPackage, []byte(payload))), edit, 0)
}

// addEdit returns content with one more line: at the end if it is binary, else in section.
// Any words of edit after its id are references to other files.
func (c contentStore) addEdit(content, edit string, section int) string {
	line := "edit " + edit + "\n"
	if strings.Contains(content, "\x00") {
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
	parsed := version{digest: computeDigest(content), edits: set{}, settings: set{}}
	parsed.isCorrupt = isBinaryPath(path) && c.byDigest[parsed.digest] == ""
	for line := range strings.Lines(content) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		switch fields[0] {
		case "asset":
			parsed.asset = fields[1]
		case "edit":
			parsed.edits[fields[1]] = true
		case "setting:":
			parsed.settings[fields[1]] = true
		case "redirect":
			parsed.redirectTarget = fields[1]
		case "guid:":
			parsed.guid, parsed.otherGUID, parsed.hasSeveralGUIDs = fields[1], parsed.guid, parsed.guid != ""
		}
	}
	return parsed
}

// resolveConflicts keeps the lines of both sides, each as often as the side that has the most occurrences of it.
// To remove an occurrence would be a delete that the oracle does not see: if two branches
// remove different occurrences of an edit, Git's merge applies both deletes.
func resolveConflicts(content string) string {
	// counts is indexed by the character of the preceding marker. Lines outside of conflicts count for '>'.
	counts := map[byte]map[string]int{'<': {}, '|': {}, '=': {}, '>': {}}
	marker := byte('>')
	for line := range strings.Lines(content) {
		if conflictPattern.MatchString(line) {
			marker = line[0]
		} else {
			counts[marker][line]++
		}
	}
	var resolved strings.Builder
	writtenCounts := map[string]int{}
	for line := range strings.Lines(conflictPattern.ReplaceAllString(content, "")) {
		if writtenCounts[line] < counts['>'][line]+max(counts['<'][line], counts['|'][line], counts['='][line]) {
			resolved.WriteString(line)
			writtenCounts[line]++
		}
	}
	return resolved.String()
}
