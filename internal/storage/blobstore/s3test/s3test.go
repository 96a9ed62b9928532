// Package s3test runs a real S3-compatible server, SeaweedFS, for tests. The
// server listens on loopback only and sends no telemetry.
package s3test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	bucketName     = "causal"
	startTimeout   = 2 * time.Minute
	pollInterval   = 100 * time.Millisecond
	identityFormat = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
)

// Server is a running SeaweedFS with one bucket.
type Server struct {
	// Address is the HOST:PORT of the S3 listener.
	Address string
	// Client has full access to the bucket.
	Client *minio.Core

	accessKeyID, secretAccessKey string
}

// Start runs a server until the test ends. It takes about 20 s, mostly idle.
func Start(t testing.TB) *Server {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Fatal("weed is not on PATH; install it with: micromamba create -y -p DIR -c conda-forge seaweedfs, and add DIR/bin to PATH")
	}
	// The path of a Unix socket must be short, which rules out t.TempDir.
	directory, err := os.MkdirTemp("", "s3test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	server := &Server{accessKeyID: rand.Text(), secretAccessKey: rand.Text()}
	identities := fmt.Appendf(nil, identityFormat, server.accessKeyID, server.secretAccessKey)
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), identities, 0o600); err != nil {
		t.Fatal(err)
	}
	logFile, err := os.Create(filepath.Join(directory, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()

	arguments, address := buildArguments(t, directory)
	server.Address = address
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context kills it.
	if err := server.waitUntilWritable(t.Context()); err != nil {
		output, _ := os.ReadFile(logFile.Name())
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, output)
	}
	return server
}

func buildArguments(t testing.TB, directory string) (arguments []string, s3Address string) {
	arguments = []string{
		"server", "-s3", "-dir=" + directory, "-s3.config=" + filepath.Join(directory, "s3.json"),
		"-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0", "-s3.iam=false",
		"-filer.localSocket=" + filepath.Join(directory, "filer.sock"), "-s3.localSocket=" + filepath.Join(directory, "s3.sock"),
		"-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
	}
	// SeaweedFS binds some ports seconds after its start. Another socket could take an ephemeral port by then.
	ports := testcluster.ReservePorts(t)
	for componentIndex, component := range []string{"master", "volume", "filer", "s3"} {
		for flagIndex, flag := range []string{".port.grpc=", ".port="} {
			address := ports.GetHTTPAddress(2*componentIndex + flagIndex)
			_, port, _ := strings.Cut(address, ":")
			arguments, s3Address = append(arguments, "-"+component+flag+port), address
			// SeaweedFS opens this socket whatever TMPDIR is, and a killed server leaves it.
			t.Cleanup(func() { _ = os.Remove("/tmp/seaweedfs-" + component + "-grpc-" + port + ".sock") })
		}
	}
	return arguments, s3Address
}

func (s *Server) waitUntilWritable(ctx context.Context) (err error) {
	s.Client, err = minio.NewCore(s.Address, &minio.Options{
		Creds:      credentials.NewStaticV4(s.accessKeyID, s.secretAccessKey, ""),
		Region:     "us-east-1",
		MaxRetries: 1,
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// A new master accepts one write, and then stalls the next while it warms up.
	for writeCount := 0; writeCount < 2; {
		_ = s.Client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // The write below shows whether it exists.
		_, err = s.Client.PutObject(ctx, bucketName, "ready", strings.NewReader("ready"), 5, "", "", minio.PutObjectOptions{})
		if err == nil {
			writeCount++
		} else if ctx.Err() != nil {
			return err
		}
		time.Sleep(pollInterval)
	}
	return nil
}

// NewConfig returns the settings of the store at prefix. Different prefixes are
// independent stores.
func (s *Server) NewConfig(prefix string) blobstore.S3Config {
	return blobstore.S3Config{
		Endpoint:        "http://" + s.Address,
		Bucket:          bucketName,
		Prefix:          prefix,
		AccessKeyID:     s.accessKeyID,
		SecretAccessKey: s.secretAccessKey,
	}
}
