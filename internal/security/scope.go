package security

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Scope is a permission of a token.
type Scope string

// The scopes that need no team.
const (
	ScopeIngest Scope = "ingest"
	ScopeRead   Scope = "read"
	// ScopeAdmin includes every other scope.
	ScopeAdmin Scope = "admin"
)

const rulesScopePrefix, readScopePrefix = "rules:", "read:"

// The reasons to refuse a request.
var (
	ErrUnauthenticated  = errors.New("authentication failed")
	ErrPermissionDenied = errors.New("permission denied")
	// ErrAuthFileInvalid is retryable, because a repair of the file may grant the scope.
	ErrAuthFileInvalid = errors.New("this node's --auth-file is invalid or unreadable")
)

// FormatTeamScope returns the scope that allows changes to the rules of team.
func FormatTeamScope(team string) Scope { return Scope(rulesScopePrefix + team) }

// findTeam returns the team of a scope with prefix, or "".
func (scope Scope) findTeam(prefix string) string {
	if team, hasPrefix := strings.CutPrefix(string(scope), prefix); hasPrefix {
		return team
	}
	return ""
}

func (scope Scope) isValid() bool {
	return scope == ScopeIngest || scope == ScopeRead || scope == ScopeAdmin ||
		scope.findTeam(rulesScopePrefix) != "" || scope.findTeam(readScopePrefix) != ""
}

// Principal is the holder of a token. The zero value has no permission.
type Principal struct {
	Name   string  `yaml:"name"`
	Scopes []Scope `yaml:"scopes,flow"`
	// isRestricted means that the auth file is invalid, so Scopes may be incomplete.
	isRestricted bool
}

// RequireScope returns ErrPermissionDenied or ErrAuthFileInvalid unless the principal has required or ScopeAdmin.
func (principal Principal) RequireScope(required Scope) error {
	if slices.Contains(principal.Scopes, required) || slices.Contains(principal.Scopes, ScopeAdmin) {
		return nil
	}
	if principal.isRestricted {
		return fmt.Errorf("%w, and does not confirm the scope %q of token %q", ErrAuthFileInvalid, required, principal.Name)
	}
	return fmt.Errorf("%w: token %q has the scopes %q, and the request needs %q", ErrPermissionDenied, principal.Name, principal.Scopes, required)
}

// ListRuleTeams returns the TEAM of each scope rules:TEAM.
func (principal Principal) ListRuleTeams() []string { return principal.listTeams(rulesScopePrefix) }

// ListReadTeams returns the TEAM of each scope read:TEAM.
func (principal Principal) ListReadTeams() []string { return principal.listTeams(readScopePrefix) }

func (principal Principal) listTeams(prefix string) (names []string) {
	for _, scope := range principal.Scopes {
		if team := scope.findTeam(prefix); team != "" {
			names = append(names, team)
		}
	}
	return names
}

type principalKey struct{}

// WithPrincipal returns the context of a request that principal has sent.
func WithPrincipal(ctx context.Context, principal Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns the value that WithPrincipal set, or the zero Principal.
func GetPrincipal(ctx context.Context) Principal {
	principal, _ := ctx.Value(principalKey{}).(Principal)
	return principal
}
