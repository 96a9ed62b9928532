package refusal

import (
	"path"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitattr"
)

// GetOwnAttributesPath returns the attributes file in the directory of filePath. Its last line outranks all other committed rules.
func GetOwnAttributesPath(filePath string) string {
	return path.Join(path.Dir(filePath), gitattr.FileName)
}

// FormatAttributesAdvice asks the user to append line to the file attributesPath.
func FormatAttributesAdvice(attributesPath, line string) string {
	return "Add this line at the end of " + explain.FormatName(attributesPath) + ":  " + explain.FormatName(line)
}
