// Package gitattr evaluates the Git attributes that decide whether a file needs
// a lock: lockable and merge, and the macros that set them, such as binary.
//
// Syntax, precedence and macros follow gitattributes(5), with these differences:
//
//   - Patterns match file keys, so all spellings of a path have the same
//     attributes. A pattern matches a key if it matches any letter case of it.
//   - UTF-16 with a byte order mark, and CR line ends, are decoded. Git ignores
//     the rules in such files.
//   - A line counts although it has a byte order mark, no-break spaces in place
//     of all spaces, a trailing comment, or "lockable" in another letter case.
//     Git would leave its files unprotected.
//
// FilterMatcher evaluates the attribute filter, and Resolver any attribute of a clone, without those differences.
package gitattr

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
)

// FileName is the name of an attributes file.
const FileName = ".gitattributes"

const (
	// MaxFileSize is the limit on the size of an attributes file in bytes.
	MaxFileSize = 4 << 20
	// MaxTotalSize is the limit on the sum of the sizes of a tree's attributes files.
	MaxTotalSize = 8 << 20
)

// State is the state of one attribute: a constant below, or "=" and a value.
type State string

// The states that have no value.
const (
	Unspecified State = "!"
	Set         State = "+"
	Unset       State = "-"
)

// Attributes are the attributes of one file.
type Attributes struct {
	Lockable, Merge State
}

// IsLockable reports whether Git LFS treats the file as lockable.
func (a Attributes) IsLockable() bool { return a.Lockable == Set || a.Lockable == "=true" }

// IsExempt reports whether the file is explicitly marked as not lockable.
func (a Attributes) IsExempt() bool { return a.Lockable == Unset || a.Lockable == "=false" }

// IsBinary reports whether the attributes stop Git from merging the file. The macro
// "binary" counts only through its "-merge", which a later rule can override.
func (a Attributes) IsBinary() bool { return a.Merge == Unset || a.Merge == "=binary" }

// File is an attributes file and its path from the repository root.
type File struct {
	Path    string
	Content []byte
}

// FileError reports an attributes file that cannot be parsed.
type FileError struct {
	Path   string
	Reason string
}

// Error names the file and the reason.
func (e *FileError) Error() string { return fmt.Sprintf("attributes file %q %s", e.Path, e.Reason) }

// The indexes of the attributes that Lookup returns. Macros follow them.
const (
	lockableIndex = iota
	mergeIndex
)

// dialect selects the attributes that a Matcher tracks, and how it reads their files.
type dialect struct {
	// names has the attributes in the order of their indexes.
	names []string
	// isExact turns off the package's differences from Git.
	isExact bool
	// ignoresCase makes an exact dialect fold ASCII letters, as core.ignoreCase does.
	ignoresCase bool
}

func (d dialect) foldPath(text string) string {
	switch {
	case !d.isExact:
		return string(filekey.FromPath(text))
	case !d.ignoresCase:
		return text
	}
	folded := []byte(text)
	for index, character := range folded {
		folded[index] = filekey.LowerASCII(character)
	}
	return string(folded)
}

func newBuiltInMacros() map[string][]namedState {
	return map[string][]namedState{"binary": {{"diff", Unset}, {"merge", Unset}, {"text", Unset}}}
}

// Matcher holds the rules of all attributes files of one tree. It is immutable.
type Matcher struct {
	// directories is keyed by the directory's key with a trailing "/", or "".
	directories map[string]*directory
	// macros has one element per tracked attribute: the assignments that
	// setting it implies.
	macros [][]assignment
}

// directory holds the rules of one directory in file order.
type directory struct {
	rules []rule
	// byExtension indexes the rules that match only one file name extension.
	byExtension map[string][]int
	// general indexes all other rules.
	general []int
}

type rule struct {
	text        string // the pattern as written
	pattern     pattern
	assignments []assignment
}

type assignment struct {
	attributeIndex int
	state          State
}

// NewMatcher parses files. It returns a *FileError for one that is too large or
// is not text. Like Git, it skips malformed lines.
func NewMatcher(files []File) (*Matcher, error) {
	return dialect{names: []string{lockableIndex: "lockable", mergeIndex: "merge"}}.newMatcher(files)
}

func (d dialect) newMatcher(files []File) (*Matcher, error) {
	totalSize := 0
	linesByFile := make([][]line, len(files))
	macros := newBuiltInMacros()
	for fileIndex, file := range files {
		lines, err := d.parseFile(file)
		if err != nil {
			return nil, err
		}
		if totalSize += len(file.Content); totalSize > MaxTotalSize {
			return nil, &FileError{file.Path, fmt.Sprintf("takes all attributes files together past the limit of %d bytes", MaxTotalSize)}
		}
		for _, line := range lines {
			if !line.isMacro {
				linesByFile[fileIndex] = append(linesByFile[fileIndex], line)
			} else if file.Path == FileName {
				macros[line.name] = line.states
			}
		}
	}
	indexes := indexAttributes(d.names, macros)
	matcher := &Matcher{directories: map[string]*directory{}, macros: make([][]assignment, len(indexes))}
	for name, index := range indexes {
		matcher.macros[index] = selectAssignments(macros[name], indexes)
	}
	for fileIndex, file := range files {
		directoryPath, _ := path.Split(file.Path)
		for _, line := range linesByFile[fileIndex] {
			if compiled, isValid := d.compilePattern(line.name); isValid {
				matcher.addRule(d.foldPath(directoryPath), rule{line.name, compiled, selectAssignments(line.states, indexes)})
			}
		}
	}
	return matcher, nil
}

// indexAttributes numbers names and every macro that can change one of them.
func indexAttributes(names []string, macros map[string][]namedState) map[string]int {
	users := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(macros)) {
		for _, state := range macros[name] {
			users[state.name] = append(users[state.name], name)
		}
	}
	indexes := map[string]int{}
	for index, name := range names {
		indexes[name] = index
	}
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		for _, name := range users[queue[0]] {
			if _, isIndexed := indexes[name]; !isIndexed {
				indexes[name] = len(indexes)
				queue = append(queue, name)
			}
		}
	}
	return indexes
}

func selectAssignments(states []namedState, indexes map[string]int) []assignment {
	var assignments []assignment
	for _, state := range states {
		if index, isTracked := indexes[state.name]; isTracked {
			assignments = append(assignments, assignment{index, state.state})
		}
	}
	return assignments
}

func (m *Matcher) addRule(directoryKey string, added rule) {
	if len(added.assignments) == 0 {
		return
	}
	target := m.directories[directoryKey]
	if target == nil {
		target = &directory{byExtension: map[string][]int{}}
		m.directories[directoryKey] = target
	}
	if extension := added.pattern.getExtension(); extension != "" {
		target.byExtension[extension] = append(target.byExtension[extension], len(target.rules))
	} else {
		target.general = append(target.general, len(target.rules))
	}
	target.rules = append(target.rules, added)
}

// Lookup returns the attributes of the file that has key.
func (m *Matcher) Lookup(key filekey.Key) Attributes {
	var buffer [16]State
	return newAttributes(m.resolveStates(string(key), buffer[:0]))
}

// resolveStates returns the state of each tracked attribute, or "" if no rule assigns one. buffer is empty and zeroed.
func (m *Matcher) resolveStates(filePath string, buffer []State) []State {
	states := slices.Grow(buffer, len(m.macros))[:len(m.macros)]
	extension := path.Ext(filePath)
	// The deepest directory has the highest precedence.
	for end := len(filePath); end >= 0; {
		end = strings.LastIndexByte(filePath[:end], '/')
		if found := m.directories[filePath[:end+1]]; found != nil {
			m.applyDirectory(found, filePath[end+1:], extension, states)
		}
	}
	return states
}

// applyDirectory applies the rules that match relativePath, last rule first.
func (m *Matcher) applyDirectory(source *directory, relativePath, extension string, states []State) {
	next, other := source.byExtension[extension], source.general
	for len(next)+len(other) > 0 {
		if len(next) == 0 || len(other) > 0 && other[len(other)-1] > next[len(next)-1] {
			next, other = other, next
		}
		candidate := &source.rules[next[len(next)-1]]
		next = next[:len(next)-1]
		if candidate.pattern.matchPath(relativePath) {
			m.assignStates(candidate.assignments, states)
		}
	}
}

// assignStates fills the states that no rule of higher precedence has decided.
// Each attribute is assigned once, so cyclic macros terminate.
func (m *Matcher) assignStates(assignments []assignment, states []State) {
	for _, current := range slices.Backward(assignments) {
		if states[current.attributeIndex] != "" {
			continue
		}
		states[current.attributeIndex] = current.state
		if current.state == Set {
			m.assignStates(m.macros[current.attributeIndex], states)
		}
	}
}

func newAttributes(states []State) Attributes {
	for index, state := range states[:mergeIndex+1] {
		if state == "" {
			states[index] = Unspecified
		}
	}
	return Attributes{Lockable: states[lockableIndex], Merge: states[mergeIndex]}
}

// Equal reports whether both matchers have the same rules for the attributes
// that Lookup returns. If so, Lookup gives equal results for every key.
func (m *Matcher) Equal(other *Matcher) bool {
	isSameRule := func(left, right rule) bool {
		return left.text == right.text && slices.Equal(left.assignments, right.assignments)
	}
	return slices.EqualFunc(m.macros, other.macros, slices.Equal) &&
		maps.EqualFunc(m.directories, other.directories, func(left, right *directory) bool {
			return slices.EqualFunc(left.rules, right.rules, isSameRule)
		})
}

// ListExemptPatterns returns the patterns that mark files as not lockable, in
// sorted order. Each is prefixed with the key of its directory.
func (m *Matcher) ListExemptPatterns() []string {
	var patterns []string
	states := make([]State, len(m.macros))
	for directoryKey, source := range m.directories {
		for _, candidate := range source.rules {
			clear(states)
			m.assignStates(candidate.assignments, states)
			if newAttributes(states).IsExempt() {
				patterns = append(patterns, directoryKey+candidate.text)
			}
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}
