package push

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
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

func (c refClash) Refuse() error {
	message := fmt.Sprintf("Ref %s cannot be created because %s exists.", c.created.ref, c.other.ref)
	if c.isSpellingOnly() {
		message += fmt.Sprintf("\n%s and %s differ only in letter case or Unicode form, so they are one path on Windows and macOS."+
			"\nUse the existing spelling, or another name.", c.created.name, c.other.name)
	}
	return api.Refusef(api.CodeConflict, "%s", message)
}

// AreRefsClashing reports whether a repository cannot have both refs.
func AreRefsClashing(first, second string) bool {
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
	// Clashes omits those between existing paths, which therefore block no push.
	Clashes []refClash
}

// PlanRefCreations compares the refs that commands create with each other, with
// the refs in provisionalTips, and with the committed refs that commands leave.
func PlanRefCreations(current *evaluation.Session, commands []gitproto.Command, provisionalTips map[string]oid.ID) (creations refCreations) {
	var created []string
	for _, command := range commands {
		// No clone stores the name of a private branch, so it clashes with nothing.
		if command.Old.IsZero() && !refname.IsPrivate(command.Ref) {
			created = append(created, command.Ref)
		}
	}
	if len(created) == 0 {
		return creations
	}
	paths := collectRefPaths(created, listRemainingRefs(current, commands, provisionalTips))
	for _, ref := range created {
		for key, path := range listRefPaths(ref) {
			if path.isDirectory() {
				creations.directoryKeys = append(creations.directoryKeys, key)
			}
			if others := paths[key]; paths.addPath(key, path) {
				creations.newKeys = append(creations.newKeys, key)
				for _, other := range others {
					creations.Clashes = append(creations.Clashes, refClash{created: path, other: other})
				}
			}
		}
	}
	return creations
}

func listRemainingRefs(current *evaluation.Session, commands []gitproto.Command, provisionalTips map[string]oid.ID) iter.Seq[string] {
	isDeleted := map[string]bool{}
	for _, command := range commands {
		if command.New.IsZero() {
			isDeleted[command.Ref] = true
		}
	}
	return func(yield func(string) bool) {
		for ref := range current.Keys.Refs("").Scan(current.View) {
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
func (p *Attempt) checkRefCreations(s *evaluation.Session, commands []gitproto.Command) error {
	if err := p.CheckRefNames(commands); err != nil {
		return err
	}
	pendingTips := s.PendingTips
	if s.Txn == nil {
		pendingTips = p.Journal.Tips
	}
	if err := p.checkShadowedRefs(s, commands, pendingTips); err != nil {
		return err
	}
	creations := PlanRefCreations(s, commands, pendingTips)
	for _, clash := range creations.Clashes {
		if !p.Options.IsImport || !clash.isSpellingOnly() {
			return clash.Refuse()
		}
		p.Messages = append(p.Messages, fmt.Sprintf("ref clash: %s and %s", clash.created.name, clash.other.name))
	}
	if s.Txn == nil {
		return nil
	}
	for _, key := range creations.directoryKeys {
		s.Keys.RefPathCreation(key).Require(s.Txn)
		s.Keys.RefDirectory(key).Put(s.Txn, state.Marker{})
	}
	for _, key := range creations.newKeys {
		s.Keys.RefDirectory(key).Require(s.Txn)
		s.Keys.RefPathCreation(key).Require(s.Txn)
		s.Keys.RefPathCreation(key).Put(s.Txn, state.Marker{})
	}
	return nil
}
