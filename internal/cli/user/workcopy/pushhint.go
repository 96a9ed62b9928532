package workcopy

import (
	"context"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
)

// addPushHint lets the server advertise one ref instead of all branches, which are 300 KB for 12,000.
func (c *Copy) addPushHint(ctx context.Context, git gitcli.Runner, request PushRequest) gitcli.Runner {
	output, err := c.Git.Read(ctx, "rev-list", "--boundary", request.Commit.String(), "--not", "--remotes="+c.Remote, "--")
	hint := api.PushHint{Ref: request.Ref}
	if output == "" {
		hint.Bases = []string{request.Commit.String()}
	}
	for line := range strings.FieldsSeq(output) {
		if base, isBoundary := strings.CutPrefix(line, "-"); isBoundary {
			hint.Bases = append(hint.Bases, base)
		}
	}
	// The push works without a hint, and reports any failure that matters.
	if err != nil || len(hint.Bases) > api.MaxPushHintBaseCount {
		return git
	}
	return git.WithHeader(api.PushHintHeader, hint.Encode())
}
