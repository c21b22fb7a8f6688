package clustertest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/storage/s3"
)

// S3SecretKey signs the requests to a server of StartSeaweedFS.
const S3SecretKey = "c2VjcmV0LWtleQ"

func writeTemporaryFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// StartSeaweedFS starts a server on loopback that requires signed requests, and creates a bucket.
// It takes virtual-host requests for the domain s3.test.
func StartSeaweedFS(t testing.TB) (*os.Process, s3.Config) {
	program, directory := FindProgram(t, "weed"), t.TempDir()
	basePort, err := localcluster.FindFreePorts(8)
	RequireNoError(t, err)
	identities := writeTemporaryFile(t, fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": %q}], "actions": ["Admin"]}]}`, S3SecretKey))
	command := exec.Command(program, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=16", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3", "-s3.config="+identities, "-s3.domainName=s3.test", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	for index, component := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", component, basePort+2*index), fmt.Sprintf("-%s.port.grpc=%d", component, basePort+2*index+1))
	}
	var output bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	// The kernel sends SIGCONT to a process group that becomes orphaned, as when the shell that started the tests exits.
	// In its own group, a paused server stays paused.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	RequireNoError(t, command.Start())
	t.Cleanup(func() {
		RequireNoError(t, command.Process.Kill())
		if err := command.Wait(); t.Failed() {
			t.Logf("SeaweedFS ended with %v:\n%s", err, output.Bytes()[max(output.Len()-4000, 0):])
		}
	})
	client, err := minio.New(fmt.Sprint("127.0.0.1:", basePort), &minio.Options{Creds: credentials.NewStaticV4("test", S3SecretKey, "")})
	RequireNoError(t, err)
	Waiter{Timeout: 3 * time.Minute}.WaitUntil(t, func() error { return client.MakeBucket(t.Context(), "traces", minio.MakeBucketOptions{}) })
	return command.Process, s3.Config{
		URL:             fmt.Sprintf("http://127.0.0.1:%d/traces/some/prefix", basePort),
		CredentialsFile: writeTemporaryFile(t, "[default]\naws_access_key_id = test\naws_secret_access_key = "+S3SecretKey),
	}
}
