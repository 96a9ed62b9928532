package deploy_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestEachAlertFiresOnlyForItsFailure(t *testing.T) {
	t.Parallel()
	promtool := testcluster.RequireProgram(t, "promtool", "apt-get install prometheus")
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// hasSamples reports whether Prometheus has a result for expression.
func (d *deployment) hasSamples(expression string) bool {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, "http://"+d.address+"/api/v1/query?query="+url.QueryEscape(expression), nil)
	require.NoError(d.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var reply struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&reply) == nil && len(reply.Data.Result) > 0
}

func TestPrometheusFindsEveryMetricOfTheAlertsAndNoticesFailures(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.files.WriteFile("causal-token", d.Tokens["bob"])
	d.installFile("prometheus.yml", "15s", "2s", "username: prometheus", "username: bob",
		"scheme: https", "scheme: https\n    tls_config: {ca_file: tls.pem}")
	rules := d.installFile("alerts.yml")
	d.startProgram("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+d.address)

	waitForSamples := func(expression string) {
		testcluster.WaitUntil(t, "Prometheus has "+expression, func() bool { return d.hasSamples(expression) })
	}
	for _, metric := range regexp.MustCompile(`causal_\w+`).FindAllString(rules, -1) {
		waitForSamples(metric)
	}
	d.GetReplica("a").Kill()
	d.Partition("b")
	for _, alert := range []string{"CausalReplicaDown", "CausalNoQuorum", "CausalMemberUnreachable"} {
		waitForSamples(`ALERTS{alertname="` + alert + `"}`)
	}
	require.False(t, d.hasSamples(`ALERTS{alertname=~"CausalVersionMismatch|CausalCertificateExpiring|CausalReplicaFailed"}`))
}
