package client_test

import (
	"strings"
	"testing"

	"causal.example/causal/client"
)

func TestReadTokenIgnoresEncodingAndWhiteSpace(t *testing.T) {
	for _, saved := range []string{"ab", " ab\r\n", "\ufeffab\n", "\xff\xfea\x00b\x00\r\x00\n\x00"} {
		if token, err := client.ReadToken(strings.NewReader(saved)); token != "ab" || err != nil {
			t.Errorf("ReadToken(%q) = %q, %v", saved, token, err)
		}
	}
}
