package repo

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// refPath is a ref, or a directory of refs, as a clone stores it on disk.
type refPath struct {
	name string
	// ref is name itself, or a ref below it.
	ref string
}

func (p refPath) isDirectory() bool { return p.name != p.ref }

// listRefPaths yields the directories of ref below refs/CATEGORY, outermost first,
// and then ref. Paths with equal keys are one path on Windows and macOS.
func listRefPaths(ref string) iter.Seq2[string, refPath] {
	return func(yield func(string, refPath) bool) {
		start := len("refs/") + strings.IndexByte(ref[len("refs/"):], '/')
		end := start
		for component := range strings.SplitSeq(ref[start+1:], "/") {
			end += 1 + len(component)
			key := ref[:end]
			if folded := string(filekey.FromPath(key[start:])); folded != key[start:] {
				key = key[:start] + folded
			}
			if !yield(key, refPath{name: ref[:end], ref: ref}) {
				return
			}
		}
	}
}

// refClash is a path of a new ref, and another path with the same key.
type refClash struct{ created, other refPath }

// isSpellingOnly reports whether a case-sensitive file system can store both paths.
func (c refClash) isSpellingOnly() bool { return c.created.name != c.other.name }

func (c refClash) refuse() error {
	message := fmt.Sprintf("Ref %s cannot be created because %s exists.", c.created.ref, c.other.ref)
	if c.isSpellingOnly() {
		message += fmt.Sprintf("\n%s and %s differ only in letter case or Unicode form, so they are one path on Windows and macOS."+
			"\nUse the existing spelling, or another name.", c.created.name, c.other.name)
	}
	return api.Refusef(api.CodeConflict, "%s", message)
}

// areRefsClashing reports whether a repository cannot have both refs.
func areRefsClashing(first, second string) bool {
	paths := collectRefPaths([]string{first}, slices.Values([]string{first, second}))
	for _, spellings := range paths {
		if len(spellings) > 1 {
			return true
		}
	}
	return false
}

// refPaths holds, by key, each spelling of the paths that one push's new refs need.
type refPaths map[string][]refPath

// collectRefPaths returns the paths of existing refs that have the key of a path
// of a ref in created. It takes time in proportion to the number of refs.
func collectRefPaths(created []string, existing iter.Seq[string]) refPaths {
	paths := refPaths{}
	for _, ref := range created {
		for key := range listRefPaths(ref) {
			paths[key] = nil
		}
	}
	for ref := range existing {
		for key, path := range listRefPaths(ref) {
			if _, isNeeded := paths[key]; !isNeeded {
				break
			}
			paths.addPath(key, path)
		}
	}
	return paths
}

// addPath reports whether path is a new spelling of key.
func (p refPaths) addPath(key string, path refPath) (isNew bool) {
	for _, known := range p[key] {
		if known.name == path.name && known.isDirectory() == path.isDirectory() {
			return false
		}
	}
	p[key] = append(p[key], path)
	return true
}

// refCreations is what the new refs of a push add to the existing refs.
type refCreations struct {
	// directoryKeys has the key of each directory of a new ref.
	directoryKeys []string
	// newKeys has the key of each new ref, and of each directory that no ref had in that spelling.
	newKeys []string
	// clashes omits those between existing paths, which therefore block no push.
	clashes []refClash
}

// planRefCreations compares the refs that commands create with each other, with
// the refs in provisionalTips, and with the committed refs that commands leave.
func (s *session) planRefCreations(commands []gitproto.Command, provisionalTips map[string]oid.ID) (creations refCreations) {
	var created []string
	for _, command := range commands {
		// No clone stores the name of a private branch, so it clashes with nothing.
		if command.Old.IsZero() && !isPrivateRef(command.Ref) {
			created = append(created, command.Ref)
		}
	}
	if len(created) == 0 {
		return creations
	}
	paths := collectRefPaths(created, s.listRemainingRefs(commands, provisionalTips))
	for _, ref := range created {
		for key, path := range listRefPaths(ref) {
			if path.isDirectory() {
				creations.directoryKeys = append(creations.directoryKeys, key)
			}
			if others := paths[key]; paths.addPath(key, path) {
				creations.newKeys = append(creations.newKeys, key)
				for _, other := range others {
					creations.clashes = append(creations.clashes, refClash{created: path, other: other})
				}
			}
		}
	}
	return creations
}

func (s *session) listRemainingRefs(commands []gitproto.Command, provisionalTips map[string]oid.ID) iter.Seq[string] {
	isDeleted := map[string]bool{}
	for _, command := range commands {
		if command.New.IsZero() {
			isDeleted[command.Ref] = true
		}
	}
	return func(yield func(string) bool) {
		for ref := range s.keys.Refs("").Scan(s.view) {
			if !isDeleted[ref.Name] && !yield(ref.Name) {
				return
			}
		}
		for name := range provisionalTips {
			if !yield(name) {
				return
			}
		}
	}
}

// checkRefCreations refuses a new ref that clashes with another ref. An import
// keeps its source's spellings, and reports their clashes.
//
// The scan of the refs is in no read set, so markers stand for it: of two
// concurrent pushes that would clash, one creates a path that the other creates
// or uses. Pushes that only use an existing directory do not conflict.
func (p *pushAttempt) checkRefCreations(s *session, commands []gitproto.Command) error {
	if err := p.checkRefNames(commands); err != nil {
		return err
	}
	creations := s.planRefCreations(commands, s.pendingTips)
	for _, clash := range creations.clashes {
		if !p.options.isImport || !clash.isSpellingOnly() {
			return clash.refuse()
		}
		p.messages = append(p.messages, fmt.Sprintf("ref clash: %s and %s", clash.created.name, clash.other.name))
	}
	for _, key := range creations.directoryKeys {
		s.keys.RefPathCreation(key).Require(s.txn)
		s.keys.RefDirectory(key).Put(s.txn, state.Marker{})
	}
	for _, key := range creations.newKeys {
		s.keys.RefDirectory(key).Require(s.txn)
		s.keys.RefPathCreation(key).Require(s.txn)
		s.keys.RefPathCreation(key).Put(s.txn, state.Marker{})
	}
	return nil
}
