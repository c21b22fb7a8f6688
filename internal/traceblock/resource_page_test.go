package traceblock

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/codec"
)

func encodeResource(t *testing.T, keysAndValues ...string) []byte {
	resource := &resourcepb.Resource{}
	for pair := range slices.Chunk(keysAndValues, 2) {
		resource.Attributes = append(resource.Attributes, newAttribute(pair[0], newStringValue(pair[1])))
	}
	encoded, err := proto.Marshal(resource)
	checkNoError(t, err)
	return encoded
}

func TestResourcePagesRestoreAnyValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := [][]byte{{}, {0}, {0, 0x0a}, {0xff}}
	for range 2000 {
		var keysAndValues []string
		for key := range []int{0, 3, 4, 63, 64, 70}[random.IntN(6)] {
			length := []int{0, 1, 2, 130, 40_000}[random.IntN(400)%(4+random.IntN(100)/99)]
			keysAndValues = append(keysAndValues, fmt.Sprint("key", key), strings.Repeat("a", length))
		}
		value := append(codec.AppendBytes(nil, make([]byte, random.IntN(2))), encodeResource(t, keysAndValues...)...)
		if random.IntN(4) == 0 {
			value = value[:random.IntN(len(value))]
		}
		values = append(values, value)
	}
	writer, reader := dictionaryWriter{kind: resourceDictionary}, dictionaryReader{}
	for _, value := range values {
		writer.appendValue(value)
	}
	writer.finishPage()
	reader.pages[resourceDictionary] = writer.pages
	for index, expected := range values {
		if actual := reader.readValue(resourceDictionary, uint32(index)); reader.err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("value %d is %.80q with the error %v, expected %.80q", index, actual, reader.err, expected)
		}
	}
}

func TestResourcesOfOneServiceTakeLittleMoreThanTheirDifferences(t *testing.T) {
	const hostCount, serviceCount, maxBytesPerHost = 4000, 40, 24 // A host ID has 16 digits, and a resource 450 bytes.
	random := rand.New(rand.NewPCG(1, 2))
	spans := generateSpans(1, hostCount, 100, 1, nil)
	for index := range spans {
		service := rand.New(rand.NewPCG(uint64(index%serviceCount), 0))
		keysAndValues := []string{"host.id", fmt.Sprintf("%016x", random.Uint64()), "service.name", fmt.Sprint(service.Uint64())}
		for key := range 12 {
			keysAndValues = append(keysAndValues, fmt.Sprint("key", key), fmt.Sprint(service.Uint64()))
		}
		spans[index].envelope[0] = string(encodeResource(t, keysAndValues...))
	}
	merged, err := Merge(openBlocks(t, buildBlocks(t, spans, 3)...), nil)
	checkNoError(t, err)
	storedBytes := 0
	checkNoError(t, visitRows(scanDictionary(openBlocks(t, merged)[0], resourceDictionary), func(_, value []byte) error {
		storedBytes += len(value)
		return nil
	}))
	if storedBytes > maxBytesPerHost*hostCount {
		t.Errorf("%d resources take %d bytes, expected at most %d each", hostCount, storedBytes, maxBytesPerHost)
	}
}

// The index compares each attribute with the one at the same position of the previous resource.
func TestResourceTermsHaveExactlyTheirTargets(t *testing.T) {
	const resourceCount = 3000
	random := rand.New(rand.NewPCG(1, 2))
	var index indexWriter
	index.reset()
	expected := map[uint32][]uint32{}
	var keysAndValues []string
	for target := range uint32(resourceCount) {
		if random.IntN(3) == 0 {
			keysAndValues = keysAndValues[:2*random.IntN(len(keysAndValues)/2+1)]
			for range random.IntN(4) { // A key may repeat.
				keysAndValues = append(keysAndValues, fmt.Sprint("key", random.IntN(40)), fmt.Sprint("value", random.IntN(2)))
			}
		}
		index.addHeader(resourceDictionary, append([]byte{0}, encodeResource(t, keysAndValues...)...))
		for pair := range slices.Chunk(keysAndValues, 2) {
			hash := hashKey(NamespaceResource, []byte(pair[0]))
			for _, term := range []uint32{hash.getPresenceTerm(), hash.computeValueTerm(HashText([]byte(pair[1])))} {
				expected[term] = slices.Compact(append(expected[term], target))
			}
		}
	}
	index.finishRuns(0)
	index.resources.sortPostings()
	index.resources.visitTerms(func(term uint32, _ uint64, termPostings []uint64) {
		if actual := listTargets(nil, termPostings, resourceCount); !slices.Equal(actual, expected[term]) {
			t.Errorf("term %x has the targets %v, expected %v", term, actual, expected[term])
		}
		delete(expected, term)
	})
	if len(expected) > 0 {
		t.Errorf("the index lacks %d terms", len(expected))
	}
}
