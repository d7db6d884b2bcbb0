package node

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/crypto/bcrypt"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// etcdTokenMaxAge is well below the default lifetime of etcd's tokens.
const etcdTokenMaxAge = time.Minute

// LoginSettings names the user as which a server calls another.
type LoginSettings struct {
	User, PasswordFile string
	flagPrefix         string
}

func (s *LoginSettings) registerFlags(flags *pflag.FlagSet, prefix, receiver string) {
	s.flagPrefix = prefix
	flags.StringVar(&s.User, prefix+"user", "", "user for "+receiver+" (default: the common name of the certificate)")
	flags.StringVar(&s.PasswordFile, prefix+"password-file", "", "file with the password of --"+prefix+"user")
}

func (s *LoginSettings) readLogin() (upstream.Login, error) {
	if (s.User == "") != (s.PasswordFile == "") {
		return upstream.Login{}, fmt.Errorf("--%suser and --%[1]spassword-file must be given together", s.flagPrefix)
	}
	return upstream.ReadLogin(s.User, s.PasswordFile)
}

// registerTokenFlags follows etcd, which takes the default in place of a cost that bcrypt does not support.
func registerTokenFlags(flags *pflag.FlagSet, tuning *api.Tuning) {
	flags.Func("bcrypt-cost", "cost of hashing a new password, from 4 to 31 (default 10)", func(value string) error {
		cost, err := strconv.Atoi(strings.TrimSpace(value))
		if cost >= bcrypt.MinCost && cost <= bcrypt.MaxCost {
			tuning.BcryptCost = cost
		}
		return err
	})
	flags.Func(
		"auth-token-ttl",
		"seconds for which an unused token stays valid (default 300)",
		func(value string) error {
			seconds, err := strconv.ParseUint(strings.TrimSpace(value), 10, 64)
			tuning.TokenTTL = time.Duration(min(seconds, math.MaxInt32)) * time.Second
			return err
		},
	)
}
