package node_test

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node"
	"github.com/spanfold/spanfold/internal/state"
)

func TestMembershipFollowsMetaRole(t *testing.T) {
	t.Parallel()
	first, client := startNode(t, "--id=first")
	startNode(t, "--id=second", "--join="+first.MetaListen)
	third := parseConfig(t, "--id=third", "--join="+first.MetaListen)
	rosterPath := filepath.Join(first.DataDirectory, member.DirectoryName, member.RosterFileName)
	removalPattern := regexp.MustCompile(regexp.QuoteMeta(third.MetaListen) + `":\{[^}]*"is_removed":true`)
	checkMembership := func() error {
		hasRole := slices.Contains(third.Roles, state.RoleMeta)
		roster, err := member.ReadRoster(rosterPath)
		requireNoError(t, err)
		if removalPattern.Match(roster) == hasRole {
			return fmt.Errorf("the roster is %s for the roles %q", roster, third.Roles)
		}
		status, err := client.GetStatus(t.Context())
		if err != nil {
			return err
		}
		for _, other := range status.Nodes {
			if other.ID == third.ID && (other.MetaAddress != "") == hasRole {
				return nil
			}
		}
		return fmt.Errorf("the node has not registered with the roles %q", third.Roles)
	}
	for _, role := range []string{state.RoleMeta, state.RoleWorker, state.RoleMeta} {
		third.Roles = []string{role}
		ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
		stopped := make(chan error, 1)
		go func() { stopped <- node.Run(ctx, third, newLogger(t)) }()
		err := checkMembership()
		for ; err != nil && ctx.Err() == nil; err = checkMembership() {
			time.Sleep(100 * time.Millisecond)
		}
		cancel()
		requireNoError(t, <-stopped)
		requireNoError(t, err)
	}
}
