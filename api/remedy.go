package api

// Remedy is one way to continue after a refusal or a notice. A program can offer it as a button.
type Remedy struct {
	// Description says what the commands do, without a final colon.
	Description string `json:"description"`
	// Commands are argument lists, which run in order without a shell, until one fails.
	Commands [][]string `json:"commands"`
	// Placeholders are the arguments that the user must replace first, such as "NAME".
	Placeholders []string `json:"placeholders,omitempty"`
}
