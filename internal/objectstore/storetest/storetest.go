// Package storetest starts S3 servers on loopback, and directs objectstore.Open and child processes to them. It sets
// variables, so its callers cannot be parallel tests.
package storetest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	bucketName           = "backups"
	accessKey, secretKey = "test-access", "test-secret"
	region               = "us-east-1"
)

// selectEndpoint uses static credentials, and disables every other source of them.
func selectEndpoint(t *testing.T, endpointURL string) (location string) {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": endpointURL, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey,
		"AWS_SESSION_TOKEN": "", "AWS_REGION": region, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	return "s3://" + bucketName + "/cluster 1/"
}

// Interceptor answers a request in place of server, to which it can pass it.
type Interceptor func(writer http.ResponseWriter, request *http.Request, server http.Handler)

// StartFake returns a location in gofakes3. intercept may be nil.
func StartFake(t *testing.T, intercept Interceptor) (location string) {
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket(bucketName))
	handler := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept == nil {
			handler.ServeHTTP(writer, request)
		} else {
			intercept(writer, request, handler)
		}
	}))
	t.Cleanup(server.Close)
	return selectEndpoint(t, server.URL)
}

// StartSeaweedFS returns a location in a server of the program weed at programPath.
func StartSeaweedFS(t *testing.T, programPath string) (location string) {
	directory := t.TempDir()
	configPath, logPath := filepath.Join(directory, "s3.json"), filepath.Join(directory, "log")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `{"identities": [{"name": "test",
		"credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		accessKey, secretKey), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + configPath,
		"-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(directory, "s3.socket"),
		"-filer.localSocket=" + filepath.Join(directory, "filer.socket"),
	}
	ports := reservePorts(t, 8)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(
			arguments,
			fmt.Sprintf(
				"-%s.port=%d",
				service,
				ports[2*index],
			),
			fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*index+1]),
		)
	}
	address := fmt.Sprint("127.0.0.1:", ports[0])
	location = selectEndpoint(t, "http://"+address)
	log, err := os.Create(logPath)
	require.NoError(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), programPath, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, log, log
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of the test has killed it.
		if content, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("log of SeaweedFS:\n%s", content[max(0, len(content)-4000):])
		}
	})

	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1,
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_ = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // The put fails without it.
		_, err := client.PutObject(ctx, bucketName, "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{})
		assert.NoError(collector, err)
	}, 2*time.Minute, 100*time.Millisecond)
	return location
}

func reservePorts(t *testing.T, count int) (ports []int) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}
