// Package explain renders the facts of a refusal as an *api.Refusal whose
// message an artist can act on: the cause, the evidence and the next command.
//
// Git, Git LFS, the JSON API and the command line all show this one text. The
// first line of a message stands alone, because Git shows only that line beside
// a rejected ref. Paths and branch names in commands are quoted for a POSIX
// shell, and a command uses no other syntax than "&&", so that package shell can translate it.
package explain

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"al.essio.dev/pkg/shellescape"
	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

const (
	// MaxListedFiles is the number of files up to which a message spells out the refusal of each.
	// Refusal.Files always has all of them.
	MaxListedFiles = 5
	// StatusAdvice follows a refusal of more local changes than that.
	StatusAdvice = "See what all of them need:  git causal status"
	// maxExamples bounds the refusals that a message spells out above MaxListedFiles.
	maxExamples = 3
)

// FormatName returns a path or branch name as one line of printable text.
func FormatName(name string) string {
	if strings.ContainsFunc(name, unicode.IsControl) || !utf8.ValidString(name) {
		return strconv.Quote(name)
	}
	return name
}

// QuotePaths returns paths as the arguments of a printed command.
func QuotePaths(paths ...string) string {
	words := make([]string, len(paths))
	for index, path := range paths {
		words[index] = quotePath(path)
	}
	return strings.Join(words, " ")
}

// quotePath returns path as one shell word that no program takes for an option.
func quotePath(path string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	return shellescape.Quote(FormatName(path))
}

// DescribeLink returns an indented line that identifies an edit.
func DescribeLink(link *api.Link) string {
	if link.Author == "" {
		return fmt.Sprintf("  revision %s on branch %s", link.Revision, link.Branch)
	}
	return fmt.Sprintf("  revision %s by %s on branch %s, %s", link.Revision, link.Author, link.Branch, humanize.Time(link.Time))
}

func describeLock(lock *api.Lock) string {
	return fmt.Sprintf("%s is locked by %s on branch %s, taken %s.",
		FormatName(lock.Path), lock.Owner.Name, lock.Branch, humanize.Time(lock.LockedAt))
}

// newFileRefusal takes the parts of an advice.Message.
func newFileRefusal(code api.Code, path, branch string, missing *api.Link, parts ...any) *api.Refusal {
	refusal := &api.Refusal{Code: code, Path: path, Branch: branch, MissingLink: missing}
	advice.SetMessage(refusal, parts...)
	if missing != nil {
		refusal.MissingRevision = missing.Revision
	}
	return refusal
}

// CombineFiles returns one refusal for a request that files refused, of which
// there is at least one. consequence is a sentence such as "Nothing was locked."
func CombineFiles(files []*api.Refusal, consequence string) *api.Refusal {
	combined := *files[0]
	combined.Files = files
	if len(files) == 1 {
		return &combined
	}
	firstLine, _, _ := strings.Cut(files[0].Message, "\n")
	paragraphs := []string{fmt.Sprintf("%d files were refused. %s %s", len(files), consequence, firstLine)}
	examples, otherPaths := selectExamples(files)
	combined.Remedies = nil
	for _, file := range examples {
		paragraphs, combined.Remedies = append(paragraphs, file.Message), append(combined.Remedies, file.Remedies...)
	}
	if len(otherPaths) > 0 {
		paragraphs = append(paragraphs, "Also refused: "+FormatList(otherPaths)+".")
	}
	combined.Message = strings.Join(paragraphs, "\n\n")
	return &combined
}

// selectExamples returns all of files if they are few, and otherwise the first for each cause and user.
func selectExamples(files []*api.Refusal) (examples []*api.Refusal, otherPaths []string) {
	if len(files) <= MaxListedFiles {
		return files, nil
	}
	type cause struct {
		code api.Code
		user string
	}
	isShown := map[cause]bool{}
	for _, file := range files {
		key := cause{code: file.Code}
		if file.Lock != nil {
			key.user = file.Lock.Owner.Name
		} else if file.MissingLink != nil {
			key.user = file.MissingLink.Author
		}
		if isShown[key] || len(examples) == maxExamples {
			otherPaths = append(otherPaths, file.Path)
			continue
		}
		isShown[key], examples = true, append(examples, file)
	}
	return examples, otherPaths
}
