// Package encryption encrypts backups and the files of an archive with age (https://age-encryption.org/v1). A writer
// needs only public keys, so a machine that saves them cannot read earlier ones.
package encryption

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
)

const signature = "age-encryption.org/"

var (
	// ErrNoIdentity reports encrypted content, and no key.
	ErrNoIdentity = errors.New("it is encrypted; pass the file of its key with --identity")
	// ErrWrongIdentity reports content that is encrypted to other keys.
	ErrWrongIdentity = errors.New("it is encrypted to a key that is not in the file of --identity")
)

// Recipients are the public keys to which content is encrypted. The zero value does not encrypt.
type Recipients struct {
	texts []string
	keys  []age.Recipient
}

// ParseRecipients takes keys such as "age1...". No error repeats a text, which can be a private key by mistake.
func ParseRecipients(texts []string) (recipients Recipients, err error) {
	for index, text := range texts {
		text = strings.TrimSpace(text)
		keys, err := age.ParseRecipients(strings.NewReader(text))
		if err != nil {
			return Recipients{}, fmt.Errorf(
				`recipient %d is not a public key "age1..."; "age-keygen -y FILE" prints it`,
				index+1,
			)
		}
		recipients.texts, recipients.keys = append(recipients.texts, text), append(recipients.keys, keys...)
	}
	slices.Sort(recipients.texts)
	_, err = recipients.NewWriter(io.Discard) // age refuses some combinations of keys.
	return recipients, err
}

// ListKeys returns the sorted texts of the keys.
func (r Recipients) ListKeys() []string { return slices.Clone(r.texts) }

// NewWriter returns a writer whose Close completes the content, and leaves output open.
func (r Recipients) NewWriter(output io.Writer) (io.WriteCloser, error) {
	if len(r.keys) == 0 {
		return plainWriter{output}, nil
	}
	return age.Encrypt(output, r.keys...)
}

type plainWriter struct{ io.Writer }

func (plainWriter) Close() error { return nil }

// Identities are private keys.
type Identities []age.Identity

// LoadIdentities reads a file of age-keygen. An empty path yields none.
func LoadIdentities(path string) (Identities, error) {
	if path == "" {
		return nil, nil
	}
	if strings.HasPrefix(strings.TrimSpace(path), "AGE-SECRET-KEY-") {
		return nil, errors.New("it is a private key, expected the name of its file")
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	identities, err := age.ParseIdentities(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a file of age-keygen: %w", path, err)
	}
	return identities, nil
}

// NewReader returns the content of input, which it decrypts if that is encrypted.
func (i Identities) NewReader(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	start, err := buffered.Peek(len(signature))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(start) != signature:
		return buffered, nil
	case len(i) == 0:
		return nil, ErrNoIdentity
	}
	content, err := age.Decrypt(buffered, i...)
	if _, isWrong := errors.AsType[*age.NoIdentityMatchError](err); isWrong {
		return nil, ErrWrongIdentity
	}
	return content, err
}
