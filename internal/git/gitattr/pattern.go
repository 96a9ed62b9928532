package gitattr

import (
	"math/bits"
	"path"
	"strings"
)

// pattern is a compiled wildmatch pattern. Matching takes time proportional to
// the product of the lengths of pattern and path, at most.
type pattern struct {
	// segments has one element per path component.
	segments []segment
	// isBaseName is set if the pattern has no "/", and so matches at any depth.
	isBaseName bool
}

type segment struct {
	tokens []token
	// isGlobstar is set for "**", which matches any number of components.
	isGlobstar bool
}

// token is a literal that dialect.foldPath has converted, one byte out of a set, or else "*".
type token struct {
	literal string
	set     *byteSet
}

func (t token) isStar() bool { return t.literal == "" && t.set == nil }

// compilePattern returns false for a pattern that matches no file.
func (d dialect) compilePattern(text string) (pattern, bool) {
	if text == "" || strings.HasSuffix(text, "/") {
		return pattern{}, false
	}
	compiled := pattern{isBaseName: !strings.Contains(text, "/")}
	for rest := strings.TrimPrefix(text, "/"); rest != ""; {
		tokens, remainder, isValid := d.cutSegment(rest)
		if !isValid {
			return pattern{}, false
		}
		stars, hasEscapedSlash := strings.CutSuffix(rest[:len(rest)-len(remainder)], `\/`)
		stars = strings.TrimSuffix(stars, "/")
		isGlobstar := !compiled.isBaseName && len(stars) > 1 && strings.Trim(stars, "*") == ""
		compiled.segments = append(compiled.segments, segment{tokens, isGlobstar})
		if rest = remainder; isGlobstar && (rest == "" || hasEscapedSlash) {
			// A "**" at the end, or before an escaped slash, needs at least one component.
			compiled.segments = append(compiled.segments, segment{tokens: []token{{}}})
		}
	}
	return compiled, true
}

// cutSegment compiles text up to the first separator and returns what follows it.
func (d dialect) cutSegment(text string) (tokens []token, rest string, isValid bool) {
	var literal []byte
	flushLiteral := func() {
		if len(literal) > 0 {
			tokens, literal = append(tokens, token{literal: d.foldPath(string(literal))}), nil
		}
	}
	for rest = text; rest != ""; {
		current := rest[0]
		rest = rest[1:]
		switch current {
		case '*':
			flushLiteral()
			tokens = append(tokens, token{})
			continue
		case '?':
			flushLiteral()
			tokens = append(tokens, token{set: &anyByte})
			continue
		case '[':
			var set byteSet
			if set, rest, isValid = d.cutBracket(rest); !isValid {
				return nil, "", false
			}
			var isSingle bool
			// Rewriting "[Pp]" as "p" lets the extension index find such patterns.
			if current, isSingle = set.getSingleByte(); !isSingle || current == '/' {
				flushLiteral()
				tokens = append(tokens, token{set: &set})
				continue
			}
		case '\\':
			if rest == "" {
				return nil, "", false
			}
			current, rest = rest[0], rest[1:]
		}
		if current == '/' {
			break
		}
		literal = append(literal, current)
	}
	flushLiteral()
	return tokens, rest, true
}

// getExtension returns the extension that every matching path has, or "".
func (p pattern) getExtension() string {
	tokens := p.segments[len(p.segments)-1].tokens
	if len(tokens) == 0 {
		return ""
	}
	return path.Ext(tokens[len(tokens)-1].literal)
}

// matchPath matches a key relative to the directory of the attributes file.
func (p pattern) matchPath(relativePath string) bool {
	if p.isBaseName {
		return matchName(p.segments[0].tokens, relativePath[strings.LastIndexByte(relativePath, '/')+1:])
	}
	// After a mismatch, the latest globstar consumes one more component.
	retryIndex, retryPath := -1, ""
	for index, rest := 0, relativePath; index < len(p.segments) || rest != ""; {
		if index < len(p.segments) && p.segments[index].isGlobstar {
			index++
			retryIndex, retryPath = index, rest
			continue
		}
		name, remainder, _ := strings.Cut(rest, "/")
		if index < len(p.segments) && rest != "" && matchName(p.segments[index].tokens, name) {
			index, rest = index+1, remainder
			continue
		}
		if retryPath == "" {
			return false
		}
		_, retryPath, _ = strings.Cut(retryPath, "/")
		index, rest = retryIndex, retryPath
	}
	return true
}

// matchName matches one path component.
func matchName(tokens []token, name string) bool {
	// After a mismatch, the latest star consumes one more byte.
	retryIndex, retryName := -1, ""
	for index := 0; index < len(tokens) || name != ""; {
		if index < len(tokens) {
			switch current := tokens[index]; {
			case current.isStar():
				index++
				retryIndex, retryName = index, name
				continue
			case current.set == nil && strings.HasPrefix(name, current.literal):
				index, name = index+1, name[len(current.literal):]
				continue
			case current.set != nil && name != "" && current.set.hasByte(name[0]):
				index, name = index+1, name[1:]
				continue
			}
		}
		if retryName == "" {
			return false
		}
		retryName = retryName[1:]
		index, name = retryIndex, retryName
	}
	return true
}

type byteSet [4]uint64

var anyByte = byteSet{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}

func (s *byteSet) hasByte(value byte) bool { return s[value/64]>>(value%64)&1 == 1 }

func (s *byteSet) addRange(low, high byte) {
	for value := int(low); value <= int(high); value++ {
		s[value/64] |= 1 << (value % 64)
	}
}

// foldCase replaces each upper-case ASCII letter with its lower case.
func (s *byteSet) foldCase() {
	const upperCase = (1<<26 - 1) << ('A' - 64)
	s[1] = s[1]&^upperCase | s[1]&upperCase<<('a'-'A')
}

// getSingleByte returns the only member of s, or false.
func (s *byteSet) getSingleByte() (member byte, isSingle bool) {
	memberCount := 0
	for index, word := range s {
		if word != 0 {
			member = byte(64*index + bits.TrailingZeros64(word))
			memberCount += bits.OnesCount64(word)
		}
	}
	return member, memberCount == 1
}

// characterClasses maps each POSIX class to pairs of inclusive bounds.
var characterClasses = map[string]string{
	"alnum": "09azAZ", "alpha": "azAZ", "blank": "  \t\t", "cntrl": "\x00\x1f\x7f\x7f",
	"digit": "09", "graph": "!~", "lower": "az", "print": " ~", "punct": "!/:@[`{~",
	"space": "  \t\n\r\r", "upper": "AZ", "xdigit": "09afAF",
}

// cutBracket compiles the bracket expression that starts after "[".
func (d dialect) cutBracket(text string) (set byteSet, rest string, isValid bool) {
	isNegated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if rest = text; isNegated {
		rest = text[1:]
	}
	for isFirst := true; isFirst || !strings.HasPrefix(rest, "]"); isFirst = false {
		if rest, isValid = cutBracketItem(&set, rest); !isValid {
			return set, "", false
		}
	}
	if d.ignoresCase {
		set.foldCase()
	}
	if isNegated {
		for index := range set {
			set[index] = ^set[index]
		}
	}
	if !d.isExact {
		set.foldCase()
	}
	return set, rest[1:], true
}

// cutBracketItem adds the class, range or byte at the start of text to set.
func cutBracketItem(set *byteSet, text string) (rest string, isValid bool) {
	if item, remainder, isClosed := strings.Cut(text, "]"); isClosed && len(item) > 2 &&
		strings.HasPrefix(item, "[:") && strings.HasSuffix(item, ":") {
		bounds, isKnown := characterClasses[item[2:len(item)-1]]
		for ; bounds != ""; bounds = bounds[2:] {
			set.addRange(bounds[0], bounds[1])
		}
		return remainder, isKnown
	}
	low, rest, isValid := cutByte(text)
	high := low
	if len(rest) > 1 && rest[0] == '-' && rest[1] != ']' {
		high, rest, isValid = cutByte(rest[1:])
	}
	// Git matches the first byte of a range even if the range is reversed.
	set.addRange(low, max(low, high))
	return rest, isValid
}

// cutByte returns the first byte of text, which a backslash may escape.
func cutByte(text string) (value byte, rest string, isValid bool) {
	if text = strings.TrimPrefix(text, `\`); text == "" {
		return 0, "", false
	}
	return text[0], text[1:], true
}
