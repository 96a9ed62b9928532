package gitcli

import (
	"slices"
	"strings"
)

// IsTrue reports whether Git reads value as the Boolean true. A value that Git rejects counts as true.
func IsTrue(value string) bool {
	return !slices.Contains([]string{"false", "no", "off"}, strings.ToLower(value)) && strings.TrimLeft(value, "+-0") != ""
}

// IsTrue reports whether the last value of key is true. An absent key is false.
func (c Config) IsTrue(key string) bool { return IsTrue(c.Get(key)) }
