package traceblock

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The attribute index maps terms, which are hashes of a key and a value, to the row groups or resources that have
// them. Everything in this file is part of the stored format.

// Namespace says where the attributes of a Key are.
type Namespace byte

// The namespaces.
const (
	NamespaceSpan      Namespace = 's'
	NamespaceResource  Namespace = 'r'
	NamespaceEvent     Namespace = 'e'
	NamespaceLink      Namespace = 'l'
	NamespaceScope     Namespace = 'c' // Only in Names.
	namespaceIntrinsic Namespace = 'i'
)

// Key is an indexed field of a span.
type Key struct {
	Namespace Namespace
	Name      string
}

// The keys that are not attributes. The values of KeyStatus and KeyKind are their OTLP codes.
var (
	KeyName          = Key{namespaceIntrinsic, "name"}
	KeyStatus        = Key{namespaceIntrinsic, "status"}
	KeyStatusMessage = Key{namespaceIntrinsic, "statusMessage"}
	KeyKind          = Key{namespaceIntrinsic, "kind"}
	KeyEventName     = Key{namespaceIntrinsic, "event:name"}

	// The value of these is that of KeyServiceName. Only spans with the error status have keyErrorService.
	keyService      = Key{namespaceIntrinsic, "service"}
	keyErrorService = Key{namespaceIntrinsic, "errorService"}
	// The value of keyResourceIndex is an index in resourceDictionary.
	keyResourceIndex = Key{namespaceIntrinsic, "resource"}
)

// KeyServiceName is the resource attribute that is also indexed by row group.
var KeyServiceName = Key{NamespaceResource, "service.name"}

// ValueHash is equal for values that a filter finds equal, such as 1, 1.0 and "1.00".
type ValueHash uint64

// HashText returns the hash of a string.
func HashText(text []byte) ValueHash {
	if len(text) > 0 && text[0] <= '9' {
		if number, isDecimal := traceql.ParseDecimal(text); isDecimal {
			return HashNumber(number)
		}
	}
	return ValueHash(xxh3.Hash(text))
}

// HashNumber returns the hash of a number, or of a code. That of a boolean is the hash of 0 or 1.
func HashNumber(number traceql.Number) ValueHash {
	if number = number.Normalize(); number.IsFloat {
		return ValueHash(math.Float64bits(number.Float))
	}
	return ValueHash(number.Int)
}

// hashScalar takes the results of otlp.DecodeValueParts. It reports false for a value that equals no literal.
func hashScalar(valueType otlp.ValueType, bits uint64, data []byte) (hash ValueHash, isScalar bool) {
	switch valueType {
	case otlp.ValueString:
		return HashText(data), true
	case otlp.ValueInt, otlp.ValueBool:
		return ValueHash(bits), true
	case otlp.ValueFloat:
		return HashNumber(traceql.Number{IsFloat: true, Float: math.Float64frombits(bits)}), true
	default:
		return 0, false
	}
}

// keyHash is the hash of a Key.
type keyHash uint64

func hashKey(namespace Namespace, name []byte) keyHash {
	return keyHash(xxh3.HashSeed(name, uint64(namespace)))
}

func (key Key) computeHash() keyHash { return hashKey(key.Namespace, []byte(key.Name)) }

// computeValueTerm uses the finalizer of SplitMix64.
func (key keyHash) computeValueTerm(value ValueHash) uint32 {
	mixed := uint64(key) ^ uint64(value)
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	return uint32((mixed ^ mixed>>27) * 0x94d049bb133111eb >> 32)
}

// getPresenceTerm returns the term of every target that has the key.
func (key keyHash) getPresenceTerm() uint32 { return uint32(key) &^ 1 }

// getOmissionBit returns the key's bit in an omission mask, which says which keys may have an omission term.
func (key keyHash) getOmissionBit() uint64 { return 1 << (key >> 58) }

// getOmissionTerm returns the term of the targets whose values of the key may lack their terms. It follows the
// presence term, so one page usually has both.
func (key keyHash) getOmissionTerm() uint32 { return uint32(key) | 1 }
