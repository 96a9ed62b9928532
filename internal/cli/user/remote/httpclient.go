package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitcli"
)

// newHTTPClient applies Git's proxy, certificate and header settings for the remote.
func (r *Remote) newHTTPClient(ctx context.Context) (*http.Client, error) {
	var settings gitcli.Config
	if slices.ContainsFunc(r.config, isTransportSetting) {
		output, err := r.git.Read(ctx, "config", "-z", "--get-urlmatch", "http", r.GetGitURL(r.ReplicaURLs[0]))
		if err != nil && !gitcli.HasExitCode(err, 1) {
			return nil, err
		}
		settings = gitcli.ParseConfig(output)
	}
	transport := client.NewTransport()
	if proxy := settings.Get("http.proxy"); proxy != "" {
		if !strings.Contains(proxy, "://") {
			proxy = "http://" + proxy
		}
		proxyURL, err := url.Parse(proxy)
		if err != nil {
			return nil, errors.New("the Git setting http.proxy is not a URL")
		}
		transport.Proxy = http.ProxyURL(proxyURL)
	}
	var err error
	transport.TLSClientConfig, err = r.newTLSConfig(ctx, settings)
	return &http.Client{Transport: epochRecorder{RoundTripper: r.addUserHeaders(ctx, transport), remote: r}}, err
}

// isTransportSetting excludes headers, which every clone has after setup, to save a process.
func isTransportSetting(setting gitcli.Setting) bool {
	return strings.HasPrefix(setting.Key, "http.") && !strings.HasSuffix(setting.Key, headerSuffix)
}

func (r *Remote) newTLSConfig(ctx context.Context, settings gitcli.Config) (*tls.Config, error) {
	verifies, verifyError := r.readTypedSetting(ctx, settings, "http.sslverify", "bool")
	bundlePath, pathError := r.readTypedSetting(ctx, settings, "http.sslcainfo", "path")
	certificatePath, certificateError := r.readTypedSetting(ctx, settings, "http.sslcert", "path")
	keyPath, keyError := r.readTypedSetting(ctx, settings, "http.sslkey", "path")
	if err := cmp.Or(verifyError, pathError, certificateError, keyError); err != nil {
		return nil, err
	}
	config := &tls.Config{InsecureSkipVerify: os.Getenv("GIT_SSL_NO_VERIFY") != "" || verifies == "false"}
	if certificatePath = cmp.Or(os.Getenv("GIT_SSL_CERT"), certificatePath); certificatePath != "" {
		// The files are read on a server's request, because a global setting may name a format that only Git supports.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificate, err := tls.LoadX509KeyPair(certificatePath, cmp.Or(os.Getenv("GIT_SSL_KEY"), keyPath, certificatePath))
			if err != nil {
				return nil, fmt.Errorf("read http.sslCert and http.sslKey as unencrypted PEM files: %w", err)
			}
			return &certificate, nil
		}
	}
	if bundlePath = cmp.Or(os.Getenv("GIT_SSL_CAINFO"), bundlePath); bundlePath == "" || !strings.HasPrefix(r.ReplicaURLs[0], "https:") {
		return config, nil
	}
	bundle, err := os.ReadFile(bundlePath)
	if err != nil {
		return nil, fmt.Errorf("read the certificates of http.sslCAInfo: %w", err)
	}
	if config.RootCAs, err = x509.SystemCertPool(); err != nil {
		return nil, err
	}
	config.RootCAs.AppendCertsFromPEM(bundle)
	return config, nil
}

// readTypedSetting has Git convert key, if settings has it, to the canonical form
// of valueType: a boolean such as "no" to "false", or "~/" in a path to the home directory.
func (r *Remote) readTypedSetting(ctx context.Context, settings gitcli.Config, key, valueType string) (string, error) {
	if settings.Get(key) == "" {
		return "", nil
	}
	return r.git.Read(ctx, "config", "--type="+valueType, "--get-urlmatch", key, r.GetGitURL(r.ReplicaURLs[0]))
}
