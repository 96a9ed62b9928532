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
	"path"
	"slices"
	"strings"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitcli"
)

// newHTTPClient applies Git's proxy, certificate and header settings for the remote.
func (r *Remote) newHTTPClient(ctx context.Context) (*http.Client, error) {
	settings := r.config
	if slices.ContainsFunc(r.config, isURLTransportSetting) {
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

// isURLTransportSetting reports a setting that newHTTPClient reads, in a section for a URL. Git decides whether that matches.
func isURLTransportSetting(setting gitcli.Setting) bool {
	rest, isHTTPSetting := strings.CutPrefix(setting.Key, "http.")
	return isHTTPSetting && slices.Contains([]string{".proxy", ".sslverify", ".sslcainfo", ".sslcert", ".sslkey"}, path.Ext(rest))
}

func (r *Remote) newTLSConfig(ctx context.Context, settings gitcli.Config) (*tls.Config, error) {
	bundlePath, pathError := r.readPathSetting(ctx, settings, "http.sslcainfo")
	certificatePath, certificateError := r.readPathSetting(ctx, settings, "http.sslcert")
	keyPath, keyError := r.readPathSetting(ctx, settings, "http.sslkey")
	if err := cmp.Or(pathError, certificateError, keyError); err != nil {
		return nil, err
	}
	skipsVerification := settings.Get("http.sslverify") != "" && !settings.IsTrue("http.sslverify")
	config := &tls.Config{InsecureSkipVerify: os.Getenv("GIT_SSL_NO_VERIFY") != "" || skipsVerification}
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

// readPathSetting returns the path that settings has for key. Git expands one that starts with "~" or "%(prefix)".
func (r *Remote) readPathSetting(ctx context.Context, settings gitcli.Config, key string) (string, error) {
	if value := settings.Get(key); !strings.HasPrefix(value, "~") && !strings.HasPrefix(value, "%(") && !strings.HasPrefix(value, ":(") {
		return value, nil
	}
	return r.git.Read(ctx, "config", "--type=path", "--get-urlmatch", key, r.GetGitURL(r.ReplicaURLs[0]))
}
