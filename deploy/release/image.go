// Release writes the OCI image for the script "build".
//
// Its arguments are the work directory, the image repository, the version and the architectures. It reads the programs
// from WORK_DIRECTORY/ARCHITECTURE, and writes an OCI layout to WORK_DIRECTORY/image.
package main

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

const programDirectory = "usr/local/bin"

func main() {
	if err := writeLayout(os.Args[1], os.Args[2], os.Args[3], os.Args[4:]); err != nil {
		fmt.Fprintln(os.Stderr, "write the image:", err)
		os.Exit(1)
	}
}

func writeLayout(workDirectory, repository, version string, architectures []string) error {
	var index v1.ImageIndex = empty.Index
	for _, architecture := range architectures {
		image, err := buildImage(filepath.Join(workDirectory, architecture), architecture, version)
		if err != nil {
			return err
		}
		descriptor := v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: descriptor})
	}
	path, err := layout.Write(filepath.Join(workDirectory, "image"), empty.Index)
	if err != nil {
		return err
	}
	// The last two are those of deploy/static-pod.yaml and deploy/kubeadm.yaml. A tag cannot contain a plus sign.
	tags := []string{"revstore:" + strings.ReplaceAll(version, "+", "-"), "etcd:100.0.0", "etcd:100.0.0-kubeadm"}
	for _, tag := range tags {
		reference := strings.TrimSuffix(repository, "/") + "/" + tag
		if _, err := name.NewTag(reference); err != nil {
			return fmt.Errorf("IMAGE_REPOSITORY is %q: %w", repository, err)
		}
		annotations := map[string]string{"io.containerd.image.name": reference, "org.opencontainers.image.ref.name": reference}
		if err := path.AppendIndex(index, layout.WithAnnotations(annotations)); err != nil {
			return err
		}
	}
	return nil
}

// buildImage leaves the user as root, as in etcd's image, because kubeadm's keys are readable only by root.
func buildImage(directory, architecture, version string) (v1.Image, error) {
	content, err := archivePrograms(directory)
	if err != nil {
		return nil, err
	}
	openContent := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	layer, err := tarball.LayerFromOpener(openContent, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"revstore"}, Env: []string{"PATH=/" + programDirectory},
			ExposedPorts: map[string]struct{}{"2379/tcp": {}, "2380/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

func archivePrograms(directory string) ([]byte, error) {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	headers := []tar.Header{
		{Typeflag: tar.TypeDir, Name: "tmp/", Mode: 0o1777},
		// kubeadm's manifest runs the command "etcd".
		{Typeflag: tar.TypeSymlink, Name: programDirectory + "/etcd", Linkname: "revstore", Mode: 0o777},
	}
	for _, header := range headers {
		if err := archive.WriteHeader(&header); err != nil {
			return nil, err
		}
	}
	for _, program := range []string{"revstore", "revctl", "rewind-apiserver"} {
		content, err := os.ReadFile(filepath.Join(directory, program))
		if err != nil {
			return nil, err
		}
		header := &tar.Header{Name: programDirectory + "/" + program, Mode: 0o755, Size: int64(len(content))}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(content); err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return buffer.Bytes(), err
}
