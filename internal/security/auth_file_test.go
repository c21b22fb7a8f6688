package security

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"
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

func checkIngest(tokens *Tokens, authorization string) error {
	principal, err := tokens.Authenticate(authorization)
	return cmp.Or(err, principal.RequireScope(ScopeIngest))
}

func TestInvalidAuthFileKeepsOnlyWhatItLists(t *testing.T) {
	t.Chdir(t.TempDir())
	authorization := createIngestToken(t)
	valid, err := os.ReadFile("auth.yaml")
	requireNoError(t, err)
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(strings.TrimPrefix(authorization, "Bearer "))))
	const header, other = "version: 1\ntokens:\n", "- name: other\n  scopes: [ingest\n  sha256: 00\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(string(valid) + other)
	requireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		tokens, err := LoadTokens("auth.yaml", slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		for content, expected := range map[string]error{
			"":                            ErrAuthFileInvalid,
			"version: 1\ntokens: [":       ErrAuthFileInvalid,
			header + other:                ErrAuthFileInvalid,
			string(valid[:len(valid)-10]): ErrAuthFileInvalid,
			header + other + "#- {name: services, scopes: [ingest], sha256: HASH}":                   ErrAuthFileInvalid,
			header + other + "- name: services\n  scopes: [read] # ingest\n  sha256: HASH\n" + other: ErrAuthFileInvalid,
			string(valid) + other: nil,
			header + "- {name: a, scopes: &all [ingest]}\n- {name: services, scopes: *all, sha256: HASH}\n" + other: nil,
			header + "- &a {name: a, scopes: [ingest]}\n- <<: *a\n  sha256: HASH\n" + other:                         nil,
			header + "- {name: a, scopes: &all [read]}\n- {name: services, scopes: *all, sha256: HASH}\n":           ErrAuthFileInvalid,
			utf16Text:              nil,
			"typo" + string(valid): nil,
			header + "- sha256:HASH\n  name: services\n  scopes:\n  - rules:a\n  - ingest\n": nil,
			`{"tokens": [{"name": "services", "scopes": ["ingest"], "sha256": "HASH"}`:       nil,
		} {
			for _, step := range []struct {
				content  string
				expected error
			}{{strings.ReplaceAll(content, "HASH", hash), expected}, {string(valid), nil}} {
				requireNoError(t, os.WriteFile("auth.yaml", []byte(step.content), 0o600))
				time.Sleep(reloadInterval)
				if actual := checkIngest(tokens, authorization); !errors.Is(actual, step.expected) {
					t.Errorf("content=%q: the error is %v, expected %v", step.content, actual, step.expected)
				}
			}
		}
		requireNoError(t, os.Remove("auth.yaml"))
		time.Sleep(reloadInterval)
		if actual := PrepareRefusal(http.Header{}, checkIngest(tokens, authorization)); actual != http.StatusServiceUnavailable {
			t.Errorf("the status without a file is %d, expected 503", actual)
		}
	})
}

func TestCopyInProgressChangesNoPermission(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		authorization := createIngestToken(t)
		tokens, err := LoadTokens("auth.yaml", slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		// The second copy does not undo the restriction that the first one has caused.
		for _, expected := range []error{nil, ErrAuthFileInvalid} {
			time.Sleep(reloadInterval)
			requireNoError(t, errors.Join(os.Truncate("auth.yaml", 0), os.Chtimes("auth.yaml", time.Now(), time.Now())))
			if actual := checkIngest(tokens, authorization); !errors.Is(actual, expected) {
				t.Errorf("the error during the copy is %v, expected %v", actual, expected)
			}
			time.Sleep(reloadInterval)
			expectError(t, checkIngest(tokens, authorization), ErrAuthFileInvalid.Error())
		}
	})
}

func TestMissingAuthFileAppliesInBusyDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		authorization := createIngestToken(t)
		tokens, err := LoadTokens("auth.yaml", slog.New(slog.DiscardHandler))
		requireNoError(t, errors.Join(err, os.Remove("auth.yaml")))
		for _, expected := range []error{nil, ErrAuthFileInvalid} {
			time.Sleep(reloadInterval)
			requireNoError(t, os.Chtimes(".", time.Now(), time.Now()))
			if actual := checkIngest(tokens, authorization); !errors.Is(actual, expected) {
				t.Errorf("the error is %v, expected %v", actual, expected)
			}
		}
	})
}

func TestAuthFileHasOneDocument(t *testing.T) {
	const document = "---\nversion: 1\ntokens: []\n"
	for suffix, isValid := range map[string]bool{"": true, "---\n# A comment.\n": true, document: false, "---\n" + document: false, "---\n[": false} {
		if _, err := decodeAuthFile([]byte(document + suffix)); (err == nil) != isValid {
			t.Errorf("suffix=%q: the error is %v, expected success to be %t", suffix, err, isValid)
		}
	}
}
