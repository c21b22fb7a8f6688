package receiver

import "testing"

func TestHashSenderDependsOnlyOnFirstResource(t *testing.T) {
	const request = "\x0a\x06\x0a\x01A\x12\x01x"
	for other, expected := range map[string]bool{
		"\x0a\x06\x0a\x01A\x12\x01y":  true,
		"\x0a\x06\x12\x01y\x0a\x01A":  true,
		request + "\x0a\x03\x0a\x01B": true,
		"\x0a\x06\x0a\x01B\x12\x01x":  false,
		request[:len(request)-1]:      false,
		"":                            false,
	} {
		if actual := hashSender([]byte(other)) == hashSender([]byte(request)); actual != expected {
			t.Errorf("request=%q: equality of the hashes is %t, expected %t", other, actual, expected)
		}
	}
}
