package remote

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushReportHasTheRevisionAtTheStartOfTheTransfer(t *testing.T) {
	t.Parallel()
	revisions := map[string]string{"HEAD": "pushed"}
	reporter := pushReporter{resolveSource: func(source string) string { return revisions[source] }}
	reporter.readCommand("list for-push")
	reporter.readCommand("push +HEAD:refs/heads/feature")

	revisions["HEAD"] = "committed during the push"
	reporter.readReply("ok refs/heads/feature")

	report, _ := reporter.getReport()
	require.Equal(t, []AcceptedRef{{Source: "pushed", Ref: "refs/heads/feature"}}, report.Accepted)
}
