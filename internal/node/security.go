package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/server/httpapi"
)

const (
	expiryWarningPeriod   = 30 * 24 * time.Hour
	expiryWarningInterval = 6 * time.Hour
)

func (process *process) loadCredentials(ctx context.Context) error {
	config := process.config
	host, _, _ := net.SplitHostPort(config.formatAdvertisedAddress(config.Listen))
	var identityErr, tokensErr error
	process.identity, identityErr = security.LoadIdentity(config.Security.TLSDirectory, host, process.logger)
	process.tokens, tokensErr = security.LoadTokens(config.Security.AuthFile, process.logger)
	if config.Security.Insecure && (process.identity == nil || process.tokens == nil) {
		process.logger.Warn("--insecure is set, so anyone on the node's network can read and change its data")
	}
	if process.identity != nil {
		go process.warnBeforeExpiry(ctx)
	}
	return errors.Join(identityErr, tokensErr)
}

func (process *process) warnBeforeExpiry(ctx context.Context) {
	for ctx.Err() == nil {
		if expiry := process.identity.GetExpiryTime(); time.Until(expiry) < expiryWarningPeriod {
			process.logger.Warn("renew the certificate in --tls-dir: once it expires, nodes and clients cannot connect", "expires_at", expiry)
		}
		select {
		case <-ctx.Done():
		case <-time.After(expiryWarningInterval):
		}
	}
}

func (process *process) newGuard(listenAddress string) security.Guard {
	return security.NewGuard(process.tokens, listenAddress, append([]string{process.config.AdvertiseHost}, process.config.Security.AllowedHosts...)...)
}

// newNodeRemover removes the etcd member on the client's behalf, because only nodes may call a member's control port.
func (process *process) newNodeRemover(service *query.Service) httpapi.NodeRemover {
	return func(ctx context.Context, id string, request api.RemoveRequest) error {
		status, err := service.GetStatus(ctx)
		if err != nil {
			return err
		}
		var members []string
		for _, other := range status.Nodes {
			if other.MetaAddress != "" && other.ID != id {
				members = append(members, other.MetaAddress)
			}
		}
		// A node that last ran without the meta role may still be a member, so every removal is passed on.
		err = service.RemoveNode(ctx, id, request)
		if errors.Is(err, query.ErrReplacementKept) {
			return nil
		}
		// A member has no record if it stopped before it registered, or if an earlier removal was interrupted.
		rejection, isAPIError := errors.AsType[*api.Error](err)
		if isAPIError && rejection.StatusCode == http.StatusNotFound &&
			member.HasBeenMember(ctx, process.identity, process.cluster.ID(), members, id) {
			err = nil
		}
		if err != nil || len(members) == 0 {
			return err
		}
		// The node's record is gone, so the member's removal continues after a canceled request.
		return member.Remove(context.WithoutCancel(ctx), process.identity, process.cluster.ID(), members, id)
	}
}
