package security

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	authFileVersion = 1
	// tokenPrefix lets secret scanners recognize a token.
	tokenPrefix = "spanfold_"
)

var validTokenName = regexp.MustCompile(`^[A-Za-z0-9._@-]{1,64}$`)

// authFile is specified in docs/formats/auth-file.md.
type authFile struct {
	Version int          `yaml:"version"`
	Tokens  []tokenEntry `yaml:"tokens"`
}

type tokenEntry struct {
	Principal `yaml:",inline"`
	SHA256    string `yaml:"sha256"`
}

// principalsByHash is keyed by the hash of a token, so the time of a lookup reveals nothing about tokens.
type principalsByHash map[[sha256.Size]byte]Principal

func decodeAuthFile(content []byte) (file authFile, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil {
		return file, fmt.Errorf("expected a YAML document with version and tokens: %w", err)
	}
	if file.Version != authFileVersion {
		return file, fmt.Errorf("version is %d, expected %d", file.Version, authFileVersion)
	}
	for {
		var document any
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return file, nil
		} else if err != nil || document != nil {
			return file, errors.New("the file has several YAML documents, expected one")
		}
	}
}

// buildIndex also validates the entries. It never quotes sha256, where a user may have put the token.
func (file authFile) buildIndex() (principalsByHash, error) {
	principals, isNameUsed := principalsByHash{}, map[string]bool{}
	for _, entry := range file.Tokens {
		hash, err := hex.DecodeString(entry.SHA256)
		switch {
		case !validTokenName.MatchString(entry.Name):
			return nil, fmt.Errorf("a token's name is %q, expected a match of %s", entry.Name, validTokenName)
		case isNameUsed[entry.Name]:
			return nil, fmt.Errorf("a token named %q already exists", entry.Name)
		case len(entry.Scopes) == 0 || slices.ContainsFunc(entry.Scopes, func(scope Scope) bool { return !scope.isValid() }):
			return nil, fmt.Errorf("token %q has the scopes %q, expected one or more of ingest, read, read:TEAM, rules:TEAM and admin", entry.Name, entry.Scopes)
		case err != nil || len(hash) != sha256.Size:
			return nil, fmt.Errorf("token %q: expected %d hexadecimal digits in sha256", entry.Name, 2*sha256.Size)
		case principals[[sha256.Size]byte(hash)].Name != "":
			return nil, fmt.Errorf("token %q has the sha256 of an earlier token", entry.Name)
		}
		principals[[sha256.Size]byte(hash)], isNameUsed[entry.Name] = entry.Principal, true
	}
	return principals, nil
}

// updateAuthFile treats a missing file as one without tokens. It locks the file's directory, so that a
// concurrent update cannot restore a revoked token.
func updateAuthFile(path string, update func(*authFile) error) error {
	path, err := resolveReplacedFile(path)
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock the directory of %s: %w", path, err)
	}
	file := authFile{Version: authFileVersion}
	content, err := os.ReadFile(path)
	if err == nil {
		file, err = decodeAuthFile(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--auth-file=%s: %w", path, err)
	}
	if err := update(&file); err != nil {
		return err
	}
	if _, err := file.buildIndex(); err != nil {
		return err
	}
	if content, err = yaml.Marshal(file); err != nil {
		return err
	}
	return replaceKeepingOwner(path, content)
}

// resolveReplacedFile follows the symbolic links of path, which need not exist. A rename replaces only one name of a
// file, so a node that reads another would keep the old contents. For that reason it fails for a file with hard links.
func resolveReplacedFile(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	resolved, err := filepath.EvalSymlinks(path)
	var status syscall.Stat_t
	if err == nil {
		err = syscall.Stat(resolved, &status)
	}
	if err != nil {
		return "", fmt.Errorf("resolve %s: %w", path, err)
	}
	if status.Mode&syscall.S_IFMT == syscall.S_IFREG && status.Nlink > 1 {
		return "", fmt.Errorf("%s has %d hard links, of which only one would change; use symbolic links", path, status.Nlink)
	}
	return resolved, nil
}

// replaceKeepingOwner keeps the owner and mode of an existing file. Otherwise a node could not read it
// after root has changed it, and would keep accepting a revoked token.
func replaceKeepingOwner(path string, content []byte) error {
	var previous syscall.Stat_t
	isNew := syscall.Stat(path, &previous) != nil
	if err := platform.ReplaceFile(path, content); err != nil || isNew {
		return err
	}
	return errors.Join(os.Chown(path, int(previous.Uid), int(previous.Gid)), os.Chmod(path, fs.FileMode(previous.Mode).Perm()))
}

// CreateToken writes a random token to the new file tokenPath, and adds its hash to the file authPath.
func CreateToken(authPath, tokenPath string, principal Principal) error {
	token := tokenPrefix + rand.Text()
	output, err := os.OpenFile(tokenPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, token)
	if err = errors.Join(err, output.Close()); err == nil {
		err = updateAuthFile(authPath, func(file *authFile) error {
			file.Tokens = append(file.Tokens, tokenEntry{Principal: principal, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(token)))})
			return nil
		})
	}
	if err != nil {
		return errors.Join(err, os.Remove(tokenPath))
	}
	return nil
}

// RevokeToken removes the token with the given name from the file authPath.
func RevokeToken(authPath, name string) error {
	return updateAuthFile(authPath, func(file *authFile) error {
		index := slices.IndexFunc(file.Tokens, func(entry tokenEntry) bool { return entry.Name == name })
		if index < 0 {
			return fmt.Errorf("--auth-file=%s has no token named %q", authPath, name)
		}
		file.Tokens = slices.Delete(file.Tokens, index, index+1)
		return nil
	})
}
