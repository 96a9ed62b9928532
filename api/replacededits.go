package api

import "time"

// Replacement is a push whose merge discarded one user's unlanded edits with PushOptionOverwrite.
type Replacement struct {
	// Revision is the merge, and ReplacedBy the user who pushed it to Branch.
	Revision   string    `json:"revision"`
	ReplacedBy string    `json:"replaced_by"`
	Branch     string    `json:"branch"`
	Time       time.Time `json:"time"`
	// SourceBranch has the discarded edits.
	SourceBranch string `json:"source_branch"`
	// Path is the encoded path of the first of FileCount files.
	Path      string `json:"path"`
	FileCount int    `json:"file_count"`
}

// FormatReplacedPrefix returns what precedes the number of files whose unlanded edits by author on branch a push has discarded.
func FormatReplacedPrefix(author, branch string) string {
	return "Files replaced that " + author + " edited on branch " + branch + ": "
}
