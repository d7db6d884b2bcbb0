package revctl

import (
	"context"
	"fmt"
	"os"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/term"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/upstream"
)

// completeLogin reads NAME:PASSWORD as etcdctl does, and asks for a missing password. flagName is that of the user.
func (a *app) completeLogin(login *upstream.Login, flagName string) error {
	switch {
	case login.User == "" && login.Password != "":
		return fmt.Errorf("a password is given without --%s", flagName)
	case login.User == "" || login.Password != "":
		return nil
	}
	var hasPassword bool
	if login.User, login.Password, hasPassword = strings.Cut(login.User, ":"); hasPassword {
		return nil
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return fmt.Errorf("--%s %s has no password, expected NAME:PASSWORD", flagName, login.User)
	}
	a.printNote("Password of %s:", login.User)
	password, err := term.ReadPassword(int(os.Stdin.Fd()))
	login.Password = string(password)
	return err
}

// recordDenial sets lastDenial. clientv3 recognizes an error by its text, which must not change.
func (o *connectionOptions) recordDenial(
	ctx context.Context,
	method string,
	request, response any,
	connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if status.Code(err) == codes.PermissionDenied {
		o.lastDenial.Store(new(describeReadKeys(request)))
	}
	return err
}

// describeReadKeys returns "" unless request reads one key or range.
func describeReadKeys(request any) string {
	if txn, isTxn := request.(*pb.TxnRequest); isTxn && len(txn.GetSuccess()) == 1 {
		request = txn.GetSuccess()[0].GetRequestRange()
	}
	keys, hasKeys := request.(interface {
		GetKey() []byte
		GetRangeEnd() []byte
	})
	switch {
	case !hasKeys || len(keys.GetKey()) == 0:
		return ""
	case len(keys.GetRangeEnd()) == 0:
		return fmt.Sprintf(" for the key %q", keys.GetKey())
	}
	return fmt.Sprintf(" for the keys from %q to %q", keys.GetKey(), keys.GetRangeEnd())
}

// describeLoginError returns the remedy for a denial, or "".
func describeLoginError(err error) string {
	for text, remedy := range map[string]string{
		"etcdserver: user name is empty": "Authentication is enabled: pass --user, " +
			"or --cert and --key whose common name is a user.",
		"etcdserver: user name not found": "The common name of --cert is no user: pass --user, or another certificate.",
		": authentication failed, ":       "Check the name and the password in --user.",
		"etcdserver: permission denied": "Reading history needs read permission, " +
			"a restore needs read and write permission, and administration needs the role root.",
	} {
		if err != nil && strings.Contains(err.Error(), text) {
			return "\n" + remedy
		}
	}
	return ""
}
