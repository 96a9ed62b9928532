package artist_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLFSConfigThatSelectsAServerIndirectlyIsOverridden(t *testing.T) {
	t.Parallel()
	// A checkout writes this file before .lfsconfig and the assets.
	const otherConfig = ".common/lfs.cfg"
	// An empty content stands for a symbolic link to otherConfig.
	for name, content := range map[string]string{
		"include":               "[include]\npath = " + otherConfig + "\n",
		"default remote":        "[remote]\nlfsdefault = old\nlfspushdefault = old\n[remote \"old\"]\nlfsurl = URL\n",
		"line feed in a value":  "[lfs]\nlocksverify = \"false\\nlfs.url=URL\"\n",
		"equals sign in a name": "[lfs \"url=URL/\"]\nkey = value\n",
		"symbolic link":         "",
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			otherServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				t.Errorf("the other server got %s %s", request.Method, request.URL)
				writer.WriteHeader(http.StatusNotFound)
			}))
			t.Cleanup(otherServer.Close)
			alice, bob := s.join("alice", "a"), s.joinWithClone("bob", "a")
			alice.edit(harbor, "harbor v1")
			alice.WriteFile(otherConfig, "[lfs]\nurl = "+otherServer.URL+"\n")
			if content == "" {
				require.NoError(t, os.Symlink(otherConfig, alice.GetPath(".lfsconfig")))
			} else {
				alice.WriteFile(".lfsconfig", strings.ReplaceAll(content, "URL", otherServer.URL))
			}
			alice.RunGit("add", ".lfsconfig", otherConfig)
			alice.RunGit("commit", "-m", "Configure Git LFS")
			alice.RunGit("push", "--no-verify")

			bob.RunGit("pull")
			bob.RunGit("lfs", "lock", docks)
			s.joinWithClone("carol", "a").RunGit("lfs", "lock", crate)

			bob.expectFile(harbor, "harbor v1")
			s.expectLocks(docks+":bob", crate+":carol")
		})
	}
}
