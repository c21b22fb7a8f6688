package security

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var (
	yamlComment = regexp.MustCompile(`(?m)(^|\s)#.*$`)
	// entryStart matches the beginning of a mapping in a sequence, in flow or block style.
	entryStart = regexp.MustCompile(`\{|(^|\s)-\s+["']?(\w+|<<)["']?\s*:\s`)
	// yamlSeparator matches what can surround a hash or a scope.
	yamlSeparator = regexp.MustCompile(`[\s,"'\[\]{}]+`)
)

func isYAMLAlias(word string) bool { return strings.HasPrefix(word, "*") }

// restrictPrincipals returns principals with only the scopes that an invalid auth file still lists in the entry of
// their hash. So a removal applies despite a typo, and the typo affects at most its own entry. It grants nothing new.
func restrictPrincipals(principals principalsByHash, invalidContent []byte) principalsByHash {
	text, _, _ := transform.String(unicode.BOMOverride(transform.Nop), string(invalidContent)) // Any decoded prefix serves.
	text = yamlComment.ReplaceAllString(text, "")
	wordsByHash, allWords := map[string][]string{}, yamlSeparator.Split(text, -1)
	for _, entry := range entryStart.Split(text, -1) {
		words := yamlSeparator.Split(entry, -1)
		scopeWords := words
		if slices.ContainsFunc(words, isYAMLAlias) { // Its anchor may be in any entry.
			scopeWords = allWords
		}
		for _, word := range words {
			// The space after a key may be missing.
			wordsByHash[strings.ToLower(word[strings.LastIndex(word, ":")+1:])] = scopeWords
		}
	}
	restricted := make(principalsByHash, len(principals))
	for hash, principal := range principals {
		words := wordsByHash[hex.EncodeToString(hash[:])]
		principal.Scopes = slices.DeleteFunc(slices.Clone(principal.Scopes), func(scope Scope) bool {
			return !slices.Contains(words, string(scope))
		})
		principal.isRestricted = true
		restricted[hash] = principal
	}
	return restricted
}
