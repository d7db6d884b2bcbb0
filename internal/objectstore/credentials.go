package objectstore

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var errCredentials = errors.New("cannot load the S3 credentials")

// credentialSource uses the first source that is configured, also if that fails. The chain of minio-go would continue
// with the next one, which is another identity.
type credentialSource struct {
	// Provider is the source of the last credentials.
	credentials.Provider
	// client omits the checks of S3's responses.
	client *http.Client
}

// RetrieveWithCredContext implements credentials.Provider.
func (s *credentialSource) RetrieveWithCredContext(original *credentials.CredContext) (credentials.Value, error) {
	request := *original
	request.Client = s.client
	value, sourceName, err := s.loadValue(&request)
	if err != nil {
		return value, fmt.Errorf("%w from %s: %s", errCredentials, sourceName, err.Error())
	}
	return value, nil
}

func (s *credentialSource) loadValue(request *credentials.CredContext) (_ credentials.Value, sourceName string, _ error) {
	s.Provider = &credentials.EnvAWS{}
	value, err := s.Provider.RetrieveWithCredContext(request)
	if (value.AccessKeyID == "") != (value.SecretAccessKey == "") {
		err = errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}
	if err != nil || value.AccessKeyID != "" {
		return value, "the environment", err
	}
	anonymous := value
	if hasProfile := os.Getenv("AWS_PROFILE") != ""; hasProfile || hasSharedFile() {
		s.Provider = &credentials.FileAWSCredentials{}
		value, err = s.Provider.RetrieveWithCredContext(request)
		// The library has no type for this error.
		lacksDefault := err != nil && err.Error() == `section "default" does not exist`
		if err != nil && !lacksDefault || value.AccessKeyID != "" {
			return value, "Amazon's credentials file", err
		}
	}
	if strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		return anonymous, "", nil
	}
	s.Provider = &credentials.IAM{}
	value, err = s.Provider.RetrieveWithCredContext(request)
	return value, "an instance role, which is used because AWS_ACCESS_KEY_ID is not set", err
}

func hasSharedFile() bool {
	if os.Getenv("AWS_SHARED_CREDENTIALS_FILE") != "" {
		return true
	}
	homeDirectory := filepath.Join(os.Getenv("HOME"), ".aws")
	for _, path := range []string{
		os.Getenv("AWS_CONFIG_FILE"), filepath.Join(homeDirectory, "config"), filepath.Join(homeDirectory, "credentials"),
	} {
		if _, err := os.Stat(path); err == nil {
			return true
		}
	}
	return false
}
