package security

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestFindExpiryTime(t *testing.T) {
	buildChain := func(leafExpiry, authorityExpiry int64) []*x509.Certificate {
		return []*x509.Certificate{{NotAfter: time.Unix(leafExpiry, 0)}, {NotAfter: time.Unix(authorityExpiry, 0)}}
	}
	for expected, chains := range map[int64][][]*x509.Certificate{
		50: {buildChain(50, 90)},
		20: {buildChain(50, 20)},
		40: {buildChain(50, 20), buildChain(50, 40)},
	} {
		if actual := findExpiryTime(chains).Unix(); actual != expected {
			t.Errorf("expiry time is %d, expected %d", actual, expected)
		}
	}
}
