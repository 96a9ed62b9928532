package gitproto

import (
	"bytes"
	"slices"
	"strings"

	"causal.example/causal/api"
)

// ListRefsRequest holds the arguments of the version 2 command ls-refs.
type ListRefsRequest struct {
	// Prefixes is sorted, and no element is a prefix of another. It is empty
	// if the client asks for all refs.
	Prefixes []string

	includesSymrefs bool
	includesPeeled  bool
	includesUnborn  bool
	// includesStaleMarks is set by api.StaleMarkPrefix, which a server without it takes for an ordinary prefix.
	includesStaleMarks bool
}

func (l *ListRefsRequest) addArgument(line []byte) error {
	if prefix, ok := bytes.CutPrefix(line, []byte("ref-prefix ")); ok {
		l.Prefixes = append(l.Prefixes, string(prefix))
		l.includesStaleMarks = l.includesStaleMarks || string(prefix) == api.StaleMarkPrefix
		return nil
	}
	switch string(line) {
	case "symrefs":
		l.includesSymrefs = true
	case "peel":
		l.includesPeeled = true
	case "unborn":
		l.includesUnborn = true
	default:
		return newMalformedError("unknown ls-refs argument %.80q", line)
	}
	return nil
}

// removeRedundantPrefixes establishes the invariant of Prefixes.
func (l *ListRefsRequest) removeRedundantPrefixes() {
	slices.Sort(l.Prefixes)
	kept := l.Prefixes[:0]
	for _, prefix := range l.Prefixes {
		if len(kept) == 0 || !strings.HasPrefix(prefix, kept[len(kept)-1]) {
			kept = append(kept, prefix)
		}
	}
	l.Prefixes = kept
}

// MatchesName reports whether the client asked for the ref with this name.
// Only the greatest prefix that is not above name can match it.
func (l *ListRefsRequest) MatchesName(name string) bool {
	if len(l.Prefixes) == 0 {
		return true
	}
	index, isEqual := slices.BinarySearch(l.Prefixes, name)
	return isEqual || index > 0 && strings.HasPrefix(name, l.Prefixes[index-1])
}

// NewReply returns the refs of listing that the client asked for.
func (l *ListRefsRequest) NewReply(listing Listing) RefReply {
	reply := RefReply{Runs: listing.Refs.ListRuns("")}
	if len(l.Prefixes) > 0 {
		reply.Runs = func(yield func([]Ref) bool) {
			for _, prefix := range l.Prefixes {
				for run := range listing.Refs.ListRuns(prefix) {
					if !yield(run) {
						return
					}
				}
			}
		}
	}
	if l.includesPeeled {
		reply.Format = formatPeeledAttribute
	}
	if l.includesStaleMarks {
		for _, refName := range listing.StaleRefs {
			reply.Preamble = AppendPacket(reply.Preamble, api.StaleMark, refName, "\n")
		}
	}
	target := ""
	if l.includesSymrefs {
		target = " symref-target:" + listing.Head.Name
	}
	switch {
	case !l.MatchesName("HEAD"):
	case !listing.Head.ID.IsZero():
		reply.Preamble = appendRefLine(reply.Preamble, listing.Head.ID, "HEAD", target)
	case l.includesUnborn && l.includesSymrefs:
		reply.Preamble = AppendPacket(reply.Preamble, "unborn HEAD", target, "\n")
	}
	return reply
}
