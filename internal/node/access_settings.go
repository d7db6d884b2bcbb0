package node

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/spf13/pflag"
)

// accessFlags maps each flag that can restrict access to the value, if any besides the empty one, with which it does not.
var accessFlags = map[string]string{
	"listen-client-urls": "", "listen-client-http-urls": "", "listen-metrics-urls": "", "listen-peer-urls": "",
	"trusted-ca-file": "", "client-cert-auth": "false", "client-crl-file": "", "client-cert-allowed-cn": "", "client-cert-allowed-hostname": "",
	"peer-trusted-ca-file": "", "peer-client-cert-auth": "false", "peer-crl-file": "", "peer-cert-allowed-cn": "", "peer-cert-allowed-hostname": "",
	"tls-min-version": "TLS1.2", "cipher-suites": "", skipSANFlag: "true", "initial-cluster-token": "",
	"cors": "*", "host-whitelist": "*", "enable-grpc-gateway": "true", "enable-pprof": "true", "allow-plaintext": "true",
}

// accessNamePattern matches the misspelled and the obsolete names of accessFlags, in lower case and without separators.
var accessNamePattern = regexp.MustCompile(`certauth|allowed(cn|host)|crl|cafile|trustedca|whitelist|ciphersuite|tlsmin`)

func restrictsAccess(flag *pflag.Flag) bool {
	unrestrictedValue, isAccessFlag := accessFlags[flag.Name]
	return isAccessFlag && flag.Value.String() != "" && flag.Value.String() != unrestrictedValue
}

// normalizeSettingName returns name in lower case, without separators and the suffix of the TLS sections.
func normalizeSettingName(name string) string {
	compactName := strings.NewReplacer("-", "", "_", "", ".", "").Replace(strings.ToLower(name))
	return strings.ReplaceAll(compactName, "transportsecurity", "")
}

// resemblesFlag reports whether compactName, a result of normalizeSettingName, ends with flagName, or is within two
// edits of one of its spellings as a variable or a key. Shorter names get fewer edits, lest ETCD_PORT resemble --cors.
func resemblesFlag(compactName, flagName string) bool {
	compactFlagName := normalizeSettingName(flagName)
	spellings := []string{compactFlagName, "client" + compactFlagName, strings.Replace(compactFlagName, "certallowed", "allowed", 1)}
	return strings.HasSuffix(compactName, compactFlagName) || slices.ContainsFunc(spellings, func(spelling string) bool {
		return levenshtein.ComputeDistance(strings.TrimPrefix(compactName, "etcd"), spelling) <= min(2, len(compactFlagName)/5)
	})
}

// checkUnknownName fails if name, a variable or a key that matches no flag, appears to restrict access with value.
func checkUnknownName(name, value string) error {
	compactName := normalizeSettingName(name)
	isRestriction := accessNamePattern.MatchString(compactName) && value != "false"
	for flagName, unrestrictedValue := range accessFlags {
		isRestriction = isRestriction || resemblesFlag(compactName, flagName) && value != unrestrictedValue
	}
	if isRestriction && value != "[]" {
		return fmt.Errorf(`%s matches no flag, so it cannot restrict access: correct or remove it; "revstore serve --help" lists the flags`, name)
	}
	return nil
}

// setFlagOnce sets flag to value. It fails if that replaces a different value that restricts access.
func setFlagOnce(flags *pflag.FlagSet, flag *pflag.Flag, value string) error {
	previousValue, isRestricted := flag.Value.String(), flag.Changed && restrictsAccess(flag)
	err := flags.Set(flag.Name, value)
	if err == nil && isRestricted && flag.Value.String() != previousValue {
		return fmt.Errorf("%s is set to both %q and %q: remove one", flag.Name, previousValue, flag.Value)
	}
	return err
}

// checkDiscardedFlag fails if the flag name, which restricted access with discardedValue, has another value in flags.
func checkDiscardedFlag(flags *pflag.FlagSet, name, discardedValue string) error {
	if flags.Lookup(name).Value.String() == discardedValue {
		return nil
	}
	return fmt.Errorf("the file replaces --%s=%s, which restricts access: move that flag or variable into the file", name, discardedValue)
}
