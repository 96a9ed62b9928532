package artist_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/testcluster"
)

// seedStudio pushes the commit that Repository.Seed would push for these files. It does so without
// git-lfs, whose processes would cost about a third of a short test's CPU time.
func seedStudio(t *testing.T, cluster *testcluster.Cluster) *studio {
	testcluster.BuildProgram(t, "git-causal")
	repository := cluster.NewRepository()
	admin, replicaName := devcluster.AdminName, cluster.Replicas[0].Name
	contentsByPath := map[string]string{".gitattributes": testcluster.Attributes, notes: seededNotes, "Maps/readme.txt": "maps\n"}
	for path, content := range map[string]string{harbor: "harbor v0", docks: "docks v0", crate: "crate v0"} {
		contentsByPath[path] = uploadAsset(t, repository.NewClient(admin, replicaName), content)
	}

	var stream strings.Builder
	fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter %s <%[1]s@example.com> %d +0000\n", admin, time.Now().Unix())
	stream.WriteString("data <<END\nAdd the first files\nEND\n")
	for path, content := range contentsByPath {
		fmt.Fprintf(&stream, "M 644 inline %s\ndata %d\n%s\n", path, len(content), content)
	}
	shell := cluster.NewUserShell(admin)
	shell.RunGit("init", "--quiet", "--bare", "--template=")
	command := shell.NewCommand(t.Context(), "git", "-c", "fastimport.unpackLimit=0", "fast-import", "--quiet")
	command.Stdin = strings.NewReader(stream.String())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	shell.RunGit("push", "--quiet", repository.GetURL(replicaName), "main")
	return &studio{Repository: repository, t: t, cluster: cluster}
}

// uploadAsset returns the LFS pointer of content. Like git-lfs, it repeats an upload after a retryable error.
func uploadAsset(t *testing.T, uploader *client.Client, content string) string {
	object := client.HashObject([]byte(content))
	var err error
	testcluster.WaitUntil(t, "the upload has a final result", func() bool {
		err = uploader.UploadObject(t.Context(), object, strings.NewReader(content))
		return err == nil || !client.IsRetryable(err)
	})
	require.NoError(t, err)
	return string(lfspointer.Pointer{OID: object.OID, Size: object.Size}.Encode())
}
