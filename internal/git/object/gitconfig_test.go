package object

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
)

// FuzzParseConfig compares parseConfig with "git config", which lists the settings that precede a syntax error.
func FuzzParseConfig(f *testing.F) {
	for _, seed := range []string{
		"", "\ufeff[A]\r\nKey = one\r\n", "[a.B] k=1", "[a \"B\\\\\\\"\\x\"]k\nl=", "[a  \"\"]\nk = 1 ; comment\n# k = 2", "[a]\nk = \" x \"#\nl = a\\\n b\\t\\n\\",
		"[a]\nk = 1\n[a\"b\"]\nk = 2", "[a]\nk = \"1\nl = 2", "[a]\nk = \\x\nl = 2", "[a]\n1k = 1", "[a]\nk # c\nl = 1", "[]\nk = 1", "[a \"b\" ]\nk = 1",
		"[a]\nk = \xff\x00y\nl = 2", "[a \"b\\", "[a]\n\vk = 1", "[a][b]\rk = 1 \"\" \n",
	} {
		f.Add([]byte(seed))
	}
	// Versions of Git differ in whether they turn an unquoted blank inside a value into a space.
	normalize := strings.NewReplacer("\t", " ", "\r", " ", "\n\x00", "\x00")
	f.Fuzz(func(t *testing.T, content []byte) {
		var listing strings.Builder
		for setting := range parseConfig(content) {
			if strings.ContainsRune(setting.section, 0) {
				return // Git truncates the name, and validateModules refuses it.
			}
			if setting.section != "" {
				listing.WriteString(setting.section + ".")
			}
			listing.WriteString(setting.key + "\n" + setting.value + "\x00")
		}
		command := exec.CommandContext(t.Context(), "git", "config", "--no-includes", "--null", "--list", "--file", "-")
		command.Stdin = bytes.NewReader(content)
		output, _ := command.Output() // It fails at a syntax error.
		if actual, expected := normalize.Replace(listing.String()), normalize.Replace(string(output)); actual != expected {
			t.Errorf("settings of %q = %q, expected %q", content, actual, expected)
		}
	})
}
