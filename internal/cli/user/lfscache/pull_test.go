package lfscache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParsePulledBranch(t *testing.T) {
	for action, expected := range map[string]string{
		"pull":                         "main",
		"pull --rebase -q origin":      "main",
		"pull origin props":            "props",
		"pull origin refs/heads/props": "props",
		"pull other props":             "",
		"pull origin props:local":      "",
		"pull origin props lighting":   "",
		"rebase (pick)":                "",
		"":                             "",
	} {
		require.Equal(t, expected, parsePulledBranch(action, "origin", "main"), action)
	}
}
