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
	"allow-plaintext", "client-cert-allowed-cn", "etcd-cafile", "etcd-certfile", "etcd-keyfile", "hide-compacted-revisions", "history-retention", "memory-budget",
	"hold-cluster-version",
}

// flagNamesOfKeys turns the path of a key in etcd's configuration file into the name of its flag.
var flagNamesOfKeys = strings.NewReplacer(
	"client-transport-security.crl-file", "client-crl-file",
	"client-transport-security.allowed-", "client-cert-allowed-", "client-transport-security.", "",
	"peer-transport-security.allowed-", "peer-cert-allowed-", "peer-transport-security.", "peer-",
	"socket-options.", "socket-", "discovery-config.discovery-", "discovery-", "discovery-config.", "discovery-")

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
// flags that the file has overridden, and the keys that match no flag. It fails if one of those restricts access.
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
	err = errors.Join(err, applyValues(flags, "", values, &unusedNames), applyValues(flags, "", ownValues, &unusedNames))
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

// applyValues sets flags from the YAML mapping whose keys have the path prefix.
func applyValues(flags *pflag.FlagSet, prefix string, values map[string]any, unknownKeys *[]string) (err error) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		flag := flags.Lookup(flagNamesOfKeys.Replace(prefix + key))
		nested, isMapping := values[key].(map[string]any)
		switch {
		case values[key] == nil || values[key] == "" || isMapping && len(nested) == 0:
		case isMapping && flag != nil:
			err = errors.Join(err, fmt.Errorf("%s is a mapping: write a single value, or a list such as [a, b]", prefix+key))
		case isMapping:
			err = errors.Join(err, checkUnknownName(prefix+key, fmt.Sprint(nested)), applyValues(flags, prefix+key+".", nested, unknownKeys))
		case flag == nil && isSection(key, values[key]):
			err = errors.Join(err, fmt.Errorf(`%s is not a mapping: write each of its settings as "key: value", without a leading "-"`, prefix+key))
		case flag == nil:
			*unknownKeys = append(*unknownKeys, prefix+key)
			err = errors.Join(err, checkUnknownName(prefix+key, fmt.Sprint(values[key])))
		default:
			err = errors.Join(err, setFlagOnce(flags, flag, formatValue(values[key], flag)))
		}
	}
	return err
}

// isSection reports whether key names a TLS section, or value is a list that has a mapping with an access restriction.
func isSection(key string, value any) bool {
	elements, _ := value.([]any)
	return strings.HasSuffix(key, "-transport-security") && fmt.Sprint(value) != "[]" || slices.ContainsFunc(elements, func(element any) bool {
		settings, _ := element.(map[string]any)
		for name, setting := range settings {
			if checkUnknownName(name, fmt.Sprint(setting)) != nil {
				return true
			}
		}
		return false
	})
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
