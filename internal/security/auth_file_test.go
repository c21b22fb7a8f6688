package security

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// createIngestToken adds the token "services" to auth.yaml, and returns its Authorization header.
func createIngestToken(t *testing.T) string {
	t.Helper()
	requireNoError(t, CreateToken("auth.yaml", "token", Principal{Name: "services", Scopes: []Scope{ScopeIngest}}))
	token, err := os.ReadFile("token")
	requireNoError(t, err)
	return "Bearer " + strings.TrimSpace(string(token))
}

func TestRevocationFollowsSymbolicLink(t *testing.T) {
	t.Chdir(t.TempDir())
	authorization := createIngestToken(t)
	requireNoError(t, errors.Join(os.Mkdir("links", 0o700), os.Symlink("../auth.yaml", "links/auth.yaml")))
	requireNoError(t, RevokeToken("links/auth.yaml", "services"))
	tokens, err := LoadTokens("auth.yaml", slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	if _, err := tokens.Authenticate(authorization); !errors.Is(err, ErrUnauthenticated) {
		t.Errorf("the error for the revoked token is %v, expected %v", err, ErrUnauthenticated)
	}
}

func TestUpdateFailsIfItWouldDetachALink(t *testing.T) {
	t.Chdir(t.TempDir())
	createIngestToken(t)
	requireNoError(t, errors.Join(os.Link("auth.yaml", "hard.yaml"), os.Symlink("absent.yaml", "dangling.yaml")))
	expectError(t, RevokeToken("hard.yaml", "services"), "2 hard links")
	expectError(t, CreateToken("dangling.yaml", "other", Principal{Name: "a", Scopes: []Scope{ScopeIngest}}), "absent.yaml")
}

func TestKnownBugInvalidAuthFileKeepsRemovedToken(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		authorization := createIngestToken(t)
		tokens, err := LoadTokens("auth.yaml", slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		requireNoError(t, os.WriteFile("auth.yaml", []byte("version: 1\ntokens: ["), 0o600))
		time.Sleep(reloadInterval)
		var violation error
		if _, err := tokens.Authenticate(authorization); err == nil {
			violation = errors.New("a token that the invalid auth file omits is still accepted")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
