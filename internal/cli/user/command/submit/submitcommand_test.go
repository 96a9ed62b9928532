package submit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/shell"
)

func TestRepeatedSubmitWithAMultilineMessageIsTranslated(t *testing.T) {
	options := commandline.SubmitOptions{Message: "Fix it\r\n\nR&D asked", Paths: []string{"Old Town.umap"}}

	actual := shell.RenderAdvice("Run:  "+options.BuildCommitCommand().String(), shell.Cmd)

	require.Equal(t, `Run:  git causal submit -m "Fix it R&D asked" "Old Town.umap"`, actual)
}
