package kubeadm

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

const previousDirectoryName = ".before-restore"

// bucketPattern admits nothing that a shell would interpret.
var bucketPattern = regexp.MustCompile(`^(?i:s3)://[\w.:+/=@-]+$`)

// Source selects the state to restore. Every node must be able to read Location and IdentityPath.
type Source struct {
	// Location is the path of a backup or, with IsArchive, the URL of an archive.
	Location  string
	IsArchive bool
	// IdentityPath is empty without encryption.
	IdentityPath string
	// At is nil for the last state.
	At *time.Time
}

// cleanSource validates source, and returns it in the form that the steps need.
func (c Cluster) cleanSource(source Source) (_ Source, err error) {
	cleanPath := func(flag, value string) (string, error) {
		cleaned, err := CleanPath(flag, value)
		if err == nil && strings.HasPrefix(cleaned+"/", c.DataDirectory+"/") {
			err = fmt.Errorf("%s is %s, expected a path outside --data-dir %s", flag, cleaned, c.DataDirectory)
		}
		return cleaned, err
	}
	source.Location = strings.TrimSpace(source.Location)
	switch directory := strings.TrimPrefix(source.Location, "file://"); {
	case !source.IsArchive:
		source.Location, err = cleanPath("FILE", source.Location)
	case strings.HasPrefix(directory, "/"):
		source.Location, err = cleanPath("--archive", directory)
	case !bucketPattern.MatchString(source.Location):
		err = fmt.Errorf("--archive is %q, expected an absolute path on the nodes or s3://BUCKET/PREFIX, "+
			"of letters, digits and . _ : + -", source.Location)
	}
	if err == nil && source.IdentityPath != "" {
		source.IdentityPath, err = cleanPath("--identity", source.IdentityPath)
	}
	return source, err
}

// formatArguments returns the arguments with which revctl opens s.
func (s Source) formatArguments() string {
	arguments := s.Location
	if s.IsArchive {
		arguments = "--archive " + arguments
	}
	if s.IdentityPath != "" {
		arguments += " --identity " + s.IdentityPath
	}
	return arguments
}

func (s Source) formatRestoreCommand() string {
	command := "revctl snapshot restore " + s.formatArguments()
	if s.At != nil {
		command += " --at " + s.At.UTC().Format(time.RFC3339Nano)
	}
	return command
}

// PlanRestore replaces the cluster's data with the state that source selects.
func (c Cluster) PlanRestore(source Source) ([]Step, error) {
	source, err := c.cleanSource(source)
	if err != nil {
		return nil, err
	}
	// The data directory can be a mount point, so it stays, and a restore ignores its hidden subdirectories.
	p, previousDirectory := &procedure{Cluster: c}, c.DataDirectory+"/"+previousDirectoryName
	p.checkSource(source, previousDirectory)
	for _, node := range c.Nodes {
		p.addStep(node,
			"Stop the control plane, and set the data aside. "+
				"A running controller manager would delete restored objects.",
			stopManifest("kube-controller-manager"), stopManifest("kube-apiserver"), stopManifest("etcd"),
			"while pgrep -f '^[^ ]*kube-(apiserver|controller-manager) ' >/dev/null; do sleep 1; done",
			waitForExit(node, standardPorts),
			"mkdir -p "+previousDirectory,
			fmt.Sprintf("find %s/ -mindepth 1 -maxdepth 1 ! -name %s -exec mv -t %s {} +", c.DataDirectory, previousDirectoryName, previousDirectory))
	}
	p.restoreMembers(source)
	for _, node := range c.Nodes {
		p.addStep(node, "Start the API server and the controller manager.", waitForMember(standardPorts),
			startManifest("kube-apiserver"), waitForAPIServer(node), startManifest("kube-controller-manager"))
	}
	p.editConfiguration()
	p.checkSetup(previousDirectory)
	if source.IsArchive {
		p.steps[len(p.steps)-1].Description += " Restart the archiver with the --replaces-cluster that it names."
	}
	return p.steps, nil
}

func (p *procedure) checkSource(source Source, previousDirectory string) {
	description := "Check the backup, before anything is stopped."
	commands := []string{"revctl snapshot status " + source.formatArguments()}
	if source.IsArchive {
		description = "Check the archive, before anything is stopped. For S3, export the AWS_* variables on every node."
		commands = []string{"revctl archive status " + source.Location}
		if source.IdentityPath != "" {
			commands = append(commands, "test -r "+source.IdentityPath)
		}
	}
	for _, node := range p.Nodes {
		p.addStep(node, description, append(commands, "test ! -e "+previousDirectory)...)
	}
	// The status commands check neither an archive's key nor the time.
	if source.IsArchive || source.At != nil {
		p.addStep(p.Nodes[0], "Test the restore in a temporary directory.",
			"mkdir -p "+p.DataDirectory, "directory=$(mktemp -d "+p.DataDirectory+"/.test-XXXXXX)", `trap 'rm -r "$directory"' EXIT`,
			source.formatRestoreCommand()+` --data-dir "$directory/data" >/dev/null`)
	}
}

func (p *procedure) restoreMembers(source Source) {
	restore := fmt.Sprintf("%s --data-dir %s --voters %d", source.formatRestoreCommand(), p.DataDirectory, len(p.Nodes))
	variables, selection := "REVISION", ` --revision "${REVISION:?}"`
	expression := `s/.*--revision \([0-9]*\).*/export REVISION=\1/p`
	if source.IsArchive {
		// An archiver can add a point between two of these steps.
		variables, selection = "REVISION and POINT", selection+` --point "${POINT:?}"`
		expression = `s/.*--point \([0-9]*\).*--revision \([0-9]*\).*/export REVISION=\2 POINT=\1/p`
	}
	first := p.Nodes[0]
	p.addStep(first, "Restore and start the first member. This prints "+variables+" for the others.",
		"output=$("+restore+")", `echo "$output" | sed -n '`+expression+"'", p.startRestoredMember(first))
	for _, node := range p.Nodes[1:] {
		p.addStep(node, "Restore and start this member. Set "+variables+" first, as printed on "+first.Name+".",
			restore+selection, p.startRestoredMember(node))
	}
}

// startRestoredMember reuses the stopped manifest, with the operator's flags, volumes and resources, if that is of the
// same member of revstore. After "kubeadm join", its --initial-cluster omits later nodes, so that is replaced.
func (c Cluster) startRestoredMember(node Node) string {
	const stoppedPath, hiddenPath = stoppedDirectory + "/etcd.yaml", manifestDirectory + "/.etcd.yaml"
	const endOfValue = `["\x27]?\s*$`
	var conditions []string
	for _, pattern := range []string{
		"image: .?" + regexp.QuoteMeta(c.ImageRepository) + "/", "--initial-cluster=",
		regexp.QuoteMeta("--name="+node.Name) + endOfValue,
		regexp.QuoteMeta("--data-dir="+c.DataDirectory) + "/?" + endOfValue,
		regexp.QuoteMeta("--initial-advertise-peer-urls="+node.formatURL(standardPorts.peer)) + endOfValue,
	} {
		conditions = append(conditions, "grep -qsP -e '"+pattern+"' "+stoppedPath)
	}
	return strings.Join([]string{
		"if " + strings.Join(conditions, " &&\n  ") + "; then",
		fmt.Sprintf(`sed -E -e 's|--initial-cluster=[^"\x27 ]*|--initial-cluster=%s|' \`,
			c.formatInitialCluster(standardPorts)),
		"  -e 's|(--initial-cluster-state=)existing|\\1new|' " + stoppedPath + " >" + hiddenPath,
		"mv " + hiddenPath + " " + manifestDirectory + "/etcd.yaml",
		"else",
		"echo 'This node had no manifest of this member of revstore, so it starts with the default flags.' >&2",
		writeManifest("etcd", c.formatManifest(node, standardPorts)),
		"fi",
	}, "\n")
}
