package gitattr

import (
	"bytes"
	"path"
	"strings"
	"sync"
)

// Sources are the attributes files of a clone, in the order of their precedence.
type Sources struct {
	// Overrides is the content of info/attributes.
	Overrides []byte
	// ReadFile returns the content of the attributes file at a path from the root, or nil if there is none.
	ReadFile func(filePath string) ([]byte, error)
	// User and System are the contents of core.attributesFile and of the installation's file.
	User, System []byte
	// IgnoresCase is core.ignoreCase.
	IgnoresCase bool
}

// Resolver evaluates attributes exactly as "git check-attr" does. It reads the attributes
// file of a directory at the first lookup below it. It is safe for concurrent use.
type Resolver struct {
	dialect  dialect
	readFile func(filePath string) ([]byte, error)
	indexes  map[string]int
	// expander has the macros, and no rules.
	expander                Matcher
	overrides, user, system *directory
	// directories maps a directory's path with a trailing "/", or "", to its *directory, which is nil if it has no rules.
	directories sync.Map
}

// NewResolver returns a Resolver of the attributes names.
func NewResolver(sources Sources, names ...string) (*Resolver, error) {
	r := &Resolver{dialect: dialect{names: names, isExact: true, ignoresCase: sources.IgnoresCase}, readFile: sources.ReadFile}
	root, err := sources.ReadFile(FileName)
	if err != nil {
		return nil, err
	}
	// Only these files can define macros, and a later definition wins.
	files := []File{{"etc/gitattributes", sources.System}, {"core.attributesFile", sources.User}, {FileName, root}, {"info/attributes", sources.Overrides}}
	macros, linesByFile := newBuiltInMacros(), make([][]line, len(files))
	for index, file := range files {
		if linesByFile[index], err = r.parseFile(file); err != nil {
			return nil, err
		}
		for _, parsed := range linesByFile[index] {
			if parsed.isMacro {
				macros[parsed.name] = parsed.states
			}
		}
	}
	r.indexes = indexAttributes(names, macros)
	r.expander.macros = make([][]assignment, len(r.indexes))
	for name, index := range r.indexes {
		r.expander.macros[index] = selectAssignments(macros[name], r.indexes)
	}
	r.system, r.user, r.overrides = r.compileLines(linesByFile[0]), r.compileLines(linesByFile[1]), r.compileLines(linesByFile[3])
	r.directories.Store("", r.compileLines(linesByFile[2]))
	return r, nil
}

// parseFile ends each line at its first NUL byte, as Git does. A UTF-16 file therefore has no rules.
func (r *Resolver) parseFile(file File) ([]line, error) {
	var content []byte
	for text := range bytes.Lines(file.Content) {
		text, _, _ = bytes.Cut(bytes.TrimSuffix(text, []byte("\n")), []byte{0})
		content = append(append(content, text...), '\n')
	}
	return r.dialect.parseFile(File{Path: file.Path, Content: content})
}

func (r *Resolver) compileLines(lines []line) *directory {
	matcher := Matcher{directories: map[string]*directory{}}
	for _, parsed := range lines {
		if compiled, isValid := r.dialect.compilePattern(parsed.name); isValid && !parsed.isMacro {
			matcher.addRule("", rule{parsed.name, compiled, selectAssignments(parsed.states, r.indexes)})
		}
	}
	return matcher.directories[""]
}

func (r *Resolver) getDirectory(directoryPath string) (*directory, error) {
	if cached, isCached := r.directories.Load(directoryPath); isCached {
		return cached.(*directory), nil
	}
	content, err := r.readFile(directoryPath + FileName)
	if err != nil {
		return nil, err
	}
	lines, err := r.parseFile(File{Path: directoryPath + FileName, Content: content})
	if err != nil {
		return nil, err
	}
	compiled := r.compileLines(lines)
	r.directories.Store(directoryPath, compiled)
	return compiled, nil
}

// Lookup returns the state of each of the Resolver's attributes for the file at filePath, in the order of their names.
func (r *Resolver) Lookup(filePath string) ([]State, error) {
	states, foldedPath := make([]State, len(r.indexes)), r.dialect.foldPath(filePath)
	applyRules := func(source *directory, offset int) {
		if source != nil {
			r.expander.applyDirectory(source, foldedPath[offset:], path.Ext(foldedPath), states)
		}
	}
	applyRules(r.overrides, 0)
	for end := len(filePath); end >= 0; {
		end = strings.LastIndexByte(filePath[:end], '/')
		source, err := r.getDirectory(filePath[:end+1])
		if err != nil {
			return nil, err
		}
		applyRules(source, end+1)
	}
	applyRules(r.user, 0)
	applyRules(r.system, 0)
	states = states[:len(r.dialect.names)]
	for index, state := range states {
		if state == "" {
			states[index] = Unspecified
		}
	}
	return states, nil
}

// Format returns the state as "git check-attr" prints it.
func (s State) Format() string {
	switch s {
	case Unspecified:
		return "unspecified"
	case Set:
		return "set"
	case Unset:
		return "unset"
	}
	return strings.TrimPrefix(string(s), "=")
}
