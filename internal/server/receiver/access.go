package receiver

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/spanfold/spanfold/internal/security"
)

func requireIngestScope(principal security.Principal, authenticationErr error) error {
	if authenticationErr != nil {
		return authenticationErr
	}
	return principal.RequireScope(security.ScopeIngest)
}

// authorizeCall runs when a call's headers arrive, so a refused message is neither buffered nor decompressed.
func (r *Receiver) authorizeCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	if err := requireIngestScope(r.guard.Tokens.Authenticate(strings.Join(call.Header["authorization"], ","))); err != nil {
		return ctx, newRefusalStatus(r.failures.countError(err)).Err()
	}
	return ctx, nil
}

func newRefusalStatus(err error) *status.Status {
	if errors.Is(err, security.ErrUnauthenticated) {
		return newStatus(codes.Unauthenticated, err.Error())
	}
	return newStatus(codes.PermissionDenied, err.Error())
}
