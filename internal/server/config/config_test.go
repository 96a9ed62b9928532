package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/storage/blobstore"
)

func loadText(t *testing.T, directory, text string) (*config.Config, error) {
	t.Helper()
	path := filepath.Join(directory, config.FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return config.Load(path)
}

func TestEncodingAndLineEndsDoNotChangeTheResult(t *testing.T) {
	directory := t.TempDir()
	const text = "name = \"london\"\nmemory_limit = \"4 GiB\"\n[log]\nlevel = \"warn\"\n"
	expected, err := loadText(t, directory, text)
	require.NoError(t, err)
	if expected.MemoryLimit != 4<<30 || expected.HTTP.Listen != "127.0.0.1:7400" || expected.DataDirectory != filepath.Join(directory, "data") {
		t.Errorf("loaded %+v", expected)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for name, variant := range map[string]string{"BOM": "\uFEFF" + text, "CRLF": strings.ReplaceAll(text, "\n", "\r\n"), "UTF-16": utf16} {
		actual, err := loadText(t, directory, variant)
		if diff := cmp.Diff(expected, actual); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference %s", name, err, diff)
		}
	}
}

func TestInvalidFileErrorNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                               "replica name",
		"name = 'a'\n[http]\nlisen = ':1'":               `line 3: unknown key "http.lisen"`,
		"name = 'a'\nname = ":                            "line 2",
		"name = 'a'\nmemory_limit = 'much'":              "not a size",
		"name = 'a'\nmemory_limit = '1MB'":               "below the minimum",
		"name = 'a'\nlog.format = 'xml'":                 "log.format",
		"name = 'a'\nhttp.listen = ':7400'":              "allow_plain_http",
		"name = 'a'\nhttp.key_file = 'key.pem'":          "set together",
		"name = 'a'\npeer.seeds.b = 'paris'":             "peer.seeds.b",
		"name = 'a'\npeer.listen = 'localhost:99999'":    "peer.listen",
		"#" + strings.Repeat(" ", config.MaxFileBytes+1): "exceeds the limit",
	} {
		if _, err := loadText(t, t.TempDir(), text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load(%.60q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestListenerOffLoopbackIsValidWithTLSOrTheExplicitFlag(t *testing.T) {
	for _, settings := range []string{"allow_plain_http = true", "certificate_file = 'c.pem'\nkey_file = 'k.pem'"} {
		if _, err := loadText(t, t.TempDir(), "name = 'a'\n[http]\nlisten = ':443'\n"+settings); err != nil {
			t.Errorf("%s: %v", settings, err)
		}
	}
}

func TestSavedFileLoadsUnchanged(t *testing.T) {
	expected := config.NewDefault()
	expected.Name, expected.DataDirectory = "a", "/data"
	expected.Peer = config.Peer{Listen: "[::1]:1", AuthorityFile: "/a", CertificateFile: "/c", KeyFile: "/k", Seeds: map[string]string{"b": "paris:7410"}}
	expected.S3 = &blobstore.S3Config{Endpoint: "https://s3.example", Bucket: "assets"}
	path := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, expected.Save(path))
	actual, err := config.Load(path)
	if diff := cmp.Diff(expected, actual); err != nil || diff != "" {
		t.Errorf("error %v, difference %s", err, diff)
	}
}
