package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	yamltree "go.yaml.in/yaml/v3"
	"sigs.k8s.io/yaml"
)

const (
	environmentPrefix = "ETCD_"
	configFileFlag    = "config-file"
)

// ownFlags do not exist in etcd, so a configuration file that was written for it does not replace them.
var ownFlags = []string{
	"allow-plaintext", "assume-no-disk-snapshots", "client-cert-allowed-cn", "etcd-cafile", "etcd-certfile",
	"etcd-keyfile", "etcd-password-file", "etcd-user", "hide-compacted-revisions", "history-retention",
	"hold-cluster-version", "leader-priority", "memory-budget", "shed-clients",
}

// flagNamesOfKeys turns the path of a key in etcd's configuration file into the name of its flag.
var flagNamesOfKeys = strings.NewReplacer(
	"client-transport-security.crl-file", "client-crl-file",
	"client-transport-security.allowed-", "client-cert-allowed-", "client-transport-security.", "",
	"peer-transport-security.allowed-", "peer-cert-allowed-", "peer-transport-security.", "peer-",
	"socket-options.", "socket-", "discovery-config.discovery-", "discovery-", "discovery-config.", "discovery-")

// sectionKeys are the keys of etcd's configuration file whose value is a mapping.
var sectionKeys = []string{
	"client-transport-security", "peer-transport-security", "socket-options", "discovery-config",
}

// ignoredKeys are the keys of etcd's configuration file that have no flag, and nothing to control here.
var ignoredKeys = []string{
	"client-transport-security.skip-client-san-verification", "experimental-snapshot-catch-up-entries",
	"grpc-additional-server-options", "discovery-config.auth", "discovery-config.secure",
}

// NormalizeArguments gives a second dash to the long flags that have one, which etcd accepts.
func NormalizeArguments(flags *pflag.FlagSet, arguments []string) []string {
	normalized := slices.Clone(arguments)
	for index := 0; index < len(arguments); index++ {
		text, isFlag := strings.CutPrefix(arguments[index], "-")
		text = strings.TrimPrefix(text, "-")
		name, _, hasValue := strings.Cut(text, "=")
		if !isFlag || len(name) < 2 {
			continue
		}
		normalized[index] = "--" + text
		flag := flags.Lookup(name)
		if flag != nil && flag.NoOptDefVal == "" && !hasValue {
			index++
		}
	}
	return normalized
}

// ApplyEnvironment sets each flag that the command line omitted from its ETCD_* variable in environment, which has
// the format of os.Environ. It returns the names of the ETCD_* variables that match no flag.
func ApplyEnvironment(flags *pflag.FlagSet, environment []string) (unknownNames []string, err error) {
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		suffix, hasPrefix := strings.CutPrefix(name, environmentPrefix)
		if !hasPrefix || value == "" {
			continue
		}
		flag := flags.Lookup(strings.ReplaceAll(strings.ToLower(suffix), "_", "-"))
		// Container images set ETCD_VERSION to a release number.
		if flag == nil || flag.Name == "version" || flag.Name == "help" {
			unknownNames, err = append(unknownNames, name), checkUnknownName(name, value)
		} else if !flag.Changed {
			err = flags.Set(flag.Name, value)
		}
		if err != nil {
			return nil, fmt.Errorf("environment variable %s: %w", name, err)
		}
	}
	return unknownNames, nil
}

// ApplyConfigFile replaces c, which flags has set, by the content of --config-file, if that is given. It returns the
// flags that the file has overridden. It fails if one of those restricts access, or if a key matches no flag.
func (c *Config) ApplyConfigFile(flags *pflag.FlagSet) (unusedNames []string, err error) {
	path := flags.Lookup(configFileFlag).Value.String()
	if path == "" {
		return nil, nil
	}
	ownValues, discardedRestrictions := map[string]any{}, map[string]string{}
	flags.Visit(func(flag *pflag.Flag) {
		if slices.Contains(ownFlags, flag.Name) {
			ownValues[flag.Name] = flag.Value.String()
		} else if flag.Name != configFileFlag {
			unusedNames = append(unusedNames, "--"+flag.Name)
			if restrictsAccess(flag) {
				discardedRestrictions[flag.Name] = flag.Value.String()
			}
		}
	})
	content, err := os.ReadFile(path)
	var values map[string]any
	if err == nil {
		// A repeated section would replace the first.
		err = cmp.Or(yaml.UnmarshalStrict(content, &values), checkSingleDocument(content))
	}
	*flags = *pflag.NewFlagSet(flags.Name(), pflag.ContinueOnError)
	c.RegisterFlags(flags)
	err = errors.Join(err, applyValues(flags, "", values), applyValues(flags, "", ownValues))
	for _, name := range slices.Sorted(maps.Keys(discardedRestrictions)) {
		err = errors.Join(err, checkDiscardedFlag(flags, name, discardedRestrictions[name]))
	}
	if err != nil {
		return nil, fmt.Errorf("--config-file %s: %w", path, err)
	}
	return unusedNames, nil
}

// checkSingleDocument fails if content has values after its first YAML document, which yaml.UnmarshalStrict ignores.
func checkSingleDocument(content []byte) error {
	decoder := yamltree.NewDecoder(bytes.NewReader(content))
	for index := 0; ; index++ {
		var document any
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case index > 0 && document != nil:
			return errors.New(`the file has more than one YAML document: remove the "---" between them`)
		}
	}
}

// applyValues sets flags from the YAML mapping whose keys have the path prefix. As in etcd, letter case is ignored.
func applyValues(flags *pflag.FlagSet, prefix string, values map[string]any) (err error) {
	spellings := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if earlierKey, isRepeated := spellings[strings.ToLower(key)]; isRepeated {
			err = errors.Join(err, fmt.Errorf("%s is already set as %s: remove one", prefix+key, prefix+earlierKey))
		}
		spellings[strings.ToLower(key)] = key
		err = errors.Join(err, applyValue(flags, prefix+key, values[key]))
	}
	return err
}

func applyValue(flags *pflag.FlagSet, keyPath string, value any) error {
	lowerPath := strings.ToLower(keyPath)
	flag, isSection := flags.Lookup(flagNamesOfKeys.Replace(lowerPath)), slices.Contains(sectionKeys, lowerPath)
	nested, isMapping := value.(map[string]any)
	switch {
	case slices.Contains(ignoredKeys, lowerPath):
		return nil
	case flag == nil && !isSection:
		return fmt.Errorf(`%s matches no flag: correct or remove it; "revstore serve --help" lists the flags`, keyPath)
	case value == nil || value == "" || isMapping && len(nested) == 0 || isSection && fmt.Sprint(value) == "[]":
		return nil
	case isSection && isMapping:
		return applyValues(flags, keyPath+".", nested)
	case isSection:
		return fmt.Errorf(`%s is not a mapping: write each setting as "key: value", without a leading "-"`, keyPath)
	case isMapping:
		return fmt.Errorf("%s is a mapping: write a single value, or a list such as [a, b]", keyPath)
	default:
		return setFlagOnce(flags, flag, formatValue(value, flag))
	}
}

// formatValue returns a YAML value in the syntax of flag.
func formatValue(value any, flag *pflag.Flag) string {
	switch value := value.(type) {
	case []any:
		var elements []string
		for _, element := range value {
			elements = append(elements, formatValue(element, flag))
		}
		return strings.Join(elements, ",")
	case float64:
		// A number is nanoseconds in etcd's file. A retention without a unit must stay an error.
		if flag.Value.Type() == "duration" && !slices.Contains(ownFlags, flag.Name) {
			return time.Duration(value).String()
		}
		return strconv.FormatFloat(value, 'f', -1, 64)
	default:
		return fmt.Sprint(value)
	}
}
