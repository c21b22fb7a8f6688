package receiver

import (
	"hash/maphash"

	"google.golang.org/protobuf/encoding/protowire"
)

var senderSeed = maphash.MakeSeed()

// hashSender returns a hash of the first resource of a protobuf request, which identifies the process of an SDK.
// All requests without one have the same hash.
func hashSender(request []byte) uint64 {
	return maphash.Bytes(senderSeed, findFirstField(findFirstField(request)))
}

// findFirstField returns the first value of field 1, or nil. That is resource_spans in a request, and resource in those.
func findFirstField(message []byte) []byte {
	for {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		}
		if number == 1 && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagLength:])
			return value
		}
		message = message[length:]
	}
}
