package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/voskar-cloud/revstore"

func runCommand(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", arguments, output)
	return strings.TrimSpace(string(output))
}

// cloneRepository returns a clone of the checked-out commit, with the tag version.
func cloneRepository(t *testing.T, version string) string {
	clone := t.TempDir()
	runCommand(t, "../..", "git", "clone", "--quiet", ".", clone)
	runCommand(t, clone, "git", "tag", version)
	return clone
}

func findFile(t *testing.T, pattern string) string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.Len(t, paths, 1, pattern)
	return paths[0]
}

// requireStorm runs the programs in directory outside any checkout.
func requireStorm(t *testing.T, directory, version string) {
	for _, program := range []string{"revstore", "revctl", "revbench"} {
		require.Contains(t, runCommand(t, directory, "./"+program, "--version"), program+" version "+version)
	}
	runCommand(t, t.TempDir(), filepath.Join(directory, "revbench"), "run", "storm", "--nodes=3", "--objects=2000",
		"--rate=200", "--duration=2s", "--server", filepath.Join(directory, "revstore"))
}

func TestReleaseHasWorkingArchivePackageAndImage(t *testing.T) {
	const version = "v0.99.0"
	clone, output, root := cloneRepository(t, version), t.TempDir(), t.TempDir()
	runCommand(t, clone, "deploy/release/build", output, "registry.example/revstore", runtime.GOARCH)
	require.Len(t, strings.Split(runCommand(t, output, "sha256sum", "--check", "SHA256SUMS"), "\n"), 3)

	runCommand(t, root, "tar", "--extract", "--strip-components=1", "--file", findFile(t, output+"/*.tar.gz"))
	require.Contains(t, runCommand(t, root, "./revctl", "--version"), version)
	require.Contains(t, runCommand(t, root, "./kubectl-rewind", "--help"), "kubectl rewind")

	packagePath := findFile(t, output+"/*.deb")
	require.Equal(t, version[1:], runCommand(t, root, "dpkg-deb", "--field", packagePath, "Version"))
	runCommand(t, root, "dpkg-deb", "--extract", packagePath, "package")
	unit, err := os.ReadFile(filepath.Join(root, "package/usr/lib/systemd/system/revstore.service"))
	require.NoError(t, err)
	programPath := regexp.MustCompile(`ExecStart=(\S+)`).FindStringSubmatch(string(unit))[1]
	requireStorm(t, filepath.Dir(filepath.Join(root, "package", programPath)), version)

	imageDirectory := t.TempDir()
	runCommand(t, imageDirectory, "tar", "--extract", "--file", findFile(t, output+"/*-image.tar"))
	index, err := layout.ImageIndexFromPath(imageDirectory)
	require.NoError(t, err)
	require.NoError(t, validate.Index(index))
	manifest, err := index.IndexManifest()
	require.NoError(t, err)
	var references []string
	for _, descriptor := range manifest.Manifests {
		references = append(references, descriptor.Annotations["io.containerd.image.name"])
	}
	for path, pattern := range map[string]string{"../static-pod.yaml": `image: (\S+)`, "../kubeadm.yaml": `imageTag: (\S+)`} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, strings.Join(references, " ")+" ", regexp.MustCompile(pattern).FindStringSubmatch(string(content))[1]+" ")
	}
	platforms, err := index.ImageIndex(manifest.Manifests[0].Digest)
	require.NoError(t, err)
	manifest, err = platforms.IndexManifest()
	require.NoError(t, err)
	image, err := platforms.Image(manifest.Manifests[0].Digest)
	require.NoError(t, err)
	extraction := exec.CommandContext(t.Context(), "tar", "--extract", "--directory", imageDirectory)
	extraction.Stdin = mutate.Extract(image)
	require.NoError(t, extraction.Run())
	require.Contains(t, runCommand(t, imageDirectory, programDirectory+"/etcd", "--version"), version)
	require.Contains(t, runCommand(t, imageDirectory, programDirectory+"/rewind-apiserver", "--help"), "--endpoints")
}

func TestGoInstallFromGitURL(t *testing.T) {
	// A tag would stay in the module cache with the content of this commit.
	clone, directory := t.TempDir(), t.TempDir()
	runCommand(t, "../..", "git", "clone", "--quiet", ".", clone)
	runCommand(t, clone, "git", "checkout", "--quiet", "-B", "installed")
	commit := runCommand(t, clone, "git", "rev-parse", "--short=12", "HEAD")
	runCommand(t, directory, "env", "GOBIN="+directory, "GOPRIVATE="+modulePath, "GOFLAGS=",
		"GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+clone+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+modulePath,
		"go", "install", modulePath+"/cmd/...@"+commit)
	require.Contains(t, runCommand(t, directory, "./revstore", "--version"), commit)
	requireStorm(t, directory, "v")
}
