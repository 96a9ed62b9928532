package api

import (
	"encoding/json"
	"strings"
)

// Remedy is one way to continue after a refusal or a notice. A program can offer it as a button.
type Remedy struct {
	// Description says what the commands do, without a final colon.
	Description string `json:"description"`
	// Commands are argument lists, which run in order without a shell, until one fails.
	Commands [][]string `json:"commands"`
	// Placeholders are the arguments that the user must replace first, such as "NAME".
	Placeholders []string `json:"placeholders,omitempty"`
}

const (
	// RemediesHeader asks for the remedies of a refused push. Git's protocol otherwise has only its text.
	RemediesHeader = "Causal-Remedies"
	// RemediesPrefix starts the last message of such a refused push, and precedes Refusal.Remedies as JSON.
	RemediesPrefix = "Remedies: "
)

// CutRemedies returns the text and the remedies in the messages of a refused push.
func CutRemedies(messages []string) (text string, remedies []Remedy) {
	text = strings.TrimSpace(strings.Join(messages, "\n"))
	start := strings.LastIndexByte(text, '\n') + 1
	if encoded, isLast := strings.CutPrefix(text[start:], RemediesPrefix); isLast && json.Unmarshal([]byte(encoded), &remedies) == nil {
		return strings.TrimSpace(text[:start]), remedies
	}
	return text, nil
}
